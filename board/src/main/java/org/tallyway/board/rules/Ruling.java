package org.tallyway.board.rules;

/** What the rules make of a valid item. They refuse any other with an {@link InvalidException}. */
public sealed interface Ruling {
  /** The board has it already. */
  Ruling REPEATED = new Repeated();

  record Repeated() implements Ruling {}

  /** The item is new. Nothing has changed until {@code effect} runs. */
  record Accepted(Runnable effect) implements Ruling {}
}
