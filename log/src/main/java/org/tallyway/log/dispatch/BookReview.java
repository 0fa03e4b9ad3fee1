package org.tallyway.log.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.tallyway.log.book.Group;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.Stage;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.link.Errand;
import org.tallyway.log.link.Parking;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.PayerRule.Step;

/**
 * Goes round one group, asks the ledger about each decision, and enters what the rules make of it.
 */
final class BookReview implements Errand {
  private static final int AT_ONCE = 2048;
  private static final int MANY_CASH_OUTS = 32;
  private static final Duration REMINDING = Duration.ofSeconds(5);

  private final Leading leading;
  private final PayoutWorld world;
  private final Lane lane;
  private final Parking parking;
  private final Group group;
  private final Takeover takeover;
  private final BankProgress progress;

  /** The doubts of which the ledger was reminded since {@link #remindedSince}. */
  private final Set<Long> reminded = new HashSet<>();

  private long remindedSince;
  private long nextSlot;

  /** A takeover sees to its cash-outs first, and while they are many, to nothing else. */
  private volatile boolean cashOutsOnly;

  private int cashOutsMet;

  BookReview(Leading leading, Group group, Takeover takeover, BankProgress progress) {
    this.progress = progress;
    this.leading = leading;
    this.group = group;
    world = leading.world();
    lane = leading.lane();
    parking = leading.parking();
    this.takeover = takeover;
    remindedSince = world.loop().nanoTime();
    cashOutsOnly = group.stage() == Stage.IN_HAND && takeover.isRecent();
  }

  @Override
  public CompletableFuture<Step> step() {
    if (group.stage().isCarried()
        && group.stage() != Stage.IN_DOUBT
        && world.rules().clock().isFrozen(group.bank())) {
      return FROZEN;
    }
    long from = nextSlot;
    long readUtcMs = world.rules().clock().millis();
    long readAt = world.loop().nanoTime();
    return lane.consult(
            book ->
                book.in(
                    group,
                    from,
                    share -> isDue(share.firstSlot(), share.sinceUtcMs()),
                    this::isDue,
                    AT_ONCE),
            (_, found) -> found,
            world.loop())
        .thenComposeAsync(
            found -> found.map(some -> check(some, readUtcMs, readAt)).orElse(NOTHING),
            world.loop());
  }

  private boolean isDue(Tracked decision) {
    return isDue(decision.slot(), decision.sinceUtcMs())
        && (decision.urgent() || !cashOutsOnly)
        && (group.stage() == Stage.EXECUTED || !isInHand(decision));
  }

  /** Any other open payout may have to be stopped, listed or cancelled meanwhile. */
  private boolean isInHand(Tracked payout) {
    return (group.stage() == Stage.IN_HAND && !world.rules().isBarred(payout))
        ? leading.open().isInHand(payout.slot())
        : leading.open().isExecuted(payout.slot());
  }

  private boolean isDue(long slot, long sinceUtcMs) {
    return takeover.inherits(slot, sinceUtcMs)
        || !world.rules().isTooNew(group.stage(), sinceUtcMs);
  }

  private CompletableFuture<Step> check(StoredBook.Found found, long readUtcMs, long readAt) {
    nextSlot = found.next().orElse(0);
    List<Tracked> had = found.items();
    boolean restIsDue = cashOutsOnly && !staysWithCashOuts(had.size());
    cashOutsOnly &= !restIsDue;
    return leading
        .reports(had.stream().map(Tracked::slot).toList())
        .thenCompose(
            words -> {
              remind(had, words, readUtcMs);
              return takeover
                  .open(group.stage() == Stage.IN_HAND ? had : List.of(), words, readAt)
                  .thenComposeAsync(opened -> review(had, words, readUtcMs, opened), world.loop());
            })
        .thenApply(
            moved ->
                new Step(
                    moved || restIsDue,
                    found.next().isPresent() || restIsDue,
                    nextListing(had, readUtcMs)));
  }

  private boolean staysWithCashOuts(int met) {
    cashOutsMet += met;
    return nextSlot > 0 || (cashOutsMet >= MANY_CASH_OUTS && takeover.isRecent());
  }

  /** Says whether it got anywhere. */
  private CompletableFuture<Boolean> review(
      List<Tracked> had, List<PaymentReport> words, long readUtcMs, Set<Long> opened) {
    List<Note> news = new ArrayList<>();
    for (int i = 0; i < had.size(); i++) {
      if (had.get(i).outcome() == PaymentOutcome.AT_BANK
          && words.get(i).outcome() == PaymentOutcome.NOT_SENT) {
        // The backlog's round may not come back to it before the next turn is entered.
        progress.sawUnsent(had.get(i).slot());
      }
      if (!opened.contains(had.get(i).slot())) {
        world.rules().review(had.get(i), readUtcMs, words.get(i)).ifPresent(news::add);
      }
    }
    return parking
        .parkFirst(news)
        .thenCompose(sound -> enter(had, sound))
        .thenApply(entered -> entered || (nextSlot > 0 && !opened.isEmpty()));
  }

  private Optional<Duration> nextListing(List<Tracked> had, long readUtcMs) {
    return had.stream()
        .flatMap(each -> world.rules().untilListed(each, readUtcMs).stream())
        .min(Comparator.naturalOrder());
  }

  /**
   * Repeats cancellations, but for what is withheld, which has its batch's rounds. After a rollback
   * the ledger lists for a ruling only what it is reminded of, and the log may be holding a doubt
   * back. So it names those that last.
   */
  private void remind(List<Tracked> had, List<PaymentReport> words, long readUtcMs) {
    if (world.loop().nanoTime() - remindedSince >= REMINDING.toNanos()) {
      remindedSince = world.loop().nanoTime();
      reminded.clear();
    }
    List<Tracked> due = new ArrayList<>();
    List<SlotId> lasting = new ArrayList<>();
    for (int i = 0; i < had.size(); i++) {
      Tracked payout = had.get(i);
      PaymentOutcome heard = words.get(i).outcome();
      if (payout.cancelling()
          && !payout.withheld()
          && (heard == PaymentOutcome.NOT_SENT
              || (heard == PaymentOutcome.IN_DOUBT && reminded.add(payout.slot())))) {
        due.add(payout);
      } else if (payout.asked()
          && payout.outcome() == PaymentOutcome.IN_DOUBT
          && heard == PaymentOutcome.IN_DOUBT
          && readUtcMs - payout.markedUtcMs() >= REMINDING.toMillis()
          && reminded.add(payout.slot())) {
        lasting.add(new SlotId(lane.number(), payout.slot()));
      }
    }
    new Canceller(world, lane).cancel(due);
    world.gateways().follow(world.loop(), lasting, _ -> {});
  }

  private CompletableFuture<Boolean> enter(List<Tracked> had, List<Note> news) {
    Set<Long> young =
        had.stream().filter(world.rules()::mayGoOn).map(Tracked::slot).collect(Collectors.toSet());
    CompletableFuture<Boolean> entering =
        leading
            .sifting()
            .withTrueReasons(news, young::contains)
            .thenCompose(leading.unsendable()::withReason)
            .thenCompose(parking::unparkFirst)
            .thenCompose(
                sound ->
                    sound.isEmpty()
                        ? CompletableFuture.completedFuture(false)
                        : leading.notes().enter(sound));
    return entering.thenComposeAsync(
        entered -> parking.parkStopped(had, entered ? news : List.of()).thenApply(_ -> entered),
        world.loop());
  }
}
