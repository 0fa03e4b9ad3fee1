package org.tallyway.ledger.rules;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.LastWords;
import org.tallyway.ledger.store.Page;
import org.tallyway.ledger.store.WholeClaim;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.ReturnOrder;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.LedgerRule;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.SlotState;

/** Says what became of a payment, in the words that workers and engines read. */
public final class Reporting {
  /** Few enough that a listing does not hold up the claims behind it. */
  private static final int PAGES_IN_LISTING = 16;

  private final ClaimStore store;
  private final OpenClaims openClaims;
  private final Spending spending;

  public Reporting(ClaimStore store, Spending spending, OpenClaims openClaims) {
    this.openClaims = openClaims;
    this.store = store;
    this.spending = spending;
  }

  public List<PaymentReport> outcomes(List<OutcomeQuery> queries) {
    Function<SlotId, PaymentReport> executed = store.returns().reader();
    return queries.stream()
        .map(query -> unlessDoubted(query.slot(), report(query, executed)))
        .toList();
  }

  /** The same from a replica that first served at that time, and cannot date earlier claims. */
  public List<PaymentReport> outcomes(List<OutcomeQuery> queries, long startedAt) {
    List<PaymentReport> reports = new ArrayList<>(outcomes(queries));
    for (int i = 0; i < reports.size(); i++) {
      if (reports.get(i).outcome() == PaymentOutcome.AT_BANK
          && openClaims.onlySeemsNew(queries.get(i).slot(), startedAt)) {
        reports.set(i, PaymentReport.UNKNOWN);
      }
    }
    return reports;
  }

  /**
   * The same reports, less each of money back that a rollback could take away unnoticed.
   *
   * @param counted the last change to returns that the board has, if that is known
   */
  public List<PaymentReport> lessUncounted(
      List<OutcomeQuery> queries, List<PaymentReport> reports, OptionalLong counted) {
    Map<Integer, Set<Long>> later = new HashMap<>();
    Predicate<SlotId> isUncounted =
        slot ->
            counted.isEmpty()
                || later
                    .computeIfAbsent(
                        slot.lane(),
                        lane -> store.returns().changedAfter(lane, counted.getAsLong()))
                    .contains(slot.slot());
    var sure = new ArrayList<>(reports);
    for (int i = 0; i < sure.size(); i++) {
      PaymentReport report = sure.get(i);
      if ((report.outcome() == PaymentOutcome.RETURNED || report.returnedMinor() > 0)
          && isUncounted.test(queries.get(i).slot())) {
        sure.set(i, PaymentReport.UNKNOWN);
      }
    }
    return sure;
  }

  /**
   * Whoever reads "returned" pays anew. A log that has a payment as paid tells that despite "in
   * doubt", and sends its claw-back.
   */
  private PaymentReport unlessDoubted(SlotId slot, PaymentReport report) {
    return store.returns().mayHaveBeenUndone(slot, report)
            || store.returns().mayHaveBeenLost(slot, report)
        ? PaymentReport.UNKNOWN
        : report;
  }

  /**
   * Records a return, if the payment was executed, and says how it stands afterwards. A bank is not
   * told of a doubt, since saying the same again would not end it.
   */
  public PaymentReport record(Return word) {
    if (isExecuted(word.slot()) && isOfItsBank(word)) {
      store.returns().record(word);
    }
    return reportAfter(word);
  }

  /** The same, unless the payment's return has had a word that the sender had not seen. */
  public ReturnOrder.Answer record(ReturnOrder order) {
    Return word = order.word();
    List<SlotId> slot = List.of(word.slot());
    if (store.lastWords().silentSince(order.seen(), LastWords.Subject.RETURN, slot).equals(slot)) {
      return new ReturnOrder.Answer(record(word), false);
    }
    return new ReturnOrder.Answer(
        reportAfter(word), isExecuted(word.slot()) && !store.returns().agreesWith(word));
  }

  private PaymentReport reportAfter(Return word) {
    PaymentReport report =
        report(new OutcomeQuery(word.slot(), Optional.empty()), store.returns().reader());
    return word.bank().isEmpty() ? unlessDoubted(word.slot(), report) : report;
  }

  /** Applies a return that release 0.2.0 left in the Raft log. */
  public void recordUnnumbered(Return word) {
    if (isExecuted(word.slot())) {
      store.returns().unnumbered().set(word.slot(), word.extent() instanceof Return.Whole);
    }
  }

  /** What went to one bank, in the first few pages of the slots asked about. */
  public HandOvers handOvers(HandOvers.Query query) {
    var end = new Run(query.from().lane(), Math.ceilDiv(query.endSlot(), Run.SLOTS));
    List<Page> pages = store.pages(query.from().run(), end, PAGES_IN_LISTING);
    var listed = new ArrayList<HandOvers.Item>();
    Function<SlotId, PaymentReport> executed = store.returns().reader();
    for (Page page : pages) {
      for (int offset = 0; offset < Run.SLOTS; offset++) {
        WholeClaim claim = page.whole(offset);
        Fate fate = claim == null ? page.shrunk(offset) : claim.fate();
        boolean wentOut = fate == null ? claim != null && claim.isHeld() : fate != Fate.CANCELLED;
        if (wentOut
            && query.bank().equals(claim == null ? page.shrunkBank(offset) : claim.bank())) {
          listed.add(handOver(page.run().slot(offset), fate, executed));
        }
      }
    }
    long next =
        pages.size() < PAGES_IN_LISTING
            ? query.endSlot()
            : Math.min(query.endSlot(), (pages.getLast().run().number() + 1) * Run.SLOTS);
    listed.removeIf(item -> item.slot() < query.from().slot() || item.slot() >= next);
    return new HandOvers(listed, next);
  }

  private HandOvers.Item handOver(
      SlotId slot, @Nullable Fate fate, Function<SlotId, PaymentReport> executed) {
    if (fate != Fate.EXECUTED) {
      return new HandOvers.Item(
          slot.slot(), Optional.ofNullable(fate).filter(_ -> !spending.mayHaveBeenPaidLate(slot)));
    }
    PaymentReport report = executed.apply(slot);
    if (store.returns().mayHaveBeenUndone(slot, report)) {
      return new HandOvers.Item(slot.slot(), Optional.empty());
    }
    return HandOvers.Item.executed(
        slot.slot(), report, store.returns().mayHaveBeenLost(slot, report));
  }

  private boolean isOfItsBank(Return word) {
    String paidAt = store.bankOf(word.slot());
    return word.bank().isEmpty() || paidAt.isEmpty() || paidAt.equals(word.bank());
  }

  private boolean isExecuted(SlotId slot) {
    return spending.look(slot).equals(new SlotState.Settled(Fate.EXECUTED)) && !isAtNoBank(slot);
  }

  private boolean isAtNoBank(SlotId slot) {
    return store.bankOf(slot).equals(LedgerRule.NO_BANK);
  }

  private PaymentReport report(OutcomeQuery query, Function<SlotId, PaymentReport> executed) {
    PaymentOutcome outcome = outcome(query);
    return switch (outcome) {
      case PAID -> executed.apply(query.slot());
      case REJECTED -> PaymentReport.of(outcome, 0, store.rejections().of(query.slot()).code());
      default -> PaymentReport.of(outcome);
    };
  }

  private PaymentOutcome outcome(OutcomeQuery query) {
    SlotId slot = query.slot();
    WholeClaim claim = store.page(slot.run()).whole(slot.offset());
    if (claim != null && claim.isOrphan() && !store.bar().covers(slot)) {
      return ofOrphan(claim, query);
    }
    if (isAnotherReceipts(query)) {
      // After a rollback, the sealed leaf may have had the slot first.
      if (store.bar().covers(slot)) {
        return PaymentOutcome.IN_DOUBT;
      }
      return spending.isRivalWitnessed(slot, query.sealedLeaf().orElseThrow())
          ? PaymentOutcome.CANCELLED
          : PaymentOutcome.UNKNOWN;
    }
    return switch (spending.look(slot)) {
      case SlotState.Held(OpenClaim held) ->
          openClaims.isUnderWay(held) ? PaymentOutcome.AT_BANK : PaymentOutcome.IN_DOUBT;
      case SlotState.Forgotten _, SlotState.BehindOrphan _ -> PaymentOutcome.IN_DOUBT;
      // An earlier leader may have told of its end, so it must not go back to being in doubt.
      case SlotState.Unwitnessed _ -> PaymentOutcome.UNKNOWN;
      case SlotState.Settled(Fate fate) ->
          switch (fate) {
            case EXECUTED -> isAtNoBank(slot) ? PaymentOutcome.RECORDED : PaymentOutcome.PAID;
            case REJECTED -> PaymentOutcome.REJECTED;
            case CANCELLED -> PaymentOutcome.CANCELLED;
          };
      case SlotState.Open _ -> PaymentOutcome.NOT_SENT;
      default -> PaymentOutcome.UNKNOWN;
    };
  }

  /**
   * Without the sealed leaf, a wrong guess cannot be told from a payment. Its bank usually settles
   * that in a moment. If not, the slot is in doubt like any other that is held.
   */
  private PaymentOutcome ofOrphan(WholeClaim orphan, OutcomeQuery query) {
    if (query.sealedLeaf().isPresent()) {
      return isAnotherReceipts(query) ? PaymentOutcome.NOT_SENT : PaymentOutcome.IN_DOUBT;
    }
    return openClaims.isOverdue(query.slot(), orphan)
        ? PaymentOutcome.IN_DOUBT
        : PaymentOutcome.UNKNOWN;
  }

  /**
   * A slot is tied to its first leaf for good, so no other is ever paid. A claim is shrunk, and
   * loses its leaf, only if that is the sealed one.
   */
  private boolean isAnotherReceipts(OutcomeQuery query) {
    WholeClaim claim = store.page(query.slot().run()).whole(query.slot().offset());
    return claim != null
        && query.sealedLeaf().filter(leaf -> !leaf.equals(claim.leaf())).isPresent();
  }
}
