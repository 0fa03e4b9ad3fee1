package org.tallyway.client.engine;

import org.tallyway.runtime.http.Problem;

/** Hears what becomes of a list of items, on the sender's loop. */
public interface Progress<R> {
  /** The reason of a delay if each gateway that is up lacks the receipt's bank or kind. */
  String NO_GATEWAY = "no_gateway";

  /** Called once for each item, unless the list is {@link #rejected} first. */
  void ended(int index, Outcome<R> outcome);

  /**
   * A server refused the request as a whole, as for a wrong token. The items that have not ended
   * took no effect, and nothing more follows.
   */
  void rejected(Problem problem);

  /**
   * An attempt did not settle the item, for the reason with this code, and it will be sent again.
   */
  default void delayed(int index, String reason, boolean mayHaveHappened) {}

  /** A request with the item is leaving its queue. */
  default void left(int index) {}

  /** Whether an item that met this delay is worth another attempt. If not, it ends as it stands. */
  default boolean keepsTrying(int index, String reason) {
    return true;
  }

  /** A server has done its own work on the list, so more may follow. It may be said repeatedly. */
  default void taken() {}

  /** All that has come of an answer so far has been reported. */
  default void caughtUp() {}
}
