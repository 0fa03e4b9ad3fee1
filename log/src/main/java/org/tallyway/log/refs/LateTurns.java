package org.tallyway.log.refs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.link.Errand;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * Gives each waiting payout the turn or the part that {@code RefDoor} could not, because a lane was
 * silent, the node died, or an older release logged it. That is safe to repeat, so a leader does it
 * for all of them, once and in their order.
 */
public final class LateTurns implements Errand {
  private static final int AT_ONCE = 256;

  /** Longer than the door's, which alone knows the order of a list across its lanes. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private record Slots(List<Long> due, OptionalLong next, boolean more) {}

  private record Lot(List<Decision> due, long next, boolean more) {}

  private final PayoutWorld world;
  private final Lane lane;
  private final RefLookUp refs;
  private long nextSlot;

  public LateTurns(PayoutWorld world, Lane lane, RefLookUp refs) {
    this.world = world;
    this.lane = lane;
    this.refs = refs;
  }

  @Override
  public CompletableFuture<Step> step() {
    long from = nextSlot;
    long latest = world.rules().clock().millis() - PATIENCE.toMillis();
    return lane.consult(_ -> true, (store, _) -> store.archive().nextSlot(), world.loop())
        .thenCompose(
            end ->
                lane.readBook(
                    book -> due(book, from, latest),
                    (store, slots) -> open(store, slots, end.orElse(from)),
                    world.readers()))
        .thenComposeAsync(lot -> lot.map(this::place).orElse(NOTHING), world.loop());
  }

  private static Slots due(StoredBook book, long from, long latestUtcMs) {
    StoredBook.Found found = book.followers(from, LateTurns::waits, AT_ONCE);
    List<Long> due =
        found.items().stream()
            .takeWhile(each -> each.sinceUtcMs() <= latestUtcMs)
            .map(Tracked::slot)
            .toList();
    return due.size() < found.items().size()
        ? new Slots(due, OptionalLong.of(found.items().get(due.size()).slot()), false)
        : new Slots(due, found.next(), found.next().isPresent());
  }

  private static boolean waits(Tracked payout) {
    return payout.outcome() == PaymentOutcome.NOT_SENT && !payout.stopped() && !payout.cancelling();
  }

  private Lot open(LaneStore store, Slots slots, long end) {
    var receipts = new StoredReceipts(store, world.operator());
    List<Decision> due =
        NotFetched.each(slots.due(), slot -> receipts.body(slot).map(KeyedBody::decrypt)).stream()
            .flatMap(Optional::stream)
            .filter(decision -> decision.ref() != null)
            .toList();
    return new Lot(due, slots.next().orElse(end), slots.more());
  }

  private CompletableFuture<Step> place(Lot lot) {
    CompletableFuture<Boolean> placed =
        lot.due().isEmpty()
            ? completedFuture(true)
            : refs.reserveLogged(lot.due(), PATIENCE).thenApply(all -> all.found().isPresent());
    return placed.thenApplyAsync(
        heard -> {
          nextSlot = heard ? lot.next() : nextSlot;
          return new Step(heard && !lot.due().isEmpty(), heard && lot.more());
        },
        world.loop());
  }
}
