package org.tallyway.gateway.doubt;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.gateway.pay.World;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.runtime.http.Problem;

/**
 * Holds what somebody gives as a payment's amount against the sealed decision. The ledger knows no
 * amounts, and takes parts that reach that one for the whole. Used on the world's loop.
 */
public record AmountCheck(World world, LogKeys keys) {
  /** Gives the objection, if there is one. */
  public CompletableFuture<Optional<Problem>> of(SlotId slot, long paidMinor) {
    return new SealedDecisions(world, keys).read(slot).thenApply(read -> judge(read, paidMinor));
  }

  /** Empty while it is not sealed, or cannot be read. */
  public CompletableFuture<Optional<Decision>> decisionOf(String reference) {
    return Reference.findIn(reference, world.genesis())
        .map(named -> new SealedDecisions(world, keys).read(new SlotId(named.lane(), named.slot())))
        .map(reading -> reading.thenApply(SealedDecisions.Read::decision))
        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
  }

  /** Whether an objection is to the amount itself, so that asking again cannot help. */
  static boolean isMismatch(Problem objection) {
    return objection.status() == 400;
  }

  private static Optional<Problem> judge(SealedDecisions.Read read, long paidMinor) {
    if (read.obstacle().isPresent()) {
      return Optional.of(Problem.unavailable(read.obstacle().get() + ", so nothing was recorded."));
    }
    return read.decision()
        .map(Decision::amountMinor)
        .filter(amount -> amount != paidMinor)
        .map(
            amount ->
                Problem.badRequest(
                    "That payment was of " + amount + " in minor units, so nothing was recorded."));
  }
}
