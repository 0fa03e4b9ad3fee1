package org.tallyway.log.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.serve.HistoryApi;
import org.tallyway.log.journal.Journal;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.runtime.Loop;

/**
 * Waits until a watch gives back the journal's pieces up to some point. Callers that come during
 * one wait share the next. Used on the replica's loop.
 */
final class CopyWait {
  private static final Duration PAUSE = Duration.ofMillis(50);

  /** Outlasts a window, its seal and a watch's next look. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(4).toNanos();

  /** So many of a machine's first pieces. */
  private record Extent(LaneMachine machine, Journal journal, long pieces) {}

  private final Lane lane;
  private final OutgoingPieces outgoing;
  private final Helpers helpers;
  private final ToLongFunction<Journal> extent;
  private @Nullable Extent copied;
  private @Nullable CompletableFuture<Boolean> next;
  private boolean waiting;

  /** {@code extent} gives how many pieces must be copied. */
  CopyWait(Lane lane, OutgoingPieces outgoing, Helpers helpers, ToLongFunction<Journal> extent) {
    this.extent = extent;
    this.lane = lane;
    this.outgoing = outgoing;
    this.helpers = helpers;
  }

  /** Completes with whether a watch has those pieces, as they were at this call or later. */
  CompletableFuture<Boolean> whenCopied() {
    CompletableFuture<Boolean> shared = next == null ? new CompletableFuture<>() : next;
    next = shared;
    if (!waiting) {
      beginNext();
    }
    return shared;
  }

  private void beginNext() {
    CompletableFuture<Boolean> result = next;
    next = null;
    waiting = result != null;
    if (result != null) {
      var _ = result.thenRunAsync(this::beginNext, helpers.loop());
      lane.machine()
          .ifPresentOrElse(machine -> begin(machine, result), () -> result.complete(false));
    }
  }

  private void begin(LaneMachine machine, CompletableFuture<Boolean> result) {
    LaneStore store = machine.store();
    Loop.Timer giveUp =
        helpers.loop().schedule(Duration.ofNanos(PATIENCE_NANOS), () -> result.complete(false));
    var _ = result.thenRun(giveUp::cancel);
    var _ =
        helpers
            .whenWritten(store)
            .thenRun(
                () -> {
                  Journal journal = store.journal();
                  var wanted = new Extent(machine, journal, extent.applyAsLong(journal));
                  if (store.isImpaired()) {
                    result.complete(false);
                  } else if (wanted.pieces() == 0 || wanted.equals(copied)) {
                    result.complete(true);
                  } else {
                    helpers.watches().get().forEach(watch -> ask(watch, wanted, result));
                  }
                });
  }

  /** A watch keeps its pieces with no gap, so the last one stands for all. */
  private void ask(HistoryApi watch, Extent wanted, CompletableFuture<Boolean> result) {
    var _ =
        helpers
            .read(
                wanted.machine().store(),
                () -> outgoing.numbered(wanted.machine(), wanted.journal(), wanted.pieces() - 1))
            .thenCompose(
                own ->
                    own.flatMap(piece -> piece)
                        .map(piece -> holds(watch, piece))
                        .orElse(completedFuture(false)))
            .thenAcceptAsync(
                held -> {
                  if (held) {
                    copied = wanted;
                    result.complete(true);
                  } else if (!result.isDone()) {
                    helpers.loop().schedule(PAUSE, () -> ask(watch, wanted, result));
                  }
                },
                helpers.loop());
  }

  private CompletableFuture<Boolean> holds(HistoryApi watch, JournalPiece piece) {
    return watch
        .pieces(lane.number(), piece.name(), 1)
        .thenApply(Optional.of(List.of(piece))::equals);
  }
}
