package org.tallyway.log.dispatch;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.log.book.Stage;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.link.Rounds;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.OutcomeRule;

/**
 * Sees to the payouts that the last leader had in hand, with no entry in the book. Those that never
 * left are opened at once. Those at their banks are left to their facts, since a repeat opens any
 * that somebody waits for (journal/open-payouts.md). But cash-outs' banks are asked meanwhile, in
 * case their gateways are lost too. Used on the world's loop.
 *
 * @param nextSlot the first slot that this leader gave
 * @param utcMs when it began
 */
record Takeover(Leading leading, long nextSlot, long utcMs) {
  /** Two leaders' calendars may differ by this much. */
  private static final long SLACK_MS = 5_000;

  private static final long BUSY_MS = 3_000;

  private record Heard(Tracked payout, PaymentOutcome outcome, Optional<Payable> toOpen) {}

  /** Whether this leader may still be busy with the repeats of cash-outs. */
  boolean isRecent() {
    return Math.abs(leading.world().rules().clock().millis() - utcMs) < BUSY_MS;
  }

  /** An old slot that was taken in hand later, as from a batch, is not the last leader's. */
  boolean inherits(long slot, long sinceUtcMs) {
    return slot < nextSlot && sinceUtcMs < utcMs + SLACK_MS;
  }

  /**
   * Gives the slots that it has seen to, of some that the book has as in hand.
   *
   * @param words the ledger's word on each
   * @param readAt a time before the book was read
   */
  CompletableFuture<Set<Long>> open(List<Tracked> had, List<PaymentReport> words, long readAt) {
    List<Heard> wanted =
        IntStream.range(0, had.size())
            .mapToObj(i -> new Heard(had.get(i), words.get(i).outcome(), Optional.empty()))
            .filter(this::mayGoOn)
            .toList();
    follow(wanted.stream().filter(this::mayBeStranded).map(Heard::payout).toList(), readAt);
    return seeTo(wanted, readAt);
  }

  private boolean mayBeStranded(Heard heard) {
    return heard.outcome == PaymentOutcome.AT_BANK
        && heard.payout.urgent()
        && !leading.open().isInHand(heard.payout.slot());
  }

  /** Then a repeat finds each paid, or on its way again, however long it takes to get here. */
  private void follow(List<Tracked> cashOuts, long readAt) {
    int lane = leading.lane().number();
    leading
        .world()
        .gateways()
        .follow(
            leading.world().loop(),
            cashOuts.stream().map(each -> new SlotId(lane, each.slot())).toList(),
            words -> {
              List<Heard> unsent =
                  IntStream.range(0, cashOuts.size())
                      .mapToObj(
                          i -> new Heard(cashOuts.get(i), words.get(i).outcome(), Optional.empty()))
                      .filter(each -> each.outcome != PaymentOutcome.AT_BANK && mayGoOn(each))
                      .toList();
              var _ = Rounds.orElse(Set.of(), seeTo(unsent, readAt));
            });
  }

  private CompletableFuture<Set<Long>> seeTo(List<Heard> wanted, long readAt) {
    if (wanted.isEmpty()) {
      return CompletableFuture.completedFuture(Set.of());
    }
    return leading
        .lane()
        .consult(_ -> wanted, this::read, leading.world().readers())
        .thenApply(
            found -> {
              List<Heard> read = found.orElse(List.of());
              adopt(read, Priority.INSTANT, readAt);
              adopt(read, Priority.BULK, readAt);
              return read.stream().map(each -> each.payout.slot()).collect(Collectors.toSet());
            });
  }

  private boolean mayGoOn(Heard heard) {
    PayoutRules rules = leading.world().rules();
    return heard.outcome != PaymentOutcome.UNKNOWN
        && !OutcomeRule.hasEnded(heard.outcome)
        && rules.isTooNew(Stage.IN_HAND, heard.payout.sinceUtcMs())
        && !rules.barsRepeat(heard.payout)
        && !rules.clock().isFrozen(heard.payout.bank());
  }

  private List<Heard> read(LaneStore store, List<Heard> wanted) {
    StoredReceipts stored = leading.stored(store);
    return NotFetched.each(wanted, each -> read(stored, each)).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** Empty for any that needs a verdict, or that a repeat may not join without the book. */
  private Optional<Heard> read(StoredReceipts stored, Heard heard) {
    long slot = heard.payout.slot();
    if (!stored.wasPlainPayout(slot)) {
      return Optional.empty();
    } else if (heard.outcome == PaymentOutcome.AT_BANK || leading.open().isInHand(slot)) {
      return Optional.of(heard);
    }
    return Payable.read(stored, leading.world().operator(), slot)
        .filter(payable -> !payable.decision().follows())
        .map(payable -> new Heard(heard.payout, heard.outcome, Optional.of(payable)));
  }

  private void adopt(List<Heard> read, Priority priority, long readAt) {
    List<Heard> own =
        read.stream()
            .filter(each -> each.toOpen.isPresent())
            .filter(each -> each.payout.urgent() == (priority == Priority.INSTANT))
            .toList();
    List<Payable> payouts = own.stream().map(each -> each.toOpen.orElseThrow()).toList();
    leading
        .open()
        .adopt(payouts, own.stream().map(Heard::outcome).toList(), priority, readAt, (_, _) -> {});
  }
}
