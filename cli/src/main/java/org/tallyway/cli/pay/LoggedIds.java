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
import org.tallyway.client.payout.Respelt;
import org.tallyway.client.payout.Spelling;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;

/**
 * Asks the log which ids have slots or are barred, in any spelling. Once it has had no answer in
 * time, it asks no more. Any thread may use it.
 */
final class LoggedIds {
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** The log answers for these in time even if it must read their accounts' entries. */
  private static final int SPELLINGS_AT_ONCE = 250;

  private final Function<List<String>, Set<String>> lookUp;
  private final Function<List<Spelling>, Respelt> spellings;
  private final Duration patience;
  private volatile @Nullable Problem silence;

  /** Each function blocks, and throws a {@link Problem} if it gets no answer. */
  LoggedIds(
      Function<List<String>, Set<String>> lookUp,
      Function<List<Spelling>, Respelt> spellings,
      Duration patience) {
    this.spellings = spellings;
    this.lookUp = lookUp;
    this.patience = patience;
  }

  /** It blocks. The answer is whole only while there is no {@link #silence}. */
  Set<String> among(Stream<String> ids) {
    return ids.gather(Gatherers.windowFixed(ListRequest.MAX_ITEMS))
        .flatMap(some -> ask(() -> lookUp.apply(some), Set.<String>of()).stream())
        .collect(Collectors.toSet());
  }

  Optional<Problem> silence() {
    return Optional.ofNullable(silence);
  }

  /** Those of the rows that it holds in another spelling, on the same terms. */
  Respelt respeltAmong(List<Spelling> rows) {
    return Respelt.all(
        rows.stream()
            .gather(Gatherers.windowFixed(SPELLINGS_AT_ONCE))
            .map(this::asFarAsItGets)
            .toList());
  }

  /** An object store that is only slow leaves fewer rows unchecked each time. */
  private Respelt asFarAsItGets(List<Spelling> rows) {
    Respelt first = ask(() -> spellings.apply(rows), Respelt.NONE);
    List<Spelling> rest =
        rows.stream().filter(row -> first.unchecked().contains(row.id())).toList();
    return rest.isEmpty() || rest.size() == rows.size()
        ? first
        : Respelt.all(
            List.of(new Respelt(first.found(), first.heldAs(), Set.of()), asFarAsItGets(rest)));
  }

  private <T> T ask(Supplier<T> question, T ifSilent) {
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
    return ifSilent;
  }
}
