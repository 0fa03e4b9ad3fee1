package org.tallyway.cli.shell;

/** How a command ended. The position of each is its exit code. */
public enum Exit {
  /** Done, and verified. */
  DONE,
  /** Something was refused, or did not verify. */
  REFUSED,
  /** Bad usage, or input that cannot be read. */
  USAGE,
  /** An outcome is still unknown. */
  UNKNOWN,
  /** A statement is complete, and the operator was convicted of an offence about its account. */
  CHEATED;

  public int code() {
    return ordinal();
  }

  /** The ending of a command that met both: the higher code wins. */
  public Exit and(Exit other) {
    return other.code() > code() ? other : this;
  }
}
