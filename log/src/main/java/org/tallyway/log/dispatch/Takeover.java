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
import org.tallyway.log.state.Operator;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.spend.OutcomeRule;

/**
 * Opens the payouts that the last leader had in hand, so that those which never left go at once,
 * and an engine's repeats find the others. It enters nothing in the book. Used on the world's loop.
 *
 * @param nextSlot the first slot that this leader gave
 * @param utcMs when it began
 */
record Takeover(Leading leading, long nextSlot, long utcMs) {
  /** Two leaders' calendars may differ by this much. */
  private static final long SLACK_MS = 5_000;

  private record Heard(Tracked payout, PaymentOutcome outcome) {
    /** Its fact will end it, and nobody is likely to wait for that. */
    boolean needsNothing() {
      return outcome == PaymentOutcome.AT_BANK && !payout.urgent();
    }
  }

  private record Read(Heard heard, Optional<Payable> payable) {}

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
            .mapToObj(i -> new Heard(had.get(i), words.get(i).outcome()))
            .filter(this::mayGoOn)
            .toList();
    if (wanted.isEmpty()) {
      return CompletableFuture.completedFuture(Set.of());
    }
    return leading
        .lane()
        .consult(_ -> wanted, this::read, leading.world().readers())
        .thenApply(
            found -> {
              List<Read> read = found.orElse(List.of());
              adopt(read, Priority.INSTANT, readAt);
              adopt(read, Priority.BULK, readAt);
              return read.stream()
                  .map(each -> each.heard.payout.slot())
                  .collect(Collectors.toSet());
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

  /** It leaves out any that a repeat may not join unseen, or that needs a verdict. */
  private List<Read> read(LaneStore store, List<Heard> wanted) {
    Operator operator = leading.world().operator();
    var stored = leading.stored(store);
    return NotFetched.each(
            wanted.stream().filter(each -> stored.wasPlainPayout(each.payout.slot())).toList(),
            each ->
                new Read(
                    each,
                    each.needsNothing() || leading.open().isInHand(each.payout.slot())
                        ? Optional.empty()
                        : Payable.read(stored, operator, each.payout.slot())))
        .stream()
        .filter(
            each ->
                each.payable.isPresent()
                    || each.heard.needsNothing()
                    || leading.open().isInHand(each.heard.payout.slot()))
        .toList();
  }

  private void adopt(List<Read> read, Priority priority, long readAt) {
    List<Read> own =
        read.stream()
            .filter(each -> each.payable.isPresent())
            .filter(each -> each.heard.payout.urgent() == (priority == Priority.INSTANT))
            .toList();
    if (!own.isEmpty()) {
      leading
          .open()
          .adopt(
              own.stream().map(each -> each.payable.orElseThrow()).toList(),
              own.stream().map(each -> each.heard.outcome).toList(),
              priority,
              readAt,
              (_, _) -> {});
    }
  }
}
