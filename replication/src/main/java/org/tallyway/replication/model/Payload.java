package org.tallyway.replication.model;

/** What an entry says. Only commands reach the role's machine. */
public sealed interface Payload {
  record Command(byte[] bytes) implements Payload {}

  /** A leader's first entry. No other entry changes the term, or the {@link Eras era}. */
  record NewTerm(int era) implements Payload {
    public NewTerm() {
      this(Eras.UNNAMED);
    }
  }

  /** Admits one life of a node, once the others have committed it. */
  record Join(String node, long boot) implements Payload {}

  /** Has every replica digest its state as it is here, so that they can be compared. */
  record Compare() implements Payload {}

  /** Sets the members, from the moment it is in a log. */
  record Reconfigure(Members members) implements Payload {}
}
