package org.tallyway.protocol.statement;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * What is left of one account's holds, by the log's rule in docs/holds.md. It takes the account's
 * decisions in any order. A {@code pay} to another account is not among them, so each sum is the
 * most that can be left.
 */
public final class Holds {
  /**
   * What one decision does to the sum that is held.
   *
   * @param currency the hold's
   * @param minor empty if it is not known
   */
  public record Change(String currency, OptionalLong minor) {}

  private static final class Balance {
    @Nullable String currency;
    long heldMinor;
    final Map<String, Long> takenMinor = new HashMap<>();
    int unknownOutcomes;

    /** A decision in another currency takes the whole hold. */
    long left() {
      return takenMinor.keySet().stream().allMatch(taken -> taken.equals(currency))
          ? Math.max(0, heldMinor - takenMinor.getOrDefault(currency, 0L))
          : 0;
    }
  }

  private final Map<String, Balance> balances = new HashMap<>();

  /** A decision of any other kind draws down the hold that its {@code ref} names. */
  public Optional<Change> add(Decision decision, PaymentOutcome outcome, long returnedMinor) {
    boolean isHold = decision.kind() == Kind.HOLD;
    String id = isHold ? decision.id() : decision.ref();
    boolean unknown =
        switch (outcome) {
          case UNKNOWN, AT_BANK, IN_DOUBT -> true;
          case NOT_SENT, PAID, RECORDED, REJECTED, CANCELLED, RETURNED -> false;
        };
    if (id == null || !(unknown || outcome.isCarriedOut())) {
      return Optional.empty();
    }
    Balance balance = balances.computeIfAbsent(IdForms.composed(id), _ -> new Balance());
    long before = balance.left();
    balance.currency = isHold ? decision.currency() : balance.currency;
    if (unknown) {
      balance.unknownOutcomes++;
    } else if (isHold) {
      balance.heldMinor += Math.max(0, decision.amountMinor() - returnedMinor);
    } else {
      // Only a whole return frees a taker's part.
      balance.takenMinor.merge(
          decision.currency(),
          decision.amountMinor(),
          (sum, more) -> Math.min(sum + more, Long.MAX_VALUE / 2));
    }
    OptionalLong minor =
        unknown || (isHold && balance.unknownOutcomes > 0)
            ? OptionalLong.empty()
            : OptionalLong.of(balance.left() - before);
    return Optional.ofNullable(balance.currency)
        .filter(_ -> !minor.equals(OptionalLong.of(0)))
        .map(currency -> new Change(currency, minor));
  }

  /**
   * Minor units for each currency that has had a hold. A sum that rests on an unknown outcome is
   * empty.
   */
  public SortedMap<String, Optional<BigInteger>> left() {
    SortedMap<String, Optional<BigInteger>> sums = new TreeMap<>();
    for (Balance balance : balances.values()) {
      if (balance.currency != null) {
        sums.merge(
            balance.currency,
            Optional.of(BigInteger.valueOf(balance.left()))
                .filter(_ -> balance.unknownOutcomes == 0),
            (sum, more) -> sum.flatMap(known -> more.map(known::add)));
      }
    }
    return sums;
  }
}
