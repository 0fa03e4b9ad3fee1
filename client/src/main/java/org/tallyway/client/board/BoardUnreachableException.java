package org.tallyway.client.board;

/** No board node gave a reply that passed its checks. Every call is safe to repeat. */
public final class BoardUnreachableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BoardUnreachableException(String lastFailure) {
    super("no board node answered: " + lastFailure, null, false, false);
  }
}
