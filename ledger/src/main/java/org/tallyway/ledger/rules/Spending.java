package org.tallyway.ledger.rules;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.tallyway.client.payout.Priority;
import org.tallyway.ledger.store.ClaimSources;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.OrderLink;
import org.tallyway.ledger.store.StoredSlot;
import org.tallyway.ledger.store.WholeClaim;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.Grounds;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LateExecution;
import org.tallyway.ledgerapi.Retelling;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.ledgerapi.Sharing;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.ClaimState;
import org.tallyway.spend.LedgerRule;
import org.tallyway.spend.LedgerRule.Verdict;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.SlotState;

/**
 * Applies {@link LedgerRule} to the store, and puts its verdicts into the words that callers get.
 */
public final class Spending {
  private static final SlotState GRANTED = new SlotState.Granted();
  private static final SlotState OPEN = new SlotState.Open();
  private static final Set<Verdict> UNDECIDED =
      EnumSet.of(Verdict.IN_HAND, Verdict.OWN_ORPHAN, Verdict.UNKNOWABLE);

  private final ClaimStore store;
  private final LongSupplier nanoTime;
  private final OpenClaims openClaims;
  private final Refusals refusals;

  public Spending(
      ClaimStore store, LongSupplier nanoTime, OpenClaims openClaims, Witnessing witnessed) {
    this.store = store;
    this.nanoTime = nanoTime;
    this.openClaims = openClaims;
    refusals = new Refusals(store, witnessed);
  }

  /** Call it once, as the store is opened. */
  public void recallUncopiedCancellations(OrderLink.Cipher cipher) {
    store.orders().forEachUncopiedCancellation(cipher, refusals::cancelledEarlier);
  }

  /** Gives the state of each presented receipt, in order. */
  public List<SlotState> present(List<Bundle> bundles) {
    var states = new ArrayList<SlotState>();
    for (Bundle bundle : bundles) {
      present(bundle, states);
    }
    return states;
  }

  /** Whether any of these claims is for a slot that is free now. It changes nothing. */
  public boolean wouldGrant(List<Bundle> bundles) {
    return bundles.stream()
        .flatMap(bundle -> bundle.presentations().stream())
        .filter(presented -> presented.intent() instanceof Presentation.Claim)
        .anyMatch(presented -> LedgerRule.look(at(presented.slot())) == Verdict.FREE);
  }

  private void present(Bundle bundle, List<SlotState> states) {
    StoredSlot slot = at(bundle.presentations().getFirst().slot());
    int lowestNew = Run.SLOTS;
    for (Presentation asked : bundle.presentations()) {
      Presentation presented = unlessCancelled(asked);
      boolean untied = slot.moveTo(presented.slot()).leaf() == null;
      // An older release may have freed it.
      cancelIfOrdersAreLost(slot);
      SlotState state;
      if (isParked(slot, presented)) {
        state = new SlotState.Parked();
      } else if (isFrozen(slot, presented)) {
        state = new SlotState.Frozen();
      } else {
        state = wordsFor(apply(slot, presented), slot);
      }
      if (untied && slot.leaf() != null) {
        lowestNew = Math.min(lowestNew, presented.slot().offset());
      }
      if (state instanceof SlotState.Held(OpenClaim claim)
          && !openClaims.takeTurnToAsk(
              claim, bundle.plain().equals(Optional.of(Priority.INSTANT)))) {
        state = new SlotState.AtBank(claim);
      }
      states.add(refusals.told(presented.slot(), presented.leaf(), state));
    }
    if (lowestNew < Run.SLOTS && !store.isChecked(bundle.run())) {
      store.receipts().keep(bundle.run().slot(lowestNew), bundle.receipts());
    }
  }

  /** Whoever holds the receipt may still have it paid, but the log may not. */
  private Presentation unlessCancelled(Presentation asked) {
    return isForLog(asked) && store.cancelling().has(asked.slot())
        ? new Presentation(asked.slot(), asked.leaf(), asked.seal(), new Presentation.Cancel())
        : asked;
  }

  private static boolean isForLog(Presentation presented) {
    return switch (presented.intent()) {
      case Presentation.Claim claim -> claim.forLog();
      case Presentation.RecordOnly only -> only.forLog();
      case Presentation.Ask _, Presentation.Cancel _ -> false;
    };
  }

  private boolean isParked(StoredSlot slot, Presentation presented) {
    return isForLog(presented)
        && store.parked().has(slot.id())
        && LedgerRule.ask(slot, presented.leaf(), presented.seal()) == Verdict.FREE;
  }

  private boolean isFrozen(StoredSlot slot, Presentation presented) {
    boolean stopped =
        switch (presented.intent()) {
          case Presentation.Claim claim -> store.freezes().stop(claim.bank());
          // It moves no money, but once it is recorded nobody can cancel it.
          case Presentation.RecordOnly only -> store.freezes().stop(only.bank());
          case Presentation.Ask _, Presentation.Cancel _ -> false;
        };
    return stopped && LedgerRule.ask(slot, presented.leaf(), presented.seal()) == Verdict.FREE;
  }

  private Verdict apply(StoredSlot slot, Presentation presented) {
    return switch (presented.intent()) {
      case Presentation.Claim claim -> {
        boolean wasHeld = slot.state().isHeld();
        Verdict verdict =
            LedgerRule.claim(
                slot, presented.leaf(), presented.seal(), claim.bank(), claim.attempt());
        if (verdict == Verdict.GRANTED && !wasHeld && !claim.sender().isEmpty()) {
          store.sources().set(slot.id(), new ClaimSources.Source(claim.sender(), false));
        }
        yield verdict;
      }
      case Presentation.Ask _ -> LedgerRule.ask(slot, presented.leaf(), presented.seal());
      case Presentation.RecordOnly _ -> LedgerRule.record(slot, presented.leaf(), presented.seal());
      case Presentation.Cancel(boolean lasts) -> {
        ClaimState before = slot.state();
        Verdict verdict = LedgerRule.cancel(slot, presented.leaf(), presented.seal());
        if (slot.state() == ClaimState.CANCELLED && before != ClaimState.CANCELLED) {
          refusals.ended(slot.id());
        }
        if (lasts && UNDECIDED.contains(verdict)) {
          store.cancelling().set(slot.id(), true);
        }
        yield verdict;
      }
    };
  }

  public void settle(Settlements settlements) {
    settle(settlements, true);
  }

  /** Applies settlements that release 0.2.0 left in the Raft log. */
  public void settleDespiteBar(Settlements settlements) {
    settle(settlements, false);
  }

  private void settle(Settlements settlements, boolean heedsBar) {
    if (settlements.all().isEmpty()) {
      return;
    }
    StoredSlot slot = at(settlements.all().getFirst().slot());
    for (Settlement given : settlements.all()) {
      WholeClaim before = slot.moveTo(given.slot()).whole();
      if (given.isOfForgottenRecord()) {
        LedgerRule.recordForgotten(slot);
        continue;
      }
      if (given.isOfForgotten() && slot.isReopened()) {
        ruleOnReopened(slot, given.ending());
      }
      Settlement settlement = heedsBar ? LedgerRule.underBar(slot, given) : given;
      boolean ended;
      if (given.isOfForgottenCancellation()) {
        ended = LedgerRule.cancelForgotten(slot);
      } else if (settlement.isOfForgotten()) {
        ended = LedgerRule.settleForgotten(slot, settlement.ending());
      } else {
        ended = LedgerRule.settle(slot, settlement.attempt(), settlement.ending());
      }
      if (ended && before != null && !settlement.isOfForgotten()) {
        openClaims.ended(settlement, before);
      }
      if (ended && before != null && settlement.ending() == Settlement.Ending.RELEASED) {
        store.departures().free(settlement.slot(), before.attempt());
      }
      if (ended
          && heedsBar
          && settlement.ending() == Settlement.Ending.EXECUTED
          && slot.isBarred()) {
        // A log may have another ending, which the rollback took away.
        store.returns().announcePaid(settlement.slot());
      }
      if (ended && settlement.ending() == Settlement.Ending.REJECTED) {
        refusals.ended(settlement.slot());
      }
      reopenIfAccepted(slot);
      cancelIfOrdersAreLost(slot);
    }
    for (Grounds grounds : settlements.grounds()) {
      if (slot.moveTo(grounds.slot()).state() == ClaimState.REJECTED) {
        store.rejections().keep(grounds);
      }
    }
  }

  /**
   * Call it on a slot that may have been freed. A reissue may have followed a lost cancellation.
   */
  private void cancelIfOrdersAreLost(StoredSlot slot) {
    if (store.lostOrders().mayConcern(slot.id()) && LedgerRule.cancelFreed(slot)) {
      refusals.ended(slot.id());
    }
  }

  /** The receipt is spent either way, so nothing frees it. */
  private void ruleOnReopened(StoredSlot slot, Settlement.Ending ruled) {
    switch (ruled) {
      case EXECUTED -> correct(slot, store.bankOf(slot.id()));
      case REJECTED -> store.lateAcceptances().set(slot.id(), false);
      case RELEASED -> {}
    }
  }

  /** Takes a bank's word that it pays after all, and says whether that is dealt with. */
  public boolean executeLate(LateExecution word) {
    StoredSlot slot = at(word.slot());
    if (!LedgerRule.mayCorrect(slot, word.attempt())) {
      return false;
    }
    if (slot.mayBeOf(word.bank())) {
      if (word.settled()) {
        correct(slot, word.bank());
      } else {
        store.lateAcceptances().set(word.slot(), slot.state() != ClaimState.EXECUTED);
        reopenIfAccepted(slot);
      }
    }
    return true;
  }

  /** A free slot is spent, and reads as in doubt for as long as the acceptance stands. */
  private void reopenIfAccepted(StoredSlot slot) {
    if (store.lateAcceptances().has(slot.id()) && LedgerRule.closeReleased(slot)) {
      refusals.ended(slot.id());
    }
  }

  private void correct(StoredSlot slot, String bank) {
    WholeClaim before = slot.whole();
    store.lateAcceptances().set(slot.id(), false);
    if (LedgerRule.executeLate(slot, bank)) {
      if (before != null && before.isHeld()) {
        openClaims.ended(
            new Settlement(slot.id(), before.attempt(), Settlement.Ending.EXECUTED), before);
      }
      store.departures().forget(slot.id());
      store.returns().announcePaid(slot.id());
    }
  }

  /** Takes late executions again, and gives the generation in which more are awaited. */
  public long retell(Retelling told) {
    told.words().forEach(this::executeLate);
    store.latePayers().heard(told);
    return store.latePayers().askOf(told.bank());
  }

  /**
   * Whether a slot reads as ended unpaid, and its bank is at work on it, or a rollback may have
   * taken a late execution away.
   */
  boolean mayHaveBeenPaidLate(SlotId id) {
    return mayHaveBeenPaidLate(at(id));
  }

  private boolean mayHaveBeenPaidLate(StoredSlot slot) {
    return slot.isReopened()
        || (slot.state().hasEndedUnpaid()
            && store.latePayers().awaited().stream().anyMatch(slot::mayBeOf)
            && slot.isBarred());
  }

  /** The log has cancelled this payout. Its receipt follows, unless the slot is held. */
  public void recall(SlotId id) {
    store.parked().set(id, true);
    if (at(id).state().isHeld()) {
      store.cancelling().set(id, true);
    }
  }

  /** Cancels a claim that never left, if that was asked for. No rollback's bar may cover it. */
  boolean withdraw(SlotId id, WholeClaim held) {
    if (!store.cancelling().has(id) || !LedgerRule.withdraw(at(id), held.attempt())) {
      return false;
    }
    openClaims.ended(new Settlement(id, held.attempt(), Settlement.Ending.RELEASED), held);
    refusals.ended(id);
    store.departures().forget(id);
    return true;
  }

  /** Frees a claim that never left, and says whether it did. No rollback's bar may cover it. */
  boolean release(SlotId id, WholeClaim held) {
    StoredSlot slot = at(id);
    if (slot.state() != ClaimState.HELD
        || !LedgerRule.settle(slot, held.attempt(), Settlement.Ending.RELEASED)) {
      return false;
    }
    openClaims.ended(new Settlement(id, held.attempt(), Settlement.Ending.RELEASED), held);
    cancelIfOrdersAreLost(slot);
    return true;
  }

  /** Tells the log of a late acceptance, since others may rest on the ending that it reopens. */
  public void announceIfReopened(SlotId id) {
    if (at(id).isReopened()) {
      store.facts().reopened(id);
    }
  }

  /** Takes a cancellation that a rollback had lost. */
  void cancelAgain(SlotId id) {
    StoredSlot slot = at(id);
    WholeClaim before = slot.whole();
    if (!LedgerRule.cancelAgain(slot)) {
      return;
    }
    refusals.ended(id);
    if (before != null && before.isHeld()) {
      openClaims.ended(new Settlement(id, before.attempt(), Settlement.Ending.RELEASED), before);
      store.departures().free(id, before.attempt());
      store.departures().forget(id);
    }
  }

  /** Lets any gateway send a held attempt, and says whether that is now so. */
  public boolean share(Sharing wish) {
    HeldAttempt asked = wish.held();
    boolean stopped = store.parked().has(asked.slot()) || store.cancelling().has(asked.slot());
    return !(wish.forLog() && stopped)
        && !store.lostOrders().mayConcern(asked.slot())
        && !store.freezes().stop(store.bankOf(asked.slot()))
        && LedgerRule.share(at(asked.slot()), asked.attempt());
  }

  /** The same as release 0.2.0 applied it. */
  public boolean shareDespiteBar(HeldAttempt asked) {
    return LedgerRule.shareDespiteBar(at(asked.slot()), asked.attempt());
  }

  /** A slot's state, whichever receipt it belongs to. */
  public SlotState look(SlotId id) {
    StoredSlot slot = at(id);
    Verdict verdict = LedgerRule.look(slot);
    // A young orphan may be a wrong guess that is about to be fenced, and no payment at all.
    boolean young =
        verdict == Verdict.OWN_ORPHAN && !openClaims.isOverdue(id, requireNonNull(slot.whole()));
    return young ? new SlotState.BehindOrphan() : refusals.told(id, wordsFor(verdict, slot));
  }

  /** Whether the witnesses have seen the claim of another leaf that this slot now has. */
  boolean isRivalWitnessed(SlotId slot, Hash leaf) {
    return refusals.mayTellShutOut(slot, leaf);
  }

  private SlotState wordsFor(Verdict verdict, StoredSlot slot) {
    if (mayHaveBeenPaidLate(slot)) {
      return new SlotState.Unwitnessed();
    }
    return switch (verdict) {
      case GRANTED -> GRANTED;
      case FREE -> OPEN;
      case IN_HAND ->
          new SlotState.Held(openClaims.describe(slot.id(), requireNonNull(slot.whole())));
      case OWN_ORPHAN ->
          new SlotState.Held(
              openClaims.describe(slot.id(), requireNonNull(slot.whole())).overdue());
      case OTHER_ORPHAN -> new SlotState.BehindOrphan();
      case UNKNOWABLE -> new SlotState.Forgotten();
      case SETTLED -> new SlotState.Settled(requireNonNull(slot.state().fate()));
      case NEEDS_PROOF -> new SlotState.NeedsProof();
      case NOT_SEALED -> new SlotState.Barred();
      case CONFLICT ->
          new SlotState.Conflict(
              Optional.ofNullable(slot.leaf())
                  .flatMap(rival -> store.receipts().find(slot.id(), rival)));
    };
  }

  private StoredSlot at(SlotId slot) {
    return new StoredSlot(store, slot, nanoTime.getAsLong());
  }
}
