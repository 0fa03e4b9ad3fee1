package org.tallyway.gateway.pay;

import org.tallyway.client.payout.Priority;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.SlotState;

/**
 * Takes claims to the ledger. Those that the log may have guessed travel apart, so that an early
 * grant and an ordinary one seldom wait for each other.
 */
final class Claimer {
  private final Presenter ordinary;
  private final Presenter early;

  Claimer(World world, Presenter ordinary) {
    this.ordinary = ordinary;
    early = new Presenter(world.loop(), world.ledger()::shardOf, world.ledger().early()::claim);
  }

  void claim(
      Payment payment,
      ServedBank bank,
      Presentation.Claim claim,
      LedgerApi.Ending<SlotState> done) {
    if (payment.priority != Priority.INSTANT || !Guesses.suit(bank)) {
      ordinary.present(payment, claim, done);
      return;
    }
    early.present(
        payment,
        claim,
        (reply, mayStand) -> {
          if (reply.orElse(null) instanceof SlotState.Open) {
            // Another copy of the first call may have made the claim.
            ordinary.present(payment, claim, (second, _) -> done.ended(second, true));
          } else {
            done.ended(reply, mayStand);
          }
        });
  }
}
