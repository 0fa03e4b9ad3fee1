package org.tallyway.replication;

import java.util.Optional;

/** What became of a submitted command. */
public sealed interface Outcome<R> {
  /** A quorum has synced the command, and the local machine returned {@code result} for it. */
  record Applied<R>(R result) implements Outcome<R> {}

  /** Nothing was appended. {@code leader} names the node to try, if one is known. */
  record NotLeader<R>(Optional<String> leader) implements Outcome<R> {}

  /**
   * Nothing was appended, since no replica could have applied it. Another leader would say the
   * same.
   */
  record Refused<R>(String why) implements Outcome<R> {}

  /** The command was appended, but leadership was lost. It may still be applied. */
  record Unknown<R>() implements Outcome<R> {}
}
