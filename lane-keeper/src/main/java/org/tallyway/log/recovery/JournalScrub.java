package org.tallyway.log.recovery;

import java.time.Duration;
import java.util.function.Supplier;
import org.tallyway.archive.store.Scrubber;
import org.tallyway.log.journal.Journal;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.store.LaneStore;
import org.tallyway.runtime.store.DamagedException;

/**
 * Reads the fingerprints, the journal and the index's export slowly and for ever. Little else reads
 * them until the day that they are the last copy. Used on the replica's loop.
 */
final class JournalScrub {
  private static final Duration STEP_PAUSE = Duration.ofSeconds(1);
  private static final Duration PASS_PAUSE = Duration.ofSeconds(30);

  /** The journal is a fifth of the archive, and is read at a quarter of the archive's pace. */
  private static final long STEP_BYTES = 1 << 20;

  private final Lane lane;
  private final Helpers helpers;

  JournalScrub(Lane lane, Helpers helpers) {
    this.lane = lane;
    this.helpers = helpers;
  }

  void start() {
    helpers
        .loop()
        .every(
            STEP_PAUSE, () -> lane.machine().ifPresent(machine -> machine.store().ids().scrub()));
    awaitPass();
  }

  private void awaitPass() {
    helpers
        .loop()
        .schedule(
            PASS_PAUSE,
            () ->
                lane.machine()
                    .map(LaneMachine::store)
                    .ifPresentOrElse(this::pass, this::awaitPass));
  }

  /** A bad record of the journal becomes a flaw, which {@link Mending} takes up. */
  private void pass(LaneStore store) {
    Journal current = store.journal();
    if (store.keepsJournal() && store.indexExport().isEmpty()) {
      store.exportIndexAgain();
    }
    var journal = new Scrubber(current.files());
    var export = new Scrubber(store.indexExport());
    repeat(
        store,
        () -> checkExport(store, export),
        () ->
            repeat(
                store,
                () -> !current.equals(store.journal()) || journal.check(STEP_BYTES),
                this::awaitPass));
  }

  private static boolean checkExport(LaneStore store, Scrubber export) {
    try {
      return export.check(STEP_BYTES);
    } catch (DamagedException damage) {
      store.exportIndexAgain();
      return true;
    }
  }

  private void repeat(LaneStore store, Supplier<Boolean> step, Runnable then) {
    var _ =
        helpers
            .read(store, step)
            .thenAccept(
                ended ->
                    helpers
                        .loop()
                        .schedule(
                            STEP_PAUSE,
                            ended.orElseGet(() -> !isCurrent(store))
                                ? then
                                : () -> repeat(store, step, then)));
  }

  /** A step that met a bad record has no result either, and the pass goes on behind it. */
  private boolean isCurrent(LaneStore store) {
    return lane.machine().map(LaneMachine::store).filter(store::equals).isPresent();
  }
}
