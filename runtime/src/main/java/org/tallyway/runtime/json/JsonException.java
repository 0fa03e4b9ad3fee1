package org.tallyway.runtime.json;

/** JSON that is malformed, or is not what was expected. Its message is fit to show the sender. */
public final class JsonException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public JsonException(String detail) {
    super(detail, null, false, false);
  }

  public String detail() {
    return String.valueOf(getMessage());
  }
}
