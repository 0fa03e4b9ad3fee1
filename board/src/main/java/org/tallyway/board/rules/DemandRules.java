package org.tallyway.board.rules;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.Docket;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.DemandEligibility;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Judge;
import org.tallyway.protocol.evidence.Misdeeds;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Level;

/** Filing demands and taking their answers. */
record DemandRules(BoardState state, Genesis genesis, Allowance allowance, EvidenceRules evidence) {

  /** The verdict ignores the allowance, which decides only when a valid filing may take effect. */
  Ruling check(Filing filing) {
    Demand demand = filing.demand();
    Hash id = demand.id();
    Precedents precedents = precedents();
    Optional<Evidence> stray = new StrayReceipts(state, genesis).provenBy(demand);
    if (stray.isPresent()
        ? precedents.convictionOf(stray.get()).isPresent()
        : precedents.docketOf(demand).isPresent()) {
      return Ruling.REPEATED;
    }
    DemandEligibility.check(filing, stray.map(evidence::factsFor).orElse(state), genesis);
    Runnable noteSearch = new SearchRules(state, genesis).admit(filing);
    return new Ruling.Accepted(
        () -> {
          allowance.claim(demand);
          noteSearch.run();
          if (stray.isPresent()) {
            evidence.convict(stray.get());
            return;
          }
          long sealedWindows = state.lane(demand.lane()).sealedWindows();
          state
              .dockets()
              .file(
                  id,
                  OpenDemand.confirmed(
                      demand,
                      precedents.bondFor(demand),
                      sealedWindows,
                      state.timeMs(),
                      state.height(),
                      genesis.timing()),
                  state.timeMs());
          if (demand instanceof Demand.Inclusion(PublicPart part)) {
            Judge.provenByReceipt(part, state.window(part.lane(), part.window()))
                .ifPresent(proven -> evidence.convictThrough(id, proven));
          }
        });
  }

  Ruling check(DemandAnswer given) {
    Hash id = given.demandId();
    Answer answer = given.answer();
    Docket docket =
        state.dockets().find(id).orElseThrow(() -> new InvalidException("there is no such demand"));
    if (!docket.isOpen()) {
      return state.level() >= Level.FIFTH
              && docket.conviction().isPresent()
              && docket.demand().demand() instanceof Demand.NthEntry missed
              && answer instanceof Answer.Count count
          ? postdate(missed, count)
          : Ruling.REPEATED;
    }
    OpenDemand open = docket.demand();
    require(
        holdsNoMoreThanAsked(answer, open.demand()),
        "the answer holds more than the demand asks for");
    answer.check(state.sealed(answer.lane(), answer.window()));
    if (state.level() >= Level.THIRD
        && open.demand() instanceof Demand.NthEntry asked
        && answer.passes(asked)) {
      return backdate(id, open, asked, answer.window());
    }
    require(answer.answers(open), "that is not the answer to this demand");
    require(
        state.level() < Level.FIFTH || answer.hasFormAskedBy(open.demand()),
        "the count's bucket is not in its one right form");
    boolean isConfession = open.demand() instanceof Demand.Range && answer instanceof Answer.Leaves;
    require(
        !isConfession || state.level() >= Level.THIRD, "not every board node has been upgraded");
    return new Ruling.Accepted(
        () -> {
          if (open.isOverdue(state.timeMs(), state.height())) {
            evidence.convictThrough(id, new Evidence.MissedDemand(id));
          }
          if (open.demand() instanceof Demand.Inclusion(PublicPart part)
              && answer instanceof Answer.Leaves leaves
              && !leaves.proof().only().leaf().equals(part.leafBytes())) {
            evidence.convictThrough(
                id, new Evidence.ReceiptContradictsSeal(part, Optional.of(leaves.proof())));
          } else {
            settleShownEntry(open.demand());
          }
          if (isConfession && answer instanceof Answer.Leaves(int lane, long window, var proof)) {
            evidence.convictOfSealed(id, new Witness.SealedLeaf(lane, window, proof));
          }
          state.dockets().answer(id, answer, state.timeMs());
          allowance.release(open.demand());
          if (answer instanceof Answer.Count && state.level() >= Level.SECOND) {
            allowance.chargeExcess(open.demand(), answer);
          }
        });
  }

  /** A leaf that is shown in a window that has cost a bond makes its entry cost no other. */
  private void settleShownEntry(Demand answered) {
    Precedents precedents = precedents();
    precedents
        .entryInPaidWindow(answered)
        .ifPresent(
            entry -> state.settle(entry, precedents.paymentOfWindow(answered).orElseThrow()));
  }

  /**
   * A later entry of the account shows that the one asked for was due by that window. If a missing
   * entry of the account has cost that window's bond or a later one, this one is part of the same
   * gap. The demand stays open, backed by the bond that was paid.
   */
  private Ruling backdate(Hash id, OpenDemand open, Demand.NthEntry asked, long window) {
    Hash account = Misdeeds.ofAccount(asked);
    Precedents precedents = precedents();
    long paid =
        Misdeeds.ofMissing(asked)
            .flatMap(entry -> precedents.bondPaidFor(entry, account))
            .orElse(0L);
    require(
        state.sealed(asked.lane(), window).reserved().bond() <= paid,
        "that is not the answer to this demand");
    if (open.bond() <= paid) {
      return Ruling.REPEATED;
    }
    return new Ruling.Accepted(
        () -> {
          state.settle(
              Misdeeds.ofMissing(asked).orElseThrow(), state.convictionOf(account).orElseThrow());
          var backed =
              new OpenDemand(
                  asked, paid, open.sealedWindows(), open.deadlineMs(), open.deadlineHeight());
          state.dockets().file(id, backed, state.timeMs());
        });
  }

  /**
   * A lower count, after the last window of the bond that paid for an entry, shows that the entry
   * was not yet due. So that bond paid for another misdeed, and the demand can be filed again.
   */
  private Ruling postdate(Demand.NthEntry missed, Answer.Count count) {
    Optional<Hash> entry = Misdeeds.ofMissing(missed);
    Optional<Long> paid = entry.flatMap(id -> precedents().bondPaidFor(id, id));
    if (paid.isEmpty()
        || count.lane() != missed.lane()
        || !count.proof().tag().equals(missed.tag())
        || count.window() >= state.lane(missed.lane()).sealedWindows()
        || state
            .window(missed.lane(), count.window() + 1)
            .reservation()
            .filter(next -> next.bond() > paid.get())
            .isEmpty()) {
      return Ruling.REPEATED;
    }
    count.check(state.sealed(count.lane(), count.window()));
    require(count.proof().count() < missed.ordinal(), "that is not the answer to this demand");
    return new Ruling.Accepted(
        () ->
            state.settle(
                Misdeeds.ofPremature(entry.get()), state.convictionOf(entry.get()).orElseThrow()));
  }

  /** Anyone may answer, so a padded answer could otherwise use up the space that the log needs. */
  private static boolean holdsNoMoreThanAsked(Answer answer, Demand demand) {
    int asked = demand instanceof Demand.Range range ? range.count() : 1;
    return switch (answer) {
      case Answer.Leaves leaves -> leaves.proof().leaves().size() <= asked;
      case Answer.Entries entries -> entries.proof().leaves().size() <= asked;
      case Answer.Count _ -> true;
    };
  }

  private Precedents precedents() {
    return new Precedents(state, genesis.timing());
  }
}
