package org.tallyway.cli.pay;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;

/**
 * Asks the log which ids have slots or are barred. Once it has had no answer in time, it asks no
 * more. Any thread may use it.
 */
final class LoggedIds {
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final Function<List<String>, Set<String>> lookUp;
  private final Duration patience;
  private volatile @Nullable Problem silence;

  /** {@code lookUp} blocks, and throws a {@link Problem} if it gets no answer. */
  LoggedIds(Function<List<String>, Set<String>> lookUp, Duration patience) {
    this.lookUp = lookUp;
    this.patience = patience;
  }

  /** It blocks. The answer is whole only while there is no {@link #silence}. */
  Set<String> among(Stream<String> ids) {
    return ids.gather(Gatherers.windowFixed(ListRequest.MAX_ITEMS))
        .flatMap(some -> ask(() -> lookUp.apply(some)).stream())
        .collect(Collectors.toSet());
  }

  Optional<Problem> silence() {
    return Optional.ofNullable(silence);
  }

  /** Any question that the log answers with ids, on the same terms as {@link #among}. */
  Set<String> ask(Supplier<Set<String>> question) {
    long deadline = System.nanoTime() + patience.toNanos();
    while (silence == null) {
      try {
        return question.get();
      } catch (Problem problem) {
        if (problem.status() < 500 && problem.status() != 429) {
          throw problem;
        } else if (System.nanoTime() - deadline >= 0) {
          silence = problem;
        } else {
          LockSupport.parkNanos(PAUSE.toNanos());
        }
      }
    }
    return Set.of();
  }
}
