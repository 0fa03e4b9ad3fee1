package org.tallyway.log.dispatch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.BatchCounts.Unsent;
import org.tallyway.log.book.BatchStanding;
import org.tallyway.log.book.Calendar;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.brakes.CurrentClearing;
import org.tallyway.log.clearing.Amount;
import org.tallyway.log.clearing.ClearingCommand.Release;
import org.tallyway.log.clearing.Stops;
import org.tallyway.log.control.BatchRounds;
import org.tallyway.log.link.Delivered;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.RowsToHold;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.Decision;

/**
 * Pays approved batches. It has the lane clear a few thousand payouts at a time, and opens those as
 * bulk work. What then stays unsent joins its bank's backlog, and so does what this node has
 * cleared if it dies. Used on the world's loop.
 */
final class BatchSender {
  private static final int AT_ONCE = 4096;

  /** Stands for an amount that is lost. ISO 4217 has this code for no currency. */
  private static final Amount LOST = new Amount("XXX", 0);

  /** A payout as the disk has it. One that is left to the backlog has nothing to pay. */
  private record Row(Optional<Payable> payable, Optional<Decision> decision, Release.Row release) {
    Release.Row under(Stops stops, Calendar clock, boolean held) {
      return held || decision.filter(its -> stops.cover(its, clock)).isPresent()
          ? new Release.Row(release.slot(), release.bank(), Amount.STOPPED, release.inHand())
          : release;
    }
  }

  private record Read(List<Row> rows, OptionalLong next) {}

  /** What the lane's state was before a step read the book. */
  private record Before(long steps, Stops stops, long lastCancellation, long nanos) {}

  /** When a batch last had payouts released, and how old it was. */
  private record Move(long utcMs, long ageMs) {}

  private final PayoutWorld world;
  private final CurrentClearing clearing;
  private final OpenPayouts open;
  private final Notes notes;
  private final RowsToHold toHold;

  private final Map<String, Move> moving = new HashMap<>();
  private CompletableFuture<Boolean> roomMade = new CompletableFuture<>();

  private int untaken;
  private int unfinished;

  BatchSender(
      PayoutWorld world,
      CurrentClearing clearing,
      OpenPayouts open,
      Notes notes,
      RowsToHold toHold) {
    this.toHold = toHold;
    this.world = world;
    this.clearing = clearing;
    this.open = open;
    this.notes = notes;
  }

  void start() {
    new BatchRounds(world, clearing, BatchStanding.Phase.APPROVED, Unsent.AWAITING, this::step)
        .start();
  }

  private CompletableFuture<OptionalLong> step(BatchRounds.Due batch, Unsent part, long from) {
    CompletableFuture<OptionalLong> over = completedFuture(OptionalLong.empty());
    if (world.operator().banks().stream().allMatch(world.rules().clock()::isFrozen)) {
      return over;
    }
    Function<StoredBook, StoredBook.Found> awaiting =
        book ->
            book.batches().is(batch.name(), BatchStanding.Phase.APPROVED)
                ? book.inBatch(batch.name(), part, from, AT_ONCE)
                : new StoredBook.Found(List.of(), OptionalLong.empty());
    return clearing
        .readIfIssuing(
            state ->
                new Before(
                    state.steps(),
                    state.stops(),
                    state.lastCancellation(),
                    world.loop().nanoTime()))
        .thenCompose(
            before ->
                before.isEmpty()
                    ? over
                    : clearing
                        .lane()
                        .readBook(awaiting, this::read, world.readers())
                        .thenCompose(
                            read ->
                                read.isEmpty()
                                    ? over
                                    : release(batch, read.get().rows, before.get())
                                        .thenApply(_ -> read.get().next)));
  }

  /** It leaves out those that this node cannot read. */
  private Read read(LaneStore store, StoredBook.Found found) {
    var stored = new StoredReceipts(store, world.operator());
    List<Optional<Row>> rows = NotFetched.each(found.items(), payout -> rowOf(payout, stored));
    return new Read(rows.stream().flatMap(Optional::stream).toList(), found.next());
  }

  /** One that was given up joins the backlog too, since it must age before a person is told. */
  private Optional<Row> rowOf(Tracked payout, StoredReceipts stored) {
    long slot = payout.slot();
    return Payable.read(stored, world.operator(), slot)
        .map(BatchSender::rowOf)
        .or(
            () ->
                stored
                    .unlessDamaged(() -> stored.batchOf(slot))
                    .filter(batch -> !batch.has((int) (slot - batch.leaf(0).slot())))
                    .map(
                        _ ->
                            new Row(
                                Optional.empty(),
                                Optional.empty(),
                                new Release.Row(slot, payout.bank(), LOST, false))));
  }

  /** The backlog judges what follows another decision, and what lies beside a lost hash. */
  private static Row rowOf(Payable payable) {
    Decision decision = payable.decision();
    boolean inHand = !decision.follows() && !payable.batch().isBroken();
    return new Row(
        Optional.of(payable).filter(_ -> inHand),
        Optional.of(decision),
        new Release.Row(payable.slot(), decision.bank(), Amount.of(decision), inHand));
  }

  /** Completes once there is room for the next step. */
  private CompletableFuture<?> release(BatchRounds.Due batch, List<Row> rows, Before before) {
    return toHold
        .among(rows.size(), i -> rows.get(i).decision)
        .thenCompose(
            found ->
                found.unknown().isEmpty()
                    ? release(batch, rows, before, found.held()).thenApply(_ -> true)
                    : completedFuture(true));
  }

  private CompletableFuture<?> release(
      BatchRounds.Due batch, List<Row> rows, Before before, BitSet held) {
    var cipher = clearing.lane().amountCipher();
    if (rows.isEmpty() || cipher.isEmpty()) {
      return completedFuture(true);
    }
    long since = ageFrom(batch);
    List<Long> slots = rows.stream().map(row -> row.release.slot()).toList();
    List<Release.Row> judged =
        IntStream.range(0, rows.size())
            .mapToObj(i -> rows.get(i).under(before.stops, world.rules().clock(), held.get(i)))
            .toList();
    var release = Release.of(before.steps, since, judged, cipher.get());
    // What a limit stops is dated by the book's time, which stands still on a quiet lane.
    return notes
        .advanceTime(0)
        .thenCompose(dated -> dated ? clearing.submit(release) : completedFuture(false))
        .thenCompose(
            _ ->
                clearing
                    .lane()
                    .readBook(
                        book -> book.get(slots),
                        (_, after) -> cleared(rows, after),
                        world.readers()))
        .thenComposeAsync(cleared -> open(cleared.orElse(List.of()), before), world.loop());
  }

  /**
   * A batch ages from its approval, except while it moves. Each payout's age later leaves out the
   * freezes of its own bank.
   */
  private synchronized long ageFrom(BatchRounds.Due batch) {
    long now = world.rules().clock().millis();
    moving.values().removeIf(last -> now - last.utcMs > world.rules().longestPause().toMillis());
    Move last = moving.get(batch.name());
    long ageMs = last == null ? Math.max(0, now - batch.sinceUtcMs()) : last.ageMs;
    moving.put(batch.name(), new Move(now, ageMs));
    return now - ageMs;
  }

  /** Only the book says which were cleared. */
  private List<Payable> cleared(List<Row> rows, List<Optional<Tracked>> after) {
    List<Payable> cleared = new ArrayList<>();
    for (int i = 0; i < rows.size(); i++) {
      Tracked payout = after.get(i).orElseThrow();
      if (!payout.hasGoneOut() && !world.rules().barsRepeat(payout)) {
        rows.get(i).payable.ifPresent(cleared::add);
      }
    }
    return cleared;
  }

  private CompletableFuture<Boolean> open(List<Payable> payouts, Before before) {
    untaken += payouts.size();
    unfinished += payouts.size();
    roomMade = new CompletableFuture<>();
    var waiter =
        new Waiter() {
          @Override
          public void taken(int index) {
            untaken--;
          }

          @Override
          public void ended(int index, Delivered delivered) {
            unfinished--;
          }

          // Otherwise they are left to the backlog, which sends nothing of a cancelled batch.
          @Override
          public boolean isWanted() {
            return clearing
                .ifLeading()
                .filter(state -> state.lastCancellation() == before.lastCancellation)
                .isPresent();
          }

          @Override
          public void caughtUp() {
            noticeRoom();
          }
        };
    Duration timeLeft =
        world.rules().repeatsTime().minusNanos(world.loop().nanoTime() - before.nanos);
    open.resend(payouts, Source.BATCH, Priority.BULK, timeLeft, new Relayed(world.loop(), waiter));
    noticeRoom();
    return roomMade;
  }

  private void noticeRoom() {
    if (untaken < 2 * AT_ONCE && unfinished <= Math.max(0, world.inHandLimit() / 2 - AT_ONCE)) {
      roomMade.complete(true);
    }
  }
}
