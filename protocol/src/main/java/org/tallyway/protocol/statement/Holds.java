package org.tallyway.protocol.statement;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;

/** What is left of one account's holds. It takes the account's decisions in any order. */
public final class Holds {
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

  /**
   * Gives the change in what is known to be held. A decision of any other kind draws down the hold
   * that its {@code ref} names.
   */
  public long add(Decision decision, PaymentOutcome outcome, long returnedMinor) {
    boolean isHold = decision.kind() == Kind.HOLD;
    String id = isHold ? decision.id() : decision.ref();
    if (id == null || !(outcome.isCarriedOut() || outcome == PaymentOutcome.UNKNOWN)) {
      return 0;
    }
    long minor = outcome.isCarriedOut() ? Math.max(0, decision.amountMinor() - returnedMinor) : 0;
    Balance balance =
        balances.computeIfAbsent(new Name(id, decision.currency()), _ -> new Balance());
    BigInteger before = balance.held();
    balance.minor = balance.minor.add(BigInteger.valueOf(isHold ? minor : -minor));
    balance.mayBeHeld |= isHold;
    balance.unknown |= outcome == PaymentOutcome.UNKNOWN;
    return balance.held().subtract(before).longValue();
  }

  /**
   * Minor units for each currency that has had a hold. A sum that rests on an unknown outcome is
   * empty.
   */
  public SortedMap<String, Optional<BigInteger>> left() {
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
