package org.tallyway.board.rules;

import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.Docket;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Charge;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Misdeeds;
import org.tallyway.protocol.evidence.Stretches;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Level;

/**
 * Finds the record that already settles a piece of evidence or a demand. From the second level, no
 * record that the operator could have had for nothing stands in for one that would cost its bond.
 */
public record Precedents(BoardState state, Timing timing) {
  /** The index of the conviction for this misdeed. It may be later than the state's head. */
  public Optional<Long> convictionOf(Evidence evidence) {
    if (state.level() < Level.SECOND) {
      return state.convictionOf(evidence.caseId());
    }
    if (evidence instanceof Evidence.MissedDemand(Hash id) && state.openDemand(id).isPresent()) {
      return Optional.empty();
    }
    return Stream.concat(Misdeeds.idsOf(evidence).stream(), Misdeeds.ofSignature(evidence).stream())
        .flatMap(id -> state.convictionOf(id).stream())
        .findFirst()
        // The first level kept every conviction under its case id alone.
        .or(
            () ->
                state
                    .convictionOf(evidence.caseId())
                    .filter(index -> holds(index, old -> old.covers(evidence))));
  }

  /** The docket that this demand joins. Without one, the demand is filed. */
  public Optional<Docket> docketOf(Demand demand) {
    return state
        .dockets()
        .find(demand.id())
        .filter(docket -> state.level() < Level.SECOND || !givesWay(docket));
  }

  /**
   * The bond that backs a demand filed now. An entry or window that has cost a bond costs no other,
   * and a seal that a demand names costs only the bond that backed it.
   */
  long bondFor(Demand demand) {
    long bond =
        Misdeeds.ofMissing(demand)
            .flatMap(id -> bondPaidFor(id, id))
            .or(() -> bondOf(paymentOfStretch(demand)))
            .orElse(state.bondNumber());
    return demand
        .namedSeal()
        .flatMap(window -> state.window(demand.lane(), window).reservation())
        .map(reserved -> Math.min(bond, reserved.bond()))
        .orElse(bond);
  }

  /** The conviction that has paid for the window whose slots this demand asks for. */
  Optional<Long> paymentOfWindow(Demand demand) {
    return Misdeeds.ofMissing(demand)
        .flatMap(state::convictionOf)
        .filter(index -> index < state.convictions().size())
        .or(() -> paymentOfStretch(demand));
  }

  /**
   * One damaged stretch of a disk spans many windows. So from the fifth level, a missed range also
   * pays for those of its lane that were sealed near it, under that bond or an earlier one.
   * Nearness keeps one bond from buying a whole history.
   */
  private Optional<Long> paymentOfStretch(Demand demand) {
    return sealOfSlots(demand)
        .flatMap(
            asked ->
                LongStream.rangeClosed(asked.reserved().bond(), state.lostBond())
                    .boxed()
                    .flatMap(bond -> state.convictionOf(Misdeeds.ofStretch(bond)).stream())
                    .filter(index -> holds(index, paid -> isNear(asked, paid)))
                    .findFirst());
  }

  private boolean isNear(WindowRecord asked, Conviction paid) {
    return Misdeeds.missedRangeOf(paid)
        .flatMap(this::sealOfSlots)
        .filter(missed -> Stretches.isNear(asked, missed, timing))
        .isPresent();
  }

  private Optional<WindowRecord> sealOfSlots(Demand demand) {
    Optional<Long> window =
        switch (demand) {
          case Demand.Inclusion(PublicPart part) -> Optional.of(part.window());
          case Demand.Range range -> Optional.of(Windows.windowOf(range.firstSlot()));
          case Demand.NthEntry _ -> Optional.empty();
        };
    return window
        .filter(its -> its < state.lane(demand.lane()).sealedWindows())
        .map(its -> state.sealed(demand.lane(), its));
  }

  /**
   * The entry that this demand's receipt is for, if a missed range of its window has cost a bond
   * and the entry could still cost another. Only the sealed leaf can tie the two together.
   */
  Optional<Hash> entryInPaidWindow(Demand demand) {
    return demand instanceof Demand.Inclusion(PublicPart part)
            && paymentOfWindow(demand).isPresent()
        ? Misdeeds.ofEntryOf(part).filter(entry -> !isPaidForGood(entry, demand))
        : Optional.empty();
  }

  /** From the fifth level, a payment from before the window's own may yet prove premature. */
  private boolean isPaidForGood(Hash entry, Demand inWindow) {
    long since = state.level() < Level.FIFTH ? 0 : paymentOfWindow(inWindow).orElseThrow();
    return state.convictionOf(entry).filter(index -> index >= since).isPresent();
  }

  /** Whether an earlier bond was found to have paid for what was missed, while that was open. */
  boolean chargesMissingAgain(Conviction conviction) {
    return conviction.evidence() instanceof Evidence.MissedDemand
        && conviction
            .facts()
            .demand()
            .filter(missed -> bondFor(missed.demand()) < conviction.charge().bond())
            .isPresent();
  }

  /** The bond that the case's conviction charged, if it has one by now. */
  Optional<Long> bondChargedFor(Hash caseId) {
    return bondOf(state.convictionOf(caseId));
  }

  /** The same, unless that conviction came before the missing thing was due. */
  Optional<Long> bondPaidFor(Hash missing, Hash caseId) {
    return bondOf(payment(missing, caseId));
  }

  private Optional<Long> payment(Hash missing, Hash caseId) {
    return state
        .convictionOf(caseId)
        .filter(index -> index > state.convictionOf(Misdeeds.ofPremature(missing)).orElse(-1L));
  }

  private Optional<Long> bondOf(Optional<Long> conviction) {
    return conviction
        .filter(index -> index < state.convictions().size())
        .map(index -> state.convictions().get(index).charge().bond());
  }

  /**
   * Whether the conviction rests on a receipt outside every window that was charged to an earlier
   * bond. No gateway pays such a receipt, so it is one misdeed, whatever is sealed there later.
   */
  boolean chargesStrayAgain(Conviction conviction) {
    return Misdeeds.strayPartsOf(conviction).stream()
        .flatMap(part -> Stream.of(part.header(), part.batch()).map(Misdeeds::ofStray))
        .flatMap(id -> bondChargedFor(id).stream())
        .anyMatch(bond -> bond < conviction.charge().bond());
  }

  /**
   * Whether the evidence holds a later bond to a count or a receipt from under a forfeited one.
   * That may be the very falsehood which the operator has paid for, and must now put right. If it
   * is true, a sealed leaf shows the same.
   */
  boolean revivesLostBond(Evidence evidence, Charge charge) {
    Optional<Witness> earlier =
        switch (evidence) {
          case Evidence.CountTooLow(_, Witness higher) -> Optional.of(higher);
          case Evidence.OrdinalMisuse(Witness.OfLeaf first, _) -> Optional.of(first);
          default -> Optional.empty();
        };
    return earlier
        .filter(witness -> !(witness instanceof Witness.SealedLeaf))
        .flatMap(witness -> state.window(witness.lane(), witness.window()).reservation())
        .filter(window -> window.bond() <= state.lostBond() && state.lostBond() < charge.bond())
        .isPresent();
  }

  private boolean givesWay(Docket docket) {
    if (docket.conviction().isPresent()
        && docket.demand().demand() instanceof Demand.Inclusion(PublicPart part)
        && state.liesOutsideItsWindow(part)) {
      return true;
    }
    if (docket.answer().isPresent()
        && docket.conviction().isEmpty()
        && entryInPaidWindow(docket.demand().demand()).isPresent()) {
      return true;
    }
    boolean newerBondStands =
        docket.demand().bond() < bondFor(docket.demand().demand()) && state.treasury().bond() > 0;
    return newerBondStands
        && (docket.isOpen()
            || docket
                .conviction()
                .filter(index -> holds(index, Precedents::missedForFree))
                .isPresent());
  }

  private boolean holds(long index, Predicate<Conviction> test) {
    return index < state.convictions().size() && test.test(state.convictions().get(index));
  }

  private static boolean missedForFree(Conviction conviction) {
    return conviction.evidence() instanceof Evidence.MissedDemand && conviction.forfeited() == 0;
  }
}
