package org.tallyway.gateway.doubt;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.log.LockedKeys;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.World;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.runtime.http.Problem;

/**
 * Holds what somebody gives as a payment's amount against the sealed decision. The ledger knows no
 * amounts, and takes parts that reach that one for the whole. Used on the world's loop.
 */
public record AmountCheck(World world, LogKeys keys) {
  /** Gives the objection, if there is one. */
  public CompletableFuture<Optional<Problem>> of(SlotId slot, long paidMinor) {
    return Issuance.entry(world, slot)
        .thenCompose(
            entry ->
                entry.isEmpty()
                    ? CompletableFuture.completedFuture(unreadable())
                    : keys.from(slot)
                        .thenApplyAsync(
                            given -> judge(entry.get(), given, paidMinor), world.loop()));
  }

  /** Whether an objection is to the amount itself, so that asking again cannot help. */
  static boolean isMismatch(Problem objection) {
    return objection.status() == 400;
  }

  private Optional<Problem> judge(Entry entry, Optional<LockedKeys> given, long paidMinor) {
    if (given.isEmpty()) {
      return unreadable();
    }
    // Release 0.1.0 kept no keys.
    if (given.get().keys().isEmpty()) {
      return Optional.empty();
    }
    Hash locked = given.get().keys().getFirst();
    Optional<Long> logged =
        world.banks().values().stream()
            .map(ServedBank::key)
            .filter(Objects::nonNull)
            .flatMap(key -> entry.open(key.lock(locked, entry.leaf().commitment())).stream())
            .map(Decision::amountMinor)
            .findFirst();
    if (logged.isEmpty()) {
      return Optional.of(
          Problem.unavailable(
              "Only a gateway that serves that payment's bank can check its amount, so nothing was recorded."));
    }
    return logged
        .filter(amount -> amount != paidMinor)
        .map(
            amount ->
                Problem.badRequest(
                    "That payment was of " + amount + " in minor units, so nothing was recorded."));
  }

  private static Optional<Problem> unreadable() {
    return Optional.of(
        Problem.unavailable(
            "That payment's amount cannot be read from the log for now, so nothing was recorded."));
  }
}
