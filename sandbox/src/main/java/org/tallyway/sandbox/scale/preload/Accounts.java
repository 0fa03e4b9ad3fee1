package org.tallyway.sandbox.scale.preload;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.sandbox.bench.Workload;

/** The load generator's numbered accounts, as the operator sees them. */
public record Accounts(List<String> banks, Map<String, BankKey> keys) {
  private static final int AMOUNT_MINOR = 12_550;

  /** Of a bank's name and a worker's number together. */
  private static final int NAMES_LENGTH = 16;

  public static Accounts of(NodeConfig log) {
    return new Accounts(log.trust().bankNames(), log.bankKeys());
  }

  public Passbook passbook(int account) {
    return Objects.requireNonNull(keys.get(bank(account))).passbook(Workload.account(account));
  }

  Passbook passbookFor(Decision decision) {
    return Objects.requireNonNull(keys.get(decision.bank())).passbook(decision.account());
  }

  /** With ids of one length, all have one size. */
  public Decision payment(String id, int account) {
    return new Decision(
        id,
        "w-" + "0".repeat(Math.max(0, NAMES_LENGTH - (bank(account) + account).length())) + account,
        Kind.PAY,
        AMOUNT_MINOR,
        "EUR",
        bank(account),
        Workload.account(account),
        "week 1 trips",
        null,
        null);
  }

  private String bank(int account) {
    return banks.get(account % banks.size());
  }
}
