package org.tallyway.client.engine;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.IdLanes;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Checks that a receipt is the operator's signed promise for exactly the decision that was sent. It
 * proves no inclusion.
 */
public final class ReceiptCheck {
  private final Optional<Genesis> genesis;
  private final Optional<Status> status;

  /**
   * @param genesis without it the signature goes unchecked
   * @param status gives the signing keys and open windows; without it the first key is assumed
   */
  public ReceiptCheck(Optional<Genesis> genesis, Optional<Status> status) {
    this.genesis = genesis;
    this.status = status;
  }

  /** Throws an {@link InvalidException} that says what is wrong, if anything is. */
  public void check(Decision sent, DecisionResult.Issued issued) {
    Receipt receipt = Receipt.parse(issued.receipt());
    Decision logged = receipt.open();
    require(
        logged.equals(sent) || logged.equals(sent.inCapitals()),
        "the receipt is for another decision");
    checkPlace(sent, issued, receipt.publicPart());
  }

  /**
   * The same for a payout. One that waits for its {@code ref}, or is not cleared, has only the
   * public part, which shows a signed slot but not what it holds.
   */
  public void check(Decision sent, PayoutResult.Logged logged) {
    DecisionResult.Issued issued = logged.issued();
    if ((sent.follows() || !logged.outcome().hasReachedBank())
        && !logged.outcome().isCarriedOut()
        && logged.equals(logged.withoutPrivatePart())) {
      checkPlace(sent, issued, Receipt.publicPartOf(issued.receipt()));
    } else {
      check(sent, issued);
    }
  }

  void checkPlace(Decision sent, DecisionResult.Issued issued, PublicPart part) {
    require(
        issued.id().equals(sent.id())
            && issued.lane() == part.lane()
            && issued.slot() == part.slot()
            && issued.window() == part.window(),
        "the answer names another id or slot than its receipt");
    if (genesis.isPresent()) {
      require(
          IdLanes.canHold(genesis.get(), part.lane(), Decision.hashOfId(sent.id())),
          "the receipt is not from its id's lane");
      checkBatch(part, genesis.get());
    }
  }

  private void checkBatch(PublicPart part, Genesis deployment) {
    part.checkSignature(
        status
            .map(known -> known.keys().keyFor(part.lane(), part.window()))
            .orElse(deployment.operator().signingKey()),
        deployment);
    require(
        status
            .flatMap(known -> known.lane(part.lane()).openWindow(part.window()))
            .map(part.header()::isWithin)
            .orElse(true),
        "the receipt is outside the window that the board reserved");
  }
}
