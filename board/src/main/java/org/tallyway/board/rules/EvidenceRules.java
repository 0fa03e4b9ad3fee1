package org.tallyway.board.rules;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.Treasury;
import org.tallyway.client.board.Funds;
import org.tallyway.client.board.Report;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.BoardFacts;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Judge;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Level;

/** What a conviction costs. Whether there is one is for the {@link Judge} to say. */
record EvidenceRules(BoardState state, Genesis genesis) {

  Ruling check(Report report) {
    requireKnownAtLevel(report.evidence());
    if (report.reporter() != null) {
      require(
          genesis.account(report.reporter()).isPresent(),
          "the reporter has no account on the board");
    }
    if (precedents().convictionOf(report.evidence()).isPresent()) {
      return Ruling.REPEATED;
    }
    Conviction conviction = judge(report.evidence());
    require(
        !precedents().revivesLostBond(report.evidence(), conviction.charge()),
        "only a sealed leaf from under a forfeited bond counts against a later one");
    // Any other conviction for it, being free, could stand in for a real offence in that slot.
    require(
        report.evidence() instanceof Evidence.ReceiptOutsideWindow
            || !precedents().chargesStrayAgain(conviction),
        "that receipt lies in no window, and has convicted the operator under an earlier bond");
    // A reward for reporting itself would give the operator part of its bond back.
    boolean isConfession =
        state.level() >= Level.SECOND && genesis.operator().account().equals(report.reporter());
    return new Ruling.Accepted(() -> sentence(conviction, isConfession ? null : report.reporter()));
  }

  /** Whether the evidence charges the bond that stands. Refuses groundless evidence. */
  boolean wouldForfeit(Evidence evidence) {
    return state.treasury().bond() > 0
        && precedents().convictionOf(evidence).isEmpty()
        && costOf(judge(evidence)) > 0;
  }

  /** Convicts, unless the misdeed has its conviction, and gives that conviction's index. */
  long convict(Evidence evidence) {
    return precedents().convictionOf(evidence).orElseGet(() -> sentence(judge(evidence), null));
  }

  /** Convicts on evidence that a demand brought to light, and closes the demand with it. */
  void convictThrough(Hash demandId, Evidence evidence) {
    state.dockets().convict(demandId, convict(evidence));
  }

  /**
   * Closes a range demand with a conviction that shows the asker the sealed leaf. One that rests on
   * a receipt for the slot does not, but has taken the window's bond already.
   */
  void convictOfSealed(Hash demandId, Witness.SealedLeaf leaf) {
    var evidence = new Evidence.MalformedLeaf(leaf);
    long index = convict(evidence);
    boolean showsLeaf =
        state.convictions().get(index).evidence()
            instanceof Evidence.MalformedLeaf(Witness.SealedLeaf _);
    state.dockets().convict(demandId, showsLeaf ? index : sentence(judge(evidence), null));
  }

  BoardFacts factsFor(Evidence evidence) {
    return new StrayReceipts(state, genesis).factsFor(evidence);
  }

  private Conviction judge(Evidence evidence) {
    requireKnownAtLevel(evidence);
    return Conviction.of(evidence, factsFor(evidence), state.now().utcMs(), genesis);
  }

  /** An older node cannot even read such evidence. */
  private void requireKnownAtLevel(Evidence evidence) {
    require(
        state.level() >= Level.FIFTH
            || !(evidence instanceof Evidence.OrdinalMisuse(Witness.SealedCount _, _)),
        "not every board node has been upgraded");
  }

  private long costOf(Conviction conviction) {
    return conviction.charge().bond() == state.bondNumber()
            && !precedents().chargesStrayAgain(conviction)
            && !precedents().chargesMissingAgain(conviction)
        ? state.treasury().bond()
        : 0;
  }

  /**
   * A charge on a bond that is gone takes nothing, but is recorded, so each victim has a
   * certificate.
   */
  private long sentence(Conviction conviction, @Nullable String reporter) {
    Treasury treasury = state.treasury();
    long forfeited = costOf(conviction);
    if (forfeited > 0) {
      treasury.forfeit(Optional.ofNullable(reporter).map(name -> Funds.position(name, genesis)));
    }
    long index = state.record(conviction.forfeiting(forfeited, reporter));
    if (conviction.evidence() instanceof Evidence.MissedDemand(Hash demandId)) {
      state.dockets().convict(demandId, index);
    }
    return index;
  }

  private Precedents precedents() {
    return new Precedents(state, genesis.timing());
  }
}
