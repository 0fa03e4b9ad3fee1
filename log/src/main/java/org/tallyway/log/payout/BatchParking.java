package org.tallyway.log.payout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.brakes.LaneBatches;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.wire.Wire;

/**
 * Parks what a cancelled batch had let go. A try that is under way could otherwise claim a doubt
 * anew after its fence, or send it again under its key. Used on the world's loop.
 */
final class BatchParking {
  private static final int AT_ONCE = 4096;
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration PAUSE = Duration.ofMillis(250);

  private static final Wire DONE = out -> out.bool(true);

  private final PayoutWorld world;
  private final Lane lane;
  private final Parking parking;
  private long lastRound;

  BatchParking(PayoutWorld world, Lane lane) {
    this.world = world;
    this.lane = lane;
    parking = new Parking(world.gateways(), world.loop(), lane.number());
  }

  void serveOn(Leaders leaders) {
    leaders.serve(
        LaneBatches.PARK,
        request -> parkAll().thenRunAsync(() -> request.reply(DONE.toBytes()), leaders.loop()));
  }

  /** Goes on while this node leads, but completes after a few seconds at the latest. Any thread. */
  private CompletableFuture<?> parkAll() {
    var done = new CompletableFuture<Boolean>();
    world
        .loop()
        .execute(
            () -> {
              world.loop().schedule(PATIENCE, () -> done.complete(false));
              parkFrom(0, ++lastRound, done);
            });
    return done;
  }

  private void parkFrom(long slot, long round, CompletableFuture<Boolean> done) {
    if (round != lastRound || !lane.replica().leading()) {
      return;
    }
    var _ =
        Rounds.orElse(Optional.empty(), parkSome(slot))
            .thenAcceptAsync(
                parked -> {
                  if (parked.isEmpty()) {
                    world.loop().schedule(PAUSE, () -> parkFrom(slot, round, done));
                  } else {
                    parked
                        .get()
                        .next()
                        .ifPresentOrElse(
                            next -> parkFrom(next, round, done), () -> done.complete(true));
                  }
                },
                world.loop());
  }

  /** Empty if that failed. */
  private CompletableFuture<Optional<StoredBook.Found>> parkSome(long from) {
    return lane.readBook(
            book -> book.open(from, Tracked::cancelling, AT_ONCE),
            (_, found) -> found,
            world.readers())
        .thenComposeAsync(
            found ->
                found.isEmpty()
                    ? completedFuture(found)
                    : parking
                        .park(
                            found.get().items().stream()
                                .filter(payout -> !payout.isFinished())
                                .map(Tracked::slot)
                                .toList())
                        .thenApply(parked -> found.filter(_ -> parked)),
            world.loop());
  }
}
