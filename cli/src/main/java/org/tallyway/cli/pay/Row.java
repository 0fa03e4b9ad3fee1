package org.tallyway.cli.pay;

import org.jspecify.annotations.Nullable;

/** One line of input: an item to send, or else its result already. */
sealed interface Row<T> {
  /**
   * @param line where the decision stood in the file it first came from
   */
  record Send<T>(long line, @Nullable String id, T item) implements Row<T> {}

  record Settled<T>(ResultLine result) implements Row<T> {}
}
