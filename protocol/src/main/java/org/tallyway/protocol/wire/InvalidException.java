package org.tallyway.protocol.wire;

/** Input that is malformed, forged or false. The message says why, and never quotes a secret. */
public final class InvalidException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvalidException(String message) {
    // Anyone can cause these in bulk, so they carry no stack trace.
    super(message, null, false, false);
  }

  public static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new InvalidException(otherwise);
    }
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
