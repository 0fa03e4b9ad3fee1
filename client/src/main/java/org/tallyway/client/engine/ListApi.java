package org.tallyway.client.engine;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.JsonValue;

/** One kind of list request that is safe to repeat: where its items go, and what answers mean. */
interface ListApi<T, R> {
  /**
   * Why an item must be sent again.
   *
   * @param mayHaveHappened whether the answer itself says that the item may have taken effect
   * @param byCaller whether the caller must act first, so that the item ends as it stands
   */
  record Again(String reason, long afterMillis, boolean mayHaveHappened, boolean byCaller) {
    public Again(String reason, long afterMillis, boolean mayHaveHappened) {
      this(reason, afterMillis, mayHaveHappened, false);
    }
  }

  Route routeOf(T item);

  /** The places of the items that must keep their order among themselves, by family. */
  default List<List<Integer>> familiesIn(List<T> items) {
    return List.of();
  }

  /** Routes that between them reach every node. */
  List<Route> routes();

  Request request(URI server, List<T> items, Duration timeout);

  R read(JsonValue result);

  /** Empty if the result is final. */
  Optional<Again> judge(T item, R result, Server from);

  /** Whether a result that {@link #judge} did not accept would read as final all the same. */
  default boolean looksFinal(R result) {
    return false;
  }

  /** Whether a result that is not final says that the lane can take nothing new just now. */
  default boolean speaksOfLane(R result) {
    return false;
  }

  /** What to send in place of an item whose result was not final. */
  default T again(T item, JsonValue result) {
    return item;
  }

  /** Lets an answer's headers steer later requests. */
  default void learn(Route route, Server from, Response response) {}
}
