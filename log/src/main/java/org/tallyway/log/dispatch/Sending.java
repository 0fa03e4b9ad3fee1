package org.tallyway.log.dispatch;

import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.log.book.Group;
import org.tallyway.log.book.Stage;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.link.AwaitedFacts;
import org.tallyway.log.link.Delivered;
import org.tallyway.log.link.Errand;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.spend.PayerRule.Step;

/**
 * Goes round one group, oldest first, and takes its payouts to the gateways. It holds in memory
 * only what is on its way, and sends more as fast as the bank takes them.
 *
 * <p>A round slows down while its payouts fail. So those that wait for reasons of their own go to
 * {@link WaitingRows}, where each line has a round of its own.
 */
public final class Sending implements Errand {
  private static final int LEAST_ON_THE_WAY = 32;
  private static final int MOST_ON_THE_WAY = 8192;
  private static final int IN_READING = 512;

  /** A round may take a day, so those that it has passed are tried again this often. */
  private static final long LOOK_BACK_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long NEWS_NANOS = Duration.ofMillis(250).toNanos();

  public record Due(Tracked payout, Receipt receipt, Decision decision) {
    Courier.Load load(int lane) {
      return new Courier.Load(new SlotId(lane, payout.slot()), receipt.format()).of(decision);
    }
  }

  /** {@code stuck} if they wait for their refs, and none may go yet. */
  private record Read(List<Due> due, OptionalLong next, boolean stuck) {}

  private final PayoutWorld world;
  private final Lane lane;
  private final Courier courier;
  private final Notes notes;
  private final RefSifting sifting;
  private final AwaitedFacts awaited;
  private final Group group;
  private final BankProgress progress;
  private final WaitingRows waiting;

  /** The line that it goes round, unless that is the rest of the group. */
  private final Optional<WaitingRows.Line> line;

  /** The rounds of the group's lines, and how one is started. */
  private final Map<WaitingRows.Line, Sending> lines;

  private final Consumer<Errand> start;

  private final LongRefusals refusals = new LongRefusals();

  private final Set<Long> onTheWay = ConcurrentHashMap.newKeySet();

  /** By slot, when each left. The book has them as unsent until their news reaches it. */
  private final SequencedMap<Long, Long> justTaken = new LinkedHashMap<>();

  /** By slot, those on the way whose last try found no room. Later ones may overtake them. */
  private final SortedMap<Long, Tracked> turnedAway = new TreeMap<>();

  private CompletableFuture<Boolean> roomMade = new CompletableFuture<>();
  private int allowed = LEAST_ON_THE_WAY;
  private long nextSlot;
  private long nextPassedSlot;
  private long lookedBackAt;
  private long enteredTurnAt;
  private long taken;

  /** The lowest slot that the bank has taken since the last step. */
  private long takenSlot = Long.MAX_VALUE;

  /** The last that the bank has taken, unless it has settled that. */
  private Optional<Long> witness = Optional.empty();

  private CompletableFuture<?> enteringTurn = CompletableFuture.completedFuture(null);
  private boolean failed;
  private boolean bankDown;

  /** That rests only the next round, since the payouts further on may need no audit. */
  private boolean awaitsAudit;

  Sending(
      PayoutWorld world,
      Lane lane,
      Courier courier,
      Notes notes,
      RefSifting sifting,
      AwaitedFacts awaited,
      Group group,
      BankProgress progress,
      Consumer<Errand> start) {
    this.progress = progress;
    this.start = start;
    waiting = new WaitingRows();
    line = Optional.empty();
    lines = new LinkedHashMap<>();
    this.awaited = awaited;
    this.sifting = sifting;
    this.world = world;
    this.lane = lane;
    this.courier = courier;
    this.notes = notes;
    lookedBackAt = world.loop().nanoTime();
    enteredTurnAt = lookedBackAt;
    this.group = group;
  }

  private Sending(Sending ofGroup, WaitingRows.Line line) {
    this.line = Optional.of(line);
    world = ofGroup.world;
    lane = ofGroup.lane;
    courier = ofGroup.courier;
    notes = ofGroup.notes;
    sifting = ofGroup.sifting;
    awaited = ofGroup.awaited;
    group = ofGroup.group;
    progress = ofGroup.progress;
    waiting = ofGroup.waiting;
    lines = ofGroup.lines;
    start = ofGroup.start;
    lookedBackAt = world.loop().nanoTime();
    enteredTurnAt = lookedBackAt;
  }

  /** How many of the group the bank has taken. */
  long taken() {
    return taken + lines.values().stream().mapToLong(its -> its.taken).sum();
  }

  /** By the last answer in the round that has this slot. */
  boolean isBankDown(long slot) {
    return waiting.lineOf(slot).map(lines::get).orElse(this).bankDown;
  }

  @Override
  public CompletableFuture<Step> step() {
    if (world.rules().clock().isFrozen(group.bank())) {
      // A gateway says of a frozen bank, too, that it is down.
      bankDown = false;
      return FROZEN;
    }
    boolean back = nextSlot > 0 && world.loop().nanoTime() - lookedBackAt >= LOOK_BACK_NANOS;
    long reached = back ? nextPassedSlot : nextSlot;
    OptionalLong first =
        line.map(own -> waiting.next(own, reached)).orElse(OptionalLong.of(reached));
    if (first.isEmpty()) {
      advance(0, back);
      return NOTHING;
    }
    long from = first.getAsLong();
    while (!justTaken.isEmpty()
        && world.loop().nanoTime() - justTaken.firstEntry().getValue() > NEWS_NANOS) {
      justTaken.pollFirstEntry();
    }
    Set<Long> gone = back ? new HashSet<>(justTaken.keySet()) : Set.of();
    int room = Math.clamp(allowed - onTheWay.size(), 1, IN_READING);
    // Most of those that wait for a ref will not go, and so need no room.
    int limit = group.stage() == Stage.AWAITING_REF ? IN_READING : room;
    return lane.consult(
            book ->
                book.in(
                    group, from, _ -> true, its -> isDue(its) && !gone.contains(its.slot()), limit),
            this::read,
            world.readers())
        .thenComposeAsync(
            read -> sift(read.orElse(new Read(List.of(), OptionalLong.empty(), false)), room),
            world.loop())
        .thenComposeAsync(
            read -> {
              forgetThoseGone(from, read);
              return send(read, back);
            },
            world.loop());
  }

  private void forgetThoseGone(long from, Read read) {
    line.ifPresent(
        own -> {
          Set<Long> due =
              read.due().stream().map(each -> each.payout().slot()).collect(Collectors.toSet());
          waiting.retain(
              own,
              from,
              read.next().orElse(Long.MAX_VALUE),
              slot -> due.contains(slot) || onTheWay.contains(slot) || justTaken.containsKey(slot));
        });
  }

  private CompletableFuture<Read> sift(Read read, int room) {
    return sifting
        .mayGo(group.stage(), read.due())
        .thenApply(
            ready ->
                ready.size() > room
                    ? new Read(
                        ready.subList(0, room),
                        OptionalLong.of(ready.get(room).payout().slot()),
                        false)
                    : new Read(
                        ready,
                        read.next(),
                        ready.isEmpty() && group.stage() == Stage.AWAITING_REF));
  }

  private boolean isDue(Tracked payout) {
    return payout.asked()
        && waiting.lineOf(payout.slot()).equals(line)
        && !world.rules().isBarred(payout)
        && !onTheWay.contains(payout.slot())
        && !awaited.has(payout.slot());
  }

  private Read read(LaneStore store, StoredBook.Found found) {
    var receipts = new StoredReceipts(store, world.operator());
    List<Due> due =
        NotFetched.each(
                new Unsendable(world, lane, notes).without(store, found.items()),
                payout ->
                    receipts
                        .unlessDamaged(() -> receipts.receipt(payout.slot()))
                        .map(receipt -> new Due(payout, receipt, receipt.body().decrypt())))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    return new Read(due, found.next(), false);
  }

  /** The step ends once there is room for the next. */
  private CompletableFuture<Step> send(Read read, boolean back) {
    advance(read.next().orElse(0), back);
    boolean more = read.next().isPresent();
    // This process may have stood still since it read them.
    List<Due> due = read.due().stream().filter(each -> isDue(each.payout())).toList();
    roomMade = new CompletableFuture<>();
    CompletableFuture<Step> step =
        roomMade.thenApply(
            _ -> {
              var went =
                  new Step(
                      !failed && !read.stuck() && (more || (!due.isEmpty() && !awaitsAudit)), more);
              awaitsAudit &= more;
              failed = false;
              return went;
            });
    due.stream()
        .map(Due::payout)
        .filter(payout -> !payout.hasGoneOut() && !justTaken.containsKey(payout.slot()))
        .forEach(payout -> progress.sawUnsent(payout.slot()));
    enterTurn(due);
    carry(due, back);
    noticeRoom();
    return step;
  }

  /** A look back goes on until it meets the round, or one of its payouts fails again. */
  private void advance(long next, boolean back) {
    if (back && next > 0 && next < nextSlot) {
      nextPassedSlot = next;
      return;
    }
    nextSlot = next;
    if (back || next == 0) {
      nextPassedSlot = 0;
      lookedBackAt = world.loop().nanoTime();
    }
  }

  private void enterTurn(List<Due> due) {
    long before = takenSlot;
    takenSlot = due.isEmpty() && nextSlot > 0 ? before : Long.MAX_VALUE;
    due.stream()
        .map(Due::payout)
        .filter(payout -> payout.slot() > before && !payout.hasGoneOut())
        .filter(payout -> enteringTurn.isDone() && world.rules().needsTurn(payout))
        .findFirst()
        .ifPresent(
            next -> enterTurnAt(Math.min(next.slot(), firstTurnedAway().orElse(next.slot()))));
  }

  private void enterTurnAt(long slot) {
    enteredTurnAt = world.loop().nanoTime();
    enteringTurn =
        notes.submit(
            new Command.TakeTurn(
                world.rules().clock().millis(), slot, witness, progress.untilNow()));
  }

  /** It still heads the queue, unless it became overdue while this process stood still. */
  private Optional<Long> firstTurnedAway() {
    return turnedAway.values().stream()
        .filter(payout -> !world.rules().isBarred(payout))
        .findFirst()
        .map(Tracked::slot);
  }

  private void carry(List<Due> due, boolean back) {
    List<Tracked> payouts = due.stream().map(Due::payout).toList();
    List<Long> slots = payouts.stream().map(Tracked::slot).toList();
    if (!slots.isEmpty()) {
      onTheWay.addAll(slots);
      courier.carry(
          world.loop(),
          due.stream().map(each -> each.load(lane.number())).toList(),
          group.stage() == Stage.IN_DOUBT ? Courier.Urgency.REMINDER : Courier.Urgency.BACKLOG,
          Collections.min(due.stream().map(each -> world.rules().timeLeft(each.payout())).toList()),
          new Courier.Listener() {
            @Override
            public void ended(int index, Delivered delivered) {
              delivered.ownWait().ifPresent(why -> setAside(due.get(index), why));
              listIfLongRefused(slots.get(index), delivered);
              Sending.this.ended(slots.get(index), delivered, back);
            }

            @Override
            public void tried(int index, boolean foundNoRoom) {
              Tracked payout = payouts.get(index);
              if (foundNoRoom && !payout.hasGoneOut()) {
                turnedAway.put(payout.slot(), payout);
              } else {
                turnedAway.remove(payout.slot());
              }
            }

            // So a backed-up bank's gateways turn away about one for each that they take.
            @Override
            public void delayed(int index, PaymentOutcome soFar) {
              allowed = Math.max(allowed - 1, LEAST_ON_THE_WAY);
            }
          });
    }
  }

  private void listIfLongRefused(long slot, Delivered delivered) {
    refusals
        .after(slot, delivered, world.loop().nanoTime())
        .ifPresent(listing -> courier.report(world.loop(), lane.number(), List.of(listing)));
  }

  private void setAside(Due row, OwnWait why) {
    var its = new WaitingRows.Line(why, row.decision());
    waiting.put(row.payout().slot(), its);
    if (!lines.containsKey(its)) {
      var round = new Sending(this, its);
      lines.put(its, round);
      start.accept(round);
    }
  }

  private void ended(long slot, Delivered delivered, boolean back) {
    onTheWay.remove(slot);
    turnedAway.remove(slot);
    boolean moved = delivered.isTaken() && delivered.outcome() != PaymentOutcome.IN_DOUBT;
    allowed = Math.clamp(allowed + (moved ? 1 : -1), LEAST_ON_THE_WAY, MOST_ON_THE_WAY);
    boolean leftQueue = line.isEmpty() && delivered.ownWait().isPresent();
    failed |= !moved && !delivered.awaitsAudit() && !leftQueue;
    awaitsAudit |= delivered.awaitsAudit();
    if (delivered.awaitsAudit()) {
      new Unsendable(world, lane, notes).awaitsAudit(slot);
    }
    bankDown = !leftQueue && delivered.delay().equals(Optional.of(PaymentResult.Delay.BANK_DOWN));
    if (moved) {
      justTaken.putLast(slot, world.loop().nanoTime());
    }
    if (delivered.isBanksWord()) {
      taken++;
      progress.took(slot, delivered.outcome());
      witness = Optional.of(slot).filter(_ -> delivered.outcome() == PaymentOutcome.AT_BANK);
      takenSlot = Math.min(takenSlot, slot);
      if (!turnedAway.isEmpty()
          && enteringTurn.isDone()
          && world.loop().nanoTime() - enteredTurnAt >= world.rules().betweenTurns().toNanos()) {
        firstTurnedAway().ifPresent(this::enterTurnAt);
      }
    } else if (back) {
      lookedBackAt = world.loop().nanoTime();
    }
    noticeRoom();
  }

  private void noticeRoom() {
    if (allowed - onTheWay.size() >= LEAST_ON_THE_WAY / 2) {
      roomMade.complete(true);
    }
  }
}
