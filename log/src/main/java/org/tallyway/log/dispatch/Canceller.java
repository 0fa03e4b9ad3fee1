package org.tallyway.log.dispatch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.log.book.BatchCounts.Unsent;
import org.tallyway.log.book.BatchStanding;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.brakes.CurrentClearing;
import org.tallyway.log.control.BatchRounds;
import org.tallyway.log.link.CancelRequest;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.Rounds;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.receipt.PublicPart;

/**
 * Spends the unsent receipts of cancelled batches and ids without paying them. The log sends none
 * of them anyway, but only the ledger's word lets a payout be issued anew.
 */
record Canceller(PayoutWorld world, Lane lane) {
  private static final int AT_ONCE = 2 * CancelRequest.MAX_RECEIPTS;
  private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(10);

  /** Those that may be on their way do not wait for the others. */
  void start(CurrentClearing clearing) {
    for (Unsent part : Unsent.values()) {
      new BatchRounds(world, clearing, BatchStanding.Phase.CANCELLED, part, this::cancelSome)
          .start();
    }
    world.loop().schedule(BETWEEN_SWEEPS, () -> sweep(0));
  }

  /**
   * {@link BookReview} finishes a cancellation by id, but sees nothing that is uncleared or frozen.
   */
  private void sweep(long from) {
    CompletableFuture<OptionalLong> step =
        lane.leadsWhole() && world.gateways().areKnown()
            ? cancelFound(book -> unchecked(book.cancelledById(from, AT_ONCE)))
            : completedFuture(OptionalLong.empty());
    var _ =
        Rounds.orElse(OptionalLong.empty(), step)
            .thenAcceptAsync(
                next ->
                    world
                        .loop()
                        .schedule(
                            next.isPresent() ? Duration.ZERO : BETWEEN_SWEEPS,
                            () -> sweep(next.orElse(0))),
                world.loop());
  }

  private StoredBook.Found unchecked(StoredBook.Found found) {
    return new StoredBook.Found(
        found.items().stream()
            .filter(each -> each.isUncleared() || world.rules().clock().isFrozen(each.bank()))
            .toList(),
        found.next());
  }

  /** For those whose cancellation has not ended. What fails comes round again. */
  void cancel(List<Tracked> payouts) {
    if (!payouts.isEmpty()) {
      var _ = cancelFound(_ -> new StoredBook.Found(payouts, OptionalLong.empty()));
    }
  }

  private CompletableFuture<OptionalLong> cancelSome(
      BatchRounds.Due batch, Unsent part, long from) {
    return cancelFound(book -> book.inBatch(batch.name(), part, from, AT_ONCE));
  }

  private CompletableFuture<OptionalLong> cancelFound(
      Function<StoredBook, StoredBook.Found> search) {
    return lane.readBook(
            search,
            (store, found) -> Map.entry(receipts(store, found.items()), found.next()),
            world.readers())
        .thenComposeAsync(
            read ->
                read.isEmpty()
                    ? completedFuture(OptionalLong.empty())
                    : CancelRequest.send(
                            world.gateways(),
                            world.loop(),
                            read.get().getKey(),
                            CancelRequest.Effort.ONCE)
                        .thenApply(_ -> read.get().getValue()),
            world.loop());
  }

  private List<String> receipts(LaneStore store, List<Tracked> payouts) {
    var receipts = new StoredReceipts(store, world.operator());
    return NotFetched.each(
            payouts, payout -> receipts.unlessDamaged(() -> receipts.publicPartOf(payout.slot())))
        .stream()
        .flatMap(Optional::stream)
        .map(PublicPart::format)
        .toList();
  }
}
