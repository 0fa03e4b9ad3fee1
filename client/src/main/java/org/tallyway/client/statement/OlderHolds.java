package org.tallyway.client.statement;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * {@code still_held} as release 0.3.0 worked it out. That could be wrong, so it is only compared,
 * and the verdict on such a file is today's.
 */
final class OlderHolds {
  private record Name(String id, String currency) {}

  private static final class Balance {
    BigInteger minor = BigInteger.ZERO;
    boolean mayBeHeld;
    boolean unknown;

    BigInteger held() {
      return mayBeHeld ? minor.max(BigInteger.ZERO) : BigInteger.ZERO;
    }
  }

  private final Map<Name, Balance> balances = new HashMap<>();

  void add(Decision decision, PaymentOutcome outcome, long returnedMinor) {
    boolean isHold = decision.kind() == Kind.HOLD;
    String id = isHold ? decision.id() : decision.ref();
    if (id == null || !(outcome.isCarriedOut() || outcome == PaymentOutcome.UNKNOWN)) {
      return;
    }
    long minor = outcome.isCarriedOut() ? Math.max(0, decision.amountMinor() - returnedMinor) : 0;
    Balance balance =
        balances.computeIfAbsent(new Name(id, decision.currency()), _ -> new Balance());
    balance.minor = balance.minor.add(BigInteger.valueOf(isHold ? minor : -minor));
    balance.mayBeHeld |= isHold;
    balance.unknown |= outcome == PaymentOutcome.UNKNOWN;
  }

  /**
   * Minor units for each currency that has had a hold. A sum that rests on an unknown outcome is
   * empty.
   */
  SortedMap<String, Optional<BigInteger>> left() {
    SortedMap<String, Optional<BigInteger>> sums = new TreeMap<>();
    balances.forEach(
        (name, balance) -> {
          if (balance.mayBeHeld) {
            sums.merge(
                name.currency(),
                balance.unknown ? Optional.empty() : Optional.of(balance.held()),
                (sum, more) -> sum.flatMap(known -> more.map(known::add)));
          }
        });
    return sums;
  }
}
