package org.tallyway.log.dispatch;

import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Group;
import org.tallyway.log.book.Stage;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.link.Delivered;
import org.tallyway.log.link.Errand;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.spend.PayerRule.Step;

/**
 * Goes round one group of the book, oldest first, and opens its payouts as fast as their bank takes
 * them. Used on the world's loop.
 *
 * <p>A round slows down while its payouts fail. So those that wait for reasons of their own go to
 * {@link WaitingRows}, where each line has a round of its own.
 */
final class BacklogReader implements Errand {
  private static final int LEAST_ON_THE_WAY = 32;
  private static final int MOST_ON_THE_WAY = 8192;
  private static final int IN_READING = 512;

  /** A round may take a day, so those that it has passed are tried again this often. */
  private static final long LOOK_BACK_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long NEWS_NANOS = Duration.ofMillis(250).toNanos();

  record Due(Tracked payout, Payable payable) {
    Decision decision() {
      return payable.decision();
    }
  }

  /** What the rounds of one group share. {@code start} starts the round of a new line. */
  private record Queue(
      Group group,
      BankProgress progress,
      WaitingRows waiting,
      Map<WaitingRows.Line, BacklogReader> lines,
      Consumer<Errand> start) {}

  /** {@code stuck} if they wait for their refs, and none may go yet. */
  private record Read(List<Due> due, OptionalLong next, boolean stuck) {}

  private final Leading leading;
  private final PayoutWorld world;
  private final Queue queue;
  private final Group group;

  /** The line that it goes round, unless that is the rest of the group. */
  private final Optional<WaitingRows.Line> line;

  private final QueueTurns turns;
  private final LongRefusals refusals = new LongRefusals();
  private final Set<Long> onTheWay = ConcurrentHashMap.newKeySet();

  /** By slot, when each left. The book has them as unsent until their news reaches it. */
  private final SequencedMap<Long, Long> justTaken = new LinkedHashMap<>();

  private CompletableFuture<Boolean> roomMade = new CompletableFuture<>();
  private int allowed = LEAST_ON_THE_WAY;
  private long nextSlot;
  private long nextPassedSlot;
  private long lookedBackAt;
  private long taken;
  private boolean failed;
  private boolean bankDown;

  /** Whether the bank took the last payout that ended. Those at the bank then hold no room. */
  private boolean bankWorks;

  private int atBank;

  private boolean passedSomeWhileDown;

  /** That rests only the next round, since the payouts further on may need no audit. */
  private boolean awaitsAudit;

  BacklogReader(Leading leading, Group group, BankProgress progress, Consumer<Errand> start) {
    this(
        leading,
        new Queue(group, progress, new WaitingRows(), new LinkedHashMap<>(), start),
        Optional.empty());
  }

  private BacklogReader(Leading leading, Queue queue, Optional<WaitingRows.Line> line) {
    this.leading = leading;
    this.queue = queue;
    this.line = line;
    world = leading.world();
    group = queue.group;
    turns = new QueueTurns(world, leading.notes(), queue.progress);
    lookedBackAt = world.loop().nanoTime();
  }

  /** How many of the group the bank has taken. */
  long taken() {
    return taken + queue.lines.values().stream().mapToLong(its -> its.taken).sum();
  }

  /** By the last answer in the round that has this slot. */
  boolean isBankDown(long slot) {
    return queue.waiting.lineOf(slot).map(queue.lines::get).orElse(this).bankDown;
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
        line.map(own -> queue.waiting.next(own, reached)).orElse(OptionalLong.of(reached));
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
    int room = Math.clamp(room(), 1, IN_READING);
    // Most of those that wait for a ref will not go, and so need no room.
    int limit = group.stage() == Stage.AWAITING_REF ? IN_READING : room;
    return leading
        .lane()
        .consult(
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
          queue.waiting.retain(
              own,
              from,
              read.next().orElse(Long.MAX_VALUE),
              slot -> due.contains(slot) || onTheWay.contains(slot) || justTaken.containsKey(slot));
        });
  }

  private CompletableFuture<Read> sift(Read read, int room) {
    return leading
        .sifting()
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
        && queue.waiting.lineOf(payout.slot()).equals(line)
        && !world.rules().isBarred(payout)
        && !onTheWay.contains(payout.slot())
        && !leading.open().isInHand(payout.slot());
  }

  private Read read(LaneStore store, StoredBook.Found found) {
    var stored = leading.stored(store);
    List<Due> due =
        NotFetched.each(
                leading.unsendable().without(store, found.items()),
                payout ->
                    Payable.read(stored, world.operator(), payout.slot())
                        .map(payable -> new Due(payout, payable)))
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
        .forEach(payout -> queue.progress.sawUnsent(payout.slot()));
    turns.reached(due.stream().map(Due::payout).toList(), nextSlot > 0);
    open(due, back);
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

  private void open(List<Due> due, boolean back) {
    if (due.isEmpty()) {
      return;
    }
    List<Tracked> payouts = due.stream().map(Due::payout).toList();
    payouts.forEach(payout -> onTheWay.add(payout.slot()));
    var waiter =
        new Waiter() {
          private final BitSet reached = new BitSet();

          @Override
          public void reachedBank(int index) {
            atBank += reached.get(index) ? 0 : 1;
            reached.set(index);
            allowed = Math.min(allowed + (bankWorks ? 1 : 0), MOST_ON_THE_WAY);
          }

          @Override
          public void ended(int index, Delivered delivered) {
            atBank -= reached.get(index) ? 1 : 0;
            delivered.ownWait().ifPresent(why -> setAside(due.get(index), why));
            BacklogReader.this.ended(payouts.get(index).slot(), delivered, back);
          }

          // So about one waits for each that a backed-up bank takes.
          @Override
          public void tried(int index, boolean foundNoRoom) {
            turns.tried(payouts.get(index), foundNoRoom);
            allowed = Math.max(allowed - 1, LEAST_ON_THE_WAY);
          }

          @Override
          public void caughtUp() {
            noticeRoom();
          }
        };
    leading
        .open()
        .resend(
            due.stream().map(Due::payable).toList(),
            group.stage() == Stage.IN_DOUBT ? Source.DOUBT : Source.BACKLOG,
            group.stage() == Stage.TO_HURRY ? Priority.INSTANT : Priority.BULK,
            Collections.min(payouts.stream().map(world.rules()::timeLeft).toList()),
            new Relayed(world.loop(), waiter));
  }

  private void setAside(Due row, OwnWait why) {
    var its = new WaitingRows.Line(why, row.decision());
    queue.waiting.put(row.payout().slot(), its);
    if (!queue.lines.containsKey(its)) {
      var round = new BacklogReader(leading, queue, Optional.of(its));
      queue.lines.put(its, round);
      queue.start.accept(round);
    }
  }

  private void ended(long slot, Delivered delivered, boolean back) {
    onTheWay.remove(slot);
    refusals
        .after(slot, delivered, world.loop().nanoTime())
        .ifPresent(listing -> leading.parking().report(leading.notes(), List.of(listing)));
    boolean moved = delivered.isTaken() && delivered.outcome() != PaymentOutcome.IN_DOUBT;
    allowed = Math.clamp(allowed + (moved ? 1 : -1), LEAST_ON_THE_WAY, MOST_ON_THE_WAY);
    boolean leftQueue = line.isEmpty() && delivered.ownWait().isPresent();
    failed |= !moved && !delivered.awaitsAudit() && !leftQueue;
    awaitsAudit |= delivered.awaitsAudit();
    if (delivered.awaitsAudit()) {
      leading.unsendable().awaitsAudit(slot);
    }
    bankDown = !leftQueue && delivered.delay().equals(Optional.of(PaymentResult.Delay.BANK_DOWN));
    if (moved) {
      justTaken.putLast(slot, world.loop().nanoTime());
    }
    turns.ended(slot, delivered);
    bankWorks = delivered.isBanksWord();
    passedSomeWhileDown |= bankDown;
    if (bankWorks) {
      taken++;
      if (passedSomeWhileDown) {
        passedSomeWhileDown = false;
        lookedBackAt = world.loop().nanoTime() - LOOK_BACK_NANOS;
      }
    } else if (back) {
      lookedBackAt = world.loop().nanoTime();
    }
  }

  private void noticeRoom() {
    if (room() >= LEAST_ON_THE_WAY / 2) {
      roomMade.complete(true);
    }
  }

  /** Those at the bank make room only while half of the table is left for new payouts. */
  private int room() {
    int spare =
        Math.max(world.inHandLimit() / 2 - leading.open().size(), allowed - onTheWay.size());
    return Math.min(allowed - onTheWay.size() + (bankWorks ? atBank : 0), spare);
  }
}
