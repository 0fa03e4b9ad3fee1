package org.tallyway.log.dispatch;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Note;
import org.tallyway.log.clearing.Stops;
import org.tallyway.log.link.Delivered;
import org.tallyway.log.link.Frame;
import org.tallyway.log.link.FrameListener;
import org.tallyway.log.link.Gate;
import org.tallyway.log.link.GatewayLink;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.Parking;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.log.refs.RefLookUp;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.SignedBatch;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.PayoutTrace;
import org.tallyway.runtime.metrics.SlowSteps;

/**
 * Takes each open payout's {@link NextStep}, and is the log's only sender of payouts. It works in
 * turns on one loop: all that has come since the last turn shares frames, questions and notes.
 */
final class Dispatcher {
  /**
   * A payment side that has taken nothing for this long is down. That must not stop the logging, so
   * no payout then counts as untaken.
   */
  private static final long DOWN_NANOS = Duration.ofSeconds(2).toNanos();

  /** Pauses end on a common beat, so that those who paused apart go on together. */
  private static final long BEAT_NANOS = Duration.ofMillis(25).toNanos();

  /** Questions and holds cost little each, and much for each request. */
  private static final long SLOW_BEAT_NANOS = 4 * BEAT_NANOS;

  /** A later word of an execution has been held up, and the money may have come back since. */
  private static final long STILL_NEWS_NANOS = Duration.ofSeconds(8).toNanos();

  private static final Duration REVIEW = Duration.ofMillis(50);

  /** A question is answered after its last look-up, so a crowd is spread over the gateways. */
  private static final int SLOTS_IN_QUESTION = 512;

  /** Each slot may cost a look-up at its bank, and cash-outs must not queue behind a file's. */
  private static final int SLOTS_IN_BULK_QUESTION = 256;

  private static final int BULK_QUESTIONS_OUT = 4;

  private record Pause(long until, NextStep.Action then) {}

  private final PayoutWorld world;
  private final Loop loop;
  private final int lane;
  private final Notes notes;
  private final RefLookUp refs;
  private final Gate gate;
  private final StopSweep sweep;
  private final IntSupplier bulkRoom;
  private final SlowSteps slow;
  private final SlotTable<OpenPayout> table;

  private final List<OpenPayout> cashOuts = new ArrayList<>();
  private final BankLines bulk = new BankLines(this::link, this::end);

  /** Bulk rows that name another. They wait for no room, since their verdicts would grow old. */
  private final List<OpenPayout> judged = new ArrayList<>();

  private final List<OpenPayout> toJudge = new ArrayList<>();
  private final List<OpenPayout> toAsk = new ArrayList<>();
  private final Queue<OpenPayout> bulkToAsk = new ArrayDeque<>();
  private int bulkQuestionsOut;

  /** Those that were paid before they were sent, and whose money may have come back. */
  private final List<OpenPayout> spent = new ArrayList<>();

  private final Map<Pause, List<OpenPayout>> paused = new HashMap<>();
  private final List<Note> news = new ArrayList<>();
  private final Queue<OpenPayout.Call> told = new ArrayDeque<>();

  private @Nullable GatewayLink link;
  private boolean turnComes;
  private boolean reviewComes;

  /** The rows whose waiters have yet to hear {@link Waiter#taken}. */
  private int untaken;

  /** The bulk rows that gateways have, and that are not yet at their banks. */
  private int bulkAtGateways;

  private long progressAt;
  private boolean paymentSideDown;
  private volatile boolean refused;

  /** It removes each row from the table as that ends. */
  Dispatcher(
      PayoutWorld world,
      int lane,
      Notes notes,
      RefLookUp refs,
      StopSweep sweep,
      IntSupplier bulkRoom,
      SlowSteps slow,
      SlotTable<OpenPayout> table) {
    this.world = world;
    this.lane = lane;
    this.notes = notes;
    this.refs = refs;
    this.sweep = sweep;
    gate = new Gate(refs.lane(), world.rules().clock());
    this.bulkRoom = bulkRoom;
    this.slow = slow;
    this.table = table;
    loop = world.dispatchLoop();
  }

  /** Any thread. */
  boolean isRefused() {
    return refused;
  }

  OpenPayout.Call callOf(Waiter waiter) {
    wantTurn();
    return new OpenPayout.Call(waiter, told);
  }

  /** It is compared while its decision is at hand, which spares its tries a decryption. */
  void begin(OpenPayout row, Decision decision, NextStep first) {
    Stops stops = gate.stops();
    if (!stops.cover(decision, gate.clock())) {
      row.passedStops = stops.mark();
    }
    if (untaken++ == 0) {
      progressAt = row.openedAt;
    }
    if (paymentSideDown
        || !row.source.isNew()
        || first.pauseMillis() > 0
        || first.action() == NextStep.Action.ASK) {
      release(row);
    }
    take(row, first);
  }

  /** For a row that someone else now wants too. */
  void promote(OpenPayout row, Source source, Priority priority) {
    row.source = source.compareTo(row.source) > 0 ? source : row.source;
    if (priority == Priority.INSTANT && row.priority != priority) {
      row.priority = priority;
      if (bulk.remove(row)) {
        cashOuts.add(row);
      } else if (bulkToAsk.remove(row)) {
        toAsk.add(row);
      }
    }
  }

  private void take(OpenPayout row, NextStep step) {
    if (step.pauseMillis() == 0) {
      act(row, step.action());
      return;
    }
    row.sayDelayed();
    long now = loop.nanoTime();
    long until = now + Math.clamp(row.deadline - now, 0, step.pauseMillis() * 1_000_000);
    until += Math.floorMod(-until, row.tries == 0 ? SLOW_BEAT_NANOS : BEAT_NANOS);
    paused.computeIfAbsent(new Pause(until, step.action()), this::begin).add(row);
  }

  private List<OpenPayout> begin(Pause pause) {
    loop.schedule(
        Duration.ofNanos(pause.until - loop.nanoTime()),
        () -> {
          Objects.requireNonNull(paused.remove(pause)).forEach(row -> act(row, pause.then));
          wantTurn();
        });
    return new ArrayList<>();
  }

  private void act(OpenPayout row, NextStep.Action action) {
    long now = loop.nanoTime();
    switch (row.mayGoOn(now) ? action : NextStep.Action.END) {
      case SEND -> {
        if (row.priority == Priority.INSTANT) {
          cashOuts.add(row);
        } else if (row.follower.isPresent()) {
          judged.add(row);
        } else {
          bulk.add(row);
        }
      }
      case JUDGE -> toJudge.add(row);
      case ASK -> (row.priority == Priority.INSTANT ? toAsk : bulkToAsk).add(row);
      case END -> end(row);
    }
  }

  /** Tells the book how it stands, and closes it. */
  private void end(OpenPayout row) {
    if (row.isClosed()) {
      return;
    }
    if (row.follower.isPresent() && row.known().isParked()) {
      // It may have been taken back from a file, and then goes on once its ref allows that.
      news.add(new Note(row.slot, Note.Next.AWAIT_REF));
    }
    news.add(row.known().note(row.slot, row.priority == Priority.INSTANT));
    close(row);
  }

  /** For one whose ending reaches the book as the ledger's fact, and so in order. */
  private void closeAs(Delivered ending, OpenPayout row) {
    row.reported(ending);
    close(row);
  }

  /** A late answer may have closed it while its next step was under way. */
  private void close(OpenPayout row) {
    if (row.isClosed()) {
      return;
    }
    PayoutTrace.passed(PayoutTrace.Point.CLOSED, lane, row.slot);
    table.remove(row.slot);
    release(row);
    row.sayEnded();
  }

  private void release(OpenPayout row) {
    untaken -= row.sayTaken() ? 1 : 0;
  }

  private void wantTurn() {
    if (!turnComes) {
      turnComes = true;
      loop.execute(this::turn);
    }
  }

  private void turn() {
    turnComes = false;
    send(drain(cashOuts), Priority.INSTANT);
    send(drain(judged), Priority.BULK);
    send(bulk.takeDue(bulkRoom.getAsInt() - bulkAtGateways, loop.nanoTime()), Priority.BULK);
    judge(drain(toJudge));
    ask(drain(toAsk), world.gateways()::follow, this::followed);
    askAboutBulk();
    ask(
        drain(spent),
        world.gateways()::reports,
        (row, report) -> closeAs(Delivered.ofSpent(report), row));
    new Parking(world.gateways(), loop, lane).report(notes, drain(news));
    while (!told.isEmpty()) {
      told.remove().catchUp();
    }
    if (!reviewComes && (untaken > 0 || !bulk.isEmpty() || !bulkToAsk.isEmpty())) {
      reviewComes = true;
      loop.schedule(REVIEW, this::review);
    }
  }

  private void review() {
    reviewComes = false;
    long now = loop.nanoTime();
    bulk.dropOverdue(now);
    bulkToAsk.stream().filter(row -> !row.mayGoOn(now)).forEach(this::end);
    bulkToAsk.removeIf(row -> !row.mayGoOn(now));
    if (untaken > 0 && now - progressAt >= DOWN_NANOS) {
      paymentSideDown = true;
      table.values().sorted(OpenPayout.OLDEST_FIRST).forEach(this::release);
    }
    wantTurn();
  }

  private static <T> List<T> drain(List<T> list) {
    if (list.isEmpty()) {
      return List.of();
    }
    List<T> all = new ArrayList<>(list);
    list.clear();
    return all;
  }

  private GatewayLink link() {
    if (link == null) {
      link = world.gateways().link(loop);
      link.whenRoomGrows(
          () -> {
            if (!bulk.isEmpty()) {
              wantTurn();
            }
          });
    }
    return link;
  }

  private void send(List<OpenPayout> rows, Priority priority) {
    if (rows.isEmpty()) {
      return;
    }
    rows.sort(OpenPayout.OLDEST_FIRST);
    for (int from = 0, end = 1; from < rows.size(); from = end++) {
      OpenPayout first = rows.get(from);
      // The leaves of a broken batch are each signed alone.

      LeafBatch batch =
          first.batch.isBroken()
              ? new LeafBatch(first.batch.window(), List.of(first.batch.leaf(first.position)))
              : first.batch;
      long firstSlot = batch.leaf(0).slot();
      while (end < rows.size() && rows.get(end).slot < firstSlot + batch.size()) {
        end++;
      }
      send(batch, rows.subList(from, end), priority);
    }
  }

  private void send(LeafBatch batch, List<OpenPayout> rows, Priority priority) {
    Optional<SignedBatch> signed = batch.signed(world.operator());
    var sent = new Sent(batch, loop.nanoTime());
    Stops stops = gate.stops();
    var positions = new BitSet();
    long leftNanos = Long.MAX_VALUE;
    for (OpenPayout row : rows) {
      // This process may have stood still since the row fell due.
      if (signed.isEmpty() || !row.mayGoOn(sent.at) || !passes(row, stops)) {
        end(row);
      } else {
        int position = (int) (row.slot - sent.firstSlot);
        positions.set(position);
        sent.rows[position] = row;
        PayoutTrace.passed(PayoutTrace.Point.DISPATCHED, lane, row.slot);
        leftNanos = Math.min(leftNanos, row.deadline - sent.at);
        if (row.tries++ == 0) {
          row.sayOnItsWay();
        }
      }
    }
    if (priority == Priority.BULK) {
      sent.untakenBulk.or(positions);
      bulkAtGateways += positions.cardinality();
    }
    if (!positions.isEmpty()) {
      var frame =
          new Frame(
              signed.orElseThrow(), positions, at -> sent.row(at).body, at -> sent.row(at).bank);
      link().send(frame, priority, Duration.ofNanos(leftNanos), sent);
    }
  }

  /** Every try of every payout comes by here, whoever opened it. */
  private boolean passes(OpenPayout row, Stops stops) {
    if (row.passedStops == stops.mark()) {
      return true;
    }
    Decision decision = row.body.decrypt();
    if (stops.cover(decision, gate.clock())) {
      if (gate.isSure()) {
        sweep.hold(row.slot, decision);
      }
      return false;
    }
    row.passedStops = stops.mark();
    return true;
  }

  /** The rows of one frame, by position, until each has its answer. */
  private final class Sent implements FrameListener {
    private final @Nullable OpenPayout[] rows;
    private final long firstSlot;
    private final long at;
    private final BitSet untakenBulk = new BitSet(0);
    private boolean timed;

    Sent(LeafBatch batch, long at) {
      rows = new OpenPayout[batch.size()];
      firstSlot = batch.leaf(0).slot();
      this.at = at;
    }

    @Override
    public void taken(BitSet positions) {
      progressed(positions);
      makeRoom(positions);
      for (int at = positions.nextSetBit(0); at >= 0; at = positions.nextSetBit(at + 1)) {
        row(at).sayOnItsWay();
        row(at).sayReachedBank();
        release(row(at));
      }
    }

    @Override
    public void executed(BitSet positions) {
      paid(positions, row -> closeAs(Delivered.PAID, row));
    }

    /** Their next tries could only find that out, and much later. */
    @Override
    public void executedAfterAll(BitSet positions) {
      if (loop.nanoTime() - at >= STILL_NEWS_NANOS) {
        return;
      }
      var waiting = new BitSet();
      positions.stream().filter(this::isStillOpen).forEach(waiting::set);
      if (!waiting.isEmpty()) {
        notes.executed(lane, firstSlot, waiting);
        waiting.stream()
            .mapToObj(position -> Objects.requireNonNull(table.get(firstSlot + position)))
            .forEach(row -> closeAs(Delivered.PAID, row));
        wantTurn();
      }
    }

    private boolean isStillOpen(int position) {
      OpenPayout row = table.get(firstSlot + position);
      return row != null && row.priority == Priority.INSTANT && row.openedAt - at <= 0;
    }

    @Override
    public void spent(BitSet positions) {
      paid(
          positions,
          row -> {
            if (row.source == Source.REQUEST) {
              release(row);
              spent.add(row);
            } else {
              closeAs(Delivered.PAID, row);
            }
          });
    }

    @Override
    public void replied(BitSet positions, PaymentReply reply) {
      refused = false;
      Delivered heard = Delivered.of(reply);
      if (heard.isTaken()) {
        progressed(positions);
      }
      long pauseMillis = heard.retry().map(PaymentResult.Retry::afterMillis).orElse(0L);
      answer(positions, row -> tried(row, heard, pauseMillis));
    }

    @Override
    public void unanswered(BitSet positions, Silence why, long pauseMillis) {
      refused |= why == Silence.REFUSED;
      answer(
          positions,
          row -> {
            switch (why) {
              case NOT_SENT -> tried(row, Delivered.NOT_SENT, pauseMillis);
              case UNKNOWN -> tried(row, Delivered.UNKNOWN, pauseMillis);
              case REFUSED -> end(row);
            }
          });
    }

    private void paid(BitSet positions, Consumer<OpenPayout> each) {
      progressed(positions);
      notes.executed(lane, firstSlot, positions);
      answer(positions, each);
    }

    private void answer(BitSet positions, Consumer<OpenPayout> each) {
      for (int at = positions.nextSetBit(0); at >= 0; at = positions.nextSetBit(at + 1)) {
        OpenPayout row = row(at);
        rows[at] = null;
        each.accept(row);
      }
      makeRoom(positions);
    }

    private void makeRoom(BitSet positions) {
      bulkAtGateways -= untakenBulk.cardinality();
      untakenBulk.andNot(positions);
      bulkAtGateways += untakenBulk.cardinality();
      wantTurn();
    }

    private void progressed(BitSet positions) {
      refused = false;
      paymentSideDown = false;
      progressAt = loop.nanoTime();
      if (!timed) {
        timed = true;
        slow.ended(SlowSteps.Stage.REACHING_GATEWAY, positions.cardinality(), loop, at);
      }
    }

    private OpenPayout row(int position) {
      return Objects.requireNonNull(rows[position]);
    }
  }

  private void tried(OpenPayout row, Delivered heard, long pauseMillis) {
    PayoutTrace.passed(PayoutTrace.Point.TRY_ENDED, lane, row.slot);
    row.tried(heard);
    NextStep step = NextStep.afterTry(row.asCase(), heard, pauseMillis);
    if (step.action() != NextStep.Action.END) {
      // A wait of its own or its bank's must not keep other banks' payouts from being logged.
      if (!heard.awaitsPaymentSide() || loop.nanoTime() - row.openedAt >= DOWN_NANOS) {
        release(row);
      }
      row.sayDelayed();
      row.sayTried(heard.foundNoRoom());
    }
    take(row, step);
  }

  interface Question {
    void ask(Loop loop, List<SlotId> slots, Consumer<List<PaymentReport>> done);
  }

  private void ask(
      List<OpenPayout> rows, Question question, BiConsumer<OpenPayout, PaymentReport> heard) {
    for (int from = 0; from < rows.size(); from += SLOTS_IN_QUESTION) {
      List<OpenPayout> some = rows.subList(from, Math.min(rows.size(), from + SLOTS_IN_QUESTION));
      question.ask(
          loop,
          some.stream().map(row -> new SlotId(lane, row.slot)).toList(),
          reports -> {
            for (int i = 0; i < some.size(); i++) {
              PayoutTrace.passed(PayoutTrace.Point.LEDGER_ASKED, lane, some.get(i).slot);
              heard.accept(some.get(i), reports.get(i));
            }
            wantTurn();
          });
    }
  }

  private void askAboutBulk() {
    while (bulkQuestionsOut < BULK_QUESTIONS_OUT && !bulkToAsk.isEmpty()) {
      bulkQuestionsOut++;
      int count = Math.min(bulkToAsk.size(), SLOTS_IN_BULK_QUESTION);
      ask(
          Stream.generate(bulkToAsk::remove).limit(count).toList(),
          (on, slots, done) ->
              world.gateways().follow(on, slots, done.andThen(_ -> bulkQuestionsOut--)),
          this::followed);
    }
  }

  private void followed(OpenPayout row, PaymentReport report) {
    NextStep step = NextStep.afterQuestion(row.asCase(), report.outcome());
    if (step.action() == NextStep.Action.END) {
      closeAs(Delivered.of(report), row);
      return;
    } else if (report.outcome() != PaymentOutcome.UNKNOWN) {
      row.reported(Delivered.of(report));
      row.sayDelayed();
    }
    take(row, step);
  }

  private void judge(List<OpenPayout> rows) {
    if (rows.isEmpty()) {
      return;
    }
    List<Decision> followers = rows.stream().map(row -> row.follower.orElseThrow()).toList();
    long now = loop.nanoTime();
    long leftNanos = rows.stream().mapToLong(row -> row.deadline - now).max().orElseThrow();
    var _ =
        refs.within(
                Duration.ofNanos(Math.max(0, leftNanos)),
                followers,
                refs.judge(followers, List.of()))
            .thenAcceptAsync(
                verdicts -> {
                  for (int i = 0; i < rows.size(); i++) {
                    boolean goes = verdicts.each().get(i) instanceof RefVerdict.Go;
                    take(rows.get(i), goes ? NextStep.SEND : NextStep.END);
                  }
                  wantTurn();
                },
                loop);
  }
}
