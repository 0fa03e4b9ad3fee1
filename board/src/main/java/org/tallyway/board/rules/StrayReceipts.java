package org.tallyway.board.rules;

import java.util.List;
import java.util.Optional;
import org.tallyway.board.state.BoardState;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.demand.BoardFacts;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.CitedFacts;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowState;
import org.tallyway.protocol.wire.Level;

/**
 * Receipts for which the key that signed them has no reservation. From the fifth level, those
 * include a receipt in a lane that does not exist, and a retired key's in a later key's window.
 * Their convictions cite the window as unreserved for that key, which every verifier can read.
 */
public record StrayReceipts(BoardState state, Genesis genesis) {
  /**
   * What an inclusion demand proves if its receipt is stray. Such a demand is taken as that
   * evidence and has no docket, since it may share its id with a true receipt's demand.
   */
  public Optional<Evidence> provenBy(Demand demand) {
    return state.level() >= Level.SECOND
            && demand instanceof Demand.Inclusion(PublicPart part)
            && (state.liesOutsideItsWindow(part) || factsOfSigner(part).isPresent())
        ? Optional.of(new Evidence.ReceiptOutsideWindow(part))
        : Optional.empty();
  }

  /** The state that the evidence is judged by. */
  public BoardFacts factsFor(Evidence evidence) {
    return evidence instanceof Evidence.ReceiptOutsideWindow(PublicPart part)
        ? factsOfSigner(part).orElse(state)
        : state;
  }

  /** Empty unless a key answers for the part that is not its window's own. */
  private Optional<BoardFacts> factsOfSigner(PublicPart part) {
    if (state.level() < Level.FIFTH && !state.liesOutsideItsWindow(part)) {
      return Optional.empty();
    }
    PublicKey newest = state.keys().newest();
    if (part.lane() >= state.laneCount() && part.isSignedBy(newest, genesis)) {
      return Optional.of(unreserved(part, newest, state.bondNumber()));
    }
    return new RetiredKeys(state, genesis)
        .liableFor(part)
        .map(its -> unreserved(part, state.keys().terms().get(its.term()).key(), its.bond()));
  }

  private BoardFacts unreserved(PublicPart part, PublicKey signer, long bond) {
    var window = new WindowState.Unreserved(part.lane(), part.window(), signer);
    return new CitedFacts(state.timeMs(), state.height(), bond, List.of(window), Optional.empty());
  }
}
