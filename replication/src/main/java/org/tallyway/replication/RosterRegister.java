package org.tallyway.replication;

import java.util.function.LongConsumer;

/**
 * One number that is kept for a group outside it, on the board, and only rises. It says where in
 * the log the members last changed, which replaced replicas cannot learn from their own disks.
 */
@FunctionalInterface
public interface RosterRegister {
  /** Keeps nothing: for a group whose members never change. */
  RosterRegister NONE = (number, held) -> held.accept(number);

  /**
   * Raises the number to at least this one, so 0 only reads it. Called on the replica's loop.
   *
   * <p>It keeps trying until it has a fresh answer that no single party can have made up. A new
   * call supersedes an unfinished one, whose callback is dropped.
   *
   * @param held given the number now kept, once, on the replica's loop
   */
  void exchange(long number, LongConsumer held);
}
