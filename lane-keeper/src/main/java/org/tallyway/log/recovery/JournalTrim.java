package org.tallyway.log.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.log.journal.Journal;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.archive.JournalPiece;

/**
 * Drops the pieces that no rebuild needs, once every watch has copied them. Used on the replica's
 * loop.
 */
record JournalTrim(Lane lane, Helpers helpers) {
  private static final Duration PAUSE = Duration.ofSeconds(5);

  /**
   * A watch that is gone must not fill the disk. A lane at work seals about so many windows in two
   * weeks, which at the design load take 35 GB.
   */
  private static final long MOST_WINDOWS_KEPT_FOR_A_WATCH = 1_200_000;

  void start() {
    helpers
        .loop()
        .schedule(
            PAUSE,
            () -> lane.machine().map(LaneMachine::store).ifPresentOrElse(this::trim, this::start));
  }

  private void trim(LaneStore store) {
    Journal journal = store.journal();
    var _ =
        helpers
            .read(store, journal::couldBeginAt)
            .thenCompose(
                found ->
                    found
                        .flatMap(place -> place)
                        .map(place -> trim(store, journal, place))
                        .orElse(completedFuture(Optional.empty())))
            .thenRun(this::start);
  }

  /** An impaired store may find its export damaged, and then needs every piece. */
  private CompletableFuture<Optional<Boolean>> trim(
      LaneStore store, Journal journal, Journal.Place first) {
    boolean overdue =
        first.name().window() - journal.first().name().window() > MOST_WINDOWS_KEPT_FOR_A_WATCH;
    return isCopied(first.name())
        .thenCompose(
            copied ->
                helpers.read(
                    store,
                    () -> {
                      if ((copied || overdue) && !store.isImpaired()) {
                        journal.beginAt(first);
                      }
                      return true;
                    }));
  }

  private CompletableFuture<Boolean> isCopied(JournalPiece.Name name) {
    return helpers.watches().get().stream()
        .map(
            watch ->
                watch
                    .pieces(lane.number(), name, 1)
                    .thenApply(page -> !page.orElse(List.of()).isEmpty()))
        .reduce(completedFuture(true), (all, one) -> all.thenCombine(one, Boolean::logicalAnd));
  }
}
