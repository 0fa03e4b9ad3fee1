package org.tallyway.log.dispatch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.log.book.BatchCounts.Unsent;
import org.tallyway.log.book.BatchStanding;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.brakes.CurrentClearing;
import org.tallyway.log.clearing.Amount;
import org.tallyway.log.clearing.ClearingCommand.Release;
import org.tallyway.log.control.BatchRounds;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.BatchFrame;

/**
 * Pays approved batches. It has the lane clear a few thousand payouts at a time, and sends those in
 * frames, as bulk work. What a frame leaves open joins its bank's backlog, and so does what this
 * node has cleared if it dies. Used on the world's loop.
 */
public final class BatchSender {
  private static final int AT_ONCE = 4096;

  /** Stands for an amount that is lost. ISO 4217 has this code for no currency. */
  private static final Amount LOST = new Amount("XXX", 0);

  /** A payout as the disk has it. One that goes in a frame has a body. */
  private record Row(
      LeafBatch signed, int position, Optional<KeyedBody> body, Release.Row release) {}

  private record Read(List<Row> rows, OptionalLong next) {}

  /** What the lane's state was before a step read the book. */
  private record Before(long steps, long lastCancellation, long nanos) {}

  private record Waiting(Courier.Frame frame, Before before) {}

  /** When a batch last had payouts released, and how old it was. */
  private record Move(long utcMs, long ageMs) {}

  private final PayoutWorld world;
  private final CurrentClearing clearing;
  private final Courier courier;
  private final Notes notes;
  private final IntSupplier room;
  private final Queue<Waiting> queue = new ArrayDeque<>();
  private final Map<String, Move> moving = new HashMap<>();
  private CompletableFuture<Boolean> queueShort = new CompletableFuture<>();
  private int queued;
  private int untaken;
  private int unfinished;

  /** {@code room} is how many payouts may be between the log and their banks. */
  public BatchSender(
      PayoutWorld world, CurrentClearing clearing, Courier courier, Notes notes, IntSupplier room) {
    this.world = world;
    this.clearing = clearing;
    this.courier = courier;
    this.notes = notes;
    this.room = room;
  }

  public void start() {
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
            state -> new Before(state.steps(), state.lastCancellation(), world.loop().nanoTime()))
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
    var receipts = new StoredReceipts(store, world.operator());
    List<Optional<Row>> rows =
        NotFetched.each(
            found.items(),
            payout ->
                receipts
                    .unlessDamaged(() -> receipts.batchOf(payout.slot()))
                    .flatMap(batch -> rowOf(payout, batch, receipts)));
    return new Read(rows.stream().flatMap(Optional::stream).toList(), found.next());
  }

  /** One that was given up joins the backlog too, since it must age before a person is told. */
  private Optional<Row> rowOf(Tracked payout, LeafBatch batch, StoredReceipts receipts) {
    long slot = payout.slot();
    int position = (int) (slot - batch.leaf(0).slot());
    if (!batch.has(position)) {
      return Optional.of(
          new Row(
              batch,
              position,
              Optional.empty(),
              new Release.Row(slot, payout.bank(), LOST, false)));
    }
    if (!batch.isBroken() && batch.signed(world.operator()).isEmpty()) {
      return Optional.empty();
    }
    return receipts
        .body(slot)
        .map(
            body -> {
              Decision decision = body.decrypt();
              // The backlog judges what follows another decision, and needs no frame.
              boolean inHand = !decision.follows() && !batch.isBroken();
              return new Row(
                  batch,
                  position,
                  Optional.of(body),
                  new Release.Row(slot, decision.bank(), Amount.of(decision), inHand));
            });
  }

  /** Completes once there is room for the next step. */
  private CompletableFuture<?> release(BatchRounds.Due batch, List<Row> rows, Before before) {
    var cipher = clearing.lane().amountCipher();
    if (rows.isEmpty() || cipher.isEmpty()) {
      return completedFuture(true);
    }
    long since = ageFrom(batch);
    List<Long> slots = rows.stream().map(row -> row.release.slot()).toList();
    var release =
        Release.of(before.steps, since, rows.stream().map(Row::release).toList(), cipher.get());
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
                        (_, after) -> frames(rows, after),
                        world.readers()))
        .thenComposeAsync(
            frames -> {
              for (Courier.Frame frame : frames.orElse(List.of())) {
                queue.add(new Waiting(frame, before));
                queued += frame.positions().cardinality();
              }
              queueShort = new CompletableFuture<>();
              sendSome();
              return queueShort;
            },
            world.loop());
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
  private List<Courier.Frame> frames(List<Row> rows, List<Optional<Tracked>> after) {
    Map<LeafBatch, Map<Integer, KeyedBody>> bodies = new LinkedHashMap<>();
    for (int i = 0; i < rows.size(); i++) {
      Row row = rows.get(i);
      Tracked payout = after.get(i).orElseThrow();
      if (row.release.inHand() && !payout.hasGoneOut() && !world.rules().barsRepeat(payout)) {
        bodies
            .computeIfAbsent(row.signed, _ -> new HashMap<>())
            .put(row.position, row.body.orElseThrow());
      }
    }
    return bodies.entrySet().stream().map(each -> frame(each.getKey(), each.getValue())).toList();
  }

  private Courier.Frame frame(LeafBatch signed, Map<Integer, KeyedBody> bodies) {
    var positions = new BitSet();
    bodies.keySet().forEach(positions::set);
    return Courier.Frame.of(
        signed.signed(world.operator()).orElseThrow(),
        positions,
        positions.stream().mapToObj(bodies::get).toList());
  }

  private void sendSome() {
    while (!queue.isEmpty() && untaken < room.getAsInt() && unfinished < world.inHandLimit() / 2) {
      Waiting next = queue.remove();
      int count = next.frame.positions().cardinality();
      queued -= count;
      untaken += count;
      unfinished += count;
      // With no time, they are left to the backlog, which sends nothing of a cancelled batch.
      boolean sure =
          clearing
              .ifLeading()
              .filter(state -> state.lastCancellation() == next.before.lastCancellation)
              .isPresent();
      Duration timeLeft =
          world.rules().repeatsTime().minusNanos(world.loop().nanoTime() - next.before.nanos);
      courier.carry(
          world.loop(),
          next.frame,
          Courier.Urgency.BULK,
          sure ? timeLeft : Duration.ZERO,
          new Trip(next.frame));
    }
    if (queued < AT_ONCE) {
      queueShort.complete(true);
    }
  }

  private final class Trip implements Courier.FrameListener {
    private final Courier.Frame frame;
    private int held;

    Trip(Courier.Frame frame) {
      this.frame = frame;
      held = frame.positions().cardinality();
    }

    @Override
    public void executed(BitSet positions) {
      ended(positions.cardinality());
    }

    @Override
    public Courier.Rest leftOver(BitSet positions) {
      BatchFrame sent = BatchFrame.parse(frame.bytes().array());
      return new Courier.Rest(
          positions.stream()
              .mapToObj(
                  at ->
                      new Courier.Load(
                          new SlotId(frame.header().lane(), sent.leaf(at).slot()),
                          sent.receipt(at).format()))
              .toList(),
          (_, _) -> ended(1));
    }

    @Override
    public void taken() {
      untaken -= held;
      held = 0;
      world.loop().execute(BatchSender.this::sendSome);
    }

    private void ended(int count) {
      if (unfinished >= world.inHandLimit() / 2) {
        world.loop().execute(BatchSender.this::sendSome);
      }
      unfinished -= count;
    }
  }
}
