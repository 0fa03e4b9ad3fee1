package org.tallyway.replication;

/** A machine's files failed their checks, so the replica must replace them with a peer's. */
public final class DamagedStateException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public DamagedStateException(String message) {
    super(message);
  }

  public DamagedStateException(String message, Throwable cause) {
    super(message, cause);
  }
}
