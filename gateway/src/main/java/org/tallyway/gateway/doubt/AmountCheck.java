package org.tallyway.gateway.doubt;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.gateway.pay.RefSearch;
import org.tallyway.gateway.pay.World;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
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

  /** Gives each reference's decision as {@link GatheredReads#of} does. Any thread may ask it. */
  public Function<String, CompletableFuture<Optional<Decision>>> decisions() {
    var reads = new GatheredReads(world.loop(), new SealedDecisions(world, keys)::readAll);
    return reference ->
        Reference.findIn(reference, world.genesis())
            .map(named -> new SlotId(named.lane(), named.slot()))
            .map(
                slot ->
                    CompletableFuture.completedFuture(slot)
                        .thenComposeAsync(reads::of, world.loop()))
            .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
  }

  /**
   * Gives for a claw-back's reference that of the payment which it takes back. It gives nothing for
   * any other, and fails if the log cannot say now. Any thread may ask it.
   */
  public Function<String, CompletableFuture<Optional<String>>> reversals() {
    return decisions()
        .andThen(
            read ->
                read.thenApply(Optional::orElseThrow)
                    .thenComposeAsync(this::paymentTakenBackBy, world.loop()));
  }

  private CompletableFuture<Optional<String>> paymentTakenBackBy(Decision decision) {
    return decision.kind() != Kind.CLAWBACK || decision.ref() == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : RefSearch.find(world, decision)
            .thenApply(
                named ->
                    Optional.of(named.orElseThrow())
                        .filter(it -> it.kind().paysWorker())
                        .map(RefSearch.Found::reference));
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
