package org.tallyway.log.link;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Work on the book that a leader comes back to, a step at a time. Used on the world's loop. */
public interface Errand {
  /**
   * How a step went.
   *
   * @param fruitful whether it got anywhere
   * @param more whether the round has further to go
   * @param nextDue how soon something falls due, which no back-off may outlast
   */
  record Step(boolean fruitful, boolean more, Optional<Duration> nextDue) {
    public Step(boolean fruitful, boolean more) {
      this(fruitful, more, Optional.empty());
    }
  }

  CompletableFuture<Step> NOTHING = CompletableFuture.completedFuture(new Step(false, false));

  /**
   * Such a step costs nothing, so it is taken at every beat, and the end of a freeze is seen at
   * once.
   */
  CompletableFuture<Step> FROZEN = CompletableFuture.completedFuture(new Step(false, true));

  /** The next step is not begun until this one has completed. */
  CompletableFuture<Step> step();
}
