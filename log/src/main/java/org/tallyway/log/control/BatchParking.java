package org.tallyway.log.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.brakes.LaneBatches;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.Parking;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.Rounds;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Wire;

/**
 * Parks what a cancelled batch had let go. A try that is under way could otherwise claim a doubt
 * anew after its fence, or send it again under its key. Used on the world's loop.
 */
public final class BatchParking {
  private static final int AT_ONCE = 4096;
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final PayoutWorld world;
  private final Lane lane;
  private final Notes notes;
  private final Parking parking;

  /** A new round ends the last, and answers for it. */
  private final List<CompletableFuture<Boolean>> waiting = new ArrayList<>();

  private long lastRound;

  public BatchParking(PayoutWorld world, Lane lane, Notes notes) {
    this.world = world;
    this.lane = lane;
    this.notes = notes;
    parking = new Parking(world.gateways(), world.loop(), lane.number());
  }

  public void serveOn(Leaders leaders) {
    leaders.serve(
        LaneBatches.PARK,
        request ->
            parkAll()
                .thenAcceptAsync(
                    parked -> {
                      Wire answer = out -> out.bool(parked);
                      request.reply(answer.toBytes());
                    },
                    leaders.loop()));
  }

  /**
   * Says within a few seconds whether all are parked, and goes on while this node leads. Any
   * thread.
   */
  private CompletableFuture<Boolean> parkAll() {
    var done = new CompletableFuture<Boolean>();
    world
        .loop()
        .execute(
            () -> {
              world.loop().schedule(PATIENCE, () -> done.complete(false));
              waiting.removeIf(CompletableFuture::isDone);
              waiting.add(done);
              parkFrom(0, ++lastRound);
            });
    return done;
  }

  private void parkFrom(long slot, long round) {
    if (round != lastRound || !lane.replica().leading()) {
      return;
    }
    var _ =
        Rounds.orElse(Optional.empty(), parkSome(slot))
            .thenAcceptAsync(
                parked -> {
                  if (parked.isEmpty()) {
                    world.loop().schedule(PAUSE, () -> parkFrom(slot, round));
                  } else {
                    parked
                        .get()
                        .next()
                        .ifPresentOrElse(
                            next -> parkFrom(next, round),
                            () -> waiting.forEach(done -> done.complete(true)));
                  }
                },
                world.loop());
  }

  /** Enters what was withdrawn from a file, or the answer would count that as having left. */
  private CompletableFuture<Boolean> recall(List<Tracked> payouts) {
    List<Long> slots =
        payouts.stream().filter(payout -> !payout.isFinished()).map(Tracked::slot).toList();
    return parking
        .recall(slots)
        .thenCompose(
            reports -> {
              if (reports.isEmpty()) {
                return completedFuture(false);
              }
              List<Note> news = new ArrayList<>();
              for (int i = 0; i < slots.size(); i++) {
                if (reports.get().get(i).outcome() == PaymentOutcome.CANCELLED) {
                  news.add(new Note(slots.get(i), PaymentOutcome.CANCELLED, Note.Next.CARRY));
                }
              }
              return news.isEmpty() ? completedFuture(true) : notes.enter(news);
            });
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
                    : recall(found.get().items()).thenApply(parked -> found.filter(_ -> parked)),
            world.loop());
  }
}
