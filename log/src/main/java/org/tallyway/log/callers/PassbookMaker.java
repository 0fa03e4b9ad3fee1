package org.tallyway.log.callers;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.tallyway.client.control.PassbookOrder;
import org.tallyway.client.statement.JointPassbook;
import org.tallyway.log.state.Banks;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Ibans;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.http.Problem;

/**
 * Makes a worker's passbooks from the banks' keys.
 *
 * @param names every bank of the deployment, the retired ones too
 */
record PassbookMaker(Banks banks, List<String> names) {
  /** Throws an {@link InvalidException} for a slip, and the 503 if a bank's key is missing. */
  JointPassbook make(PassbookOrder order) {
    List<Passbook> parts = new ArrayList<>();
    for (PassbookOrder.Account each : order.accounts()) {
      String account = Decision.canonicalAccount(each.account());
      Optional<String> fault = Ibans.faultOf(account);
      require(fault.isEmpty(), fault.orElse(""));
      require(
          each.bank().isPresent() || Ibans.isValid(account),
          "an account that is no IBAN needs its bank, since it may be another person's at another");
      List<Passbook> its =
          each.bank().map(List::of).orElse(names).stream()
              .map(bank -> keyOf(bank).passbook(account))
              .toList();
      if (each.bank().isEmpty()) {
        // A reader knows an IBAN at every bank by its unbroken run.
        parts.removeAll(its);
      }
      parts.addAll(its);
    }
    boolean isForAll = order.accounts().stream().anyMatch(each -> each.bank().isEmpty());
    return new JointPassbook(parts, isForAll ? OptionalInt.of(names.size()) : OptionalInt.empty());
  }

  /**
   * Why each account does not fit its bank's form, by its tag. Unless it was paid under an earlier
   * form, it is a slip, and the link would lack the true account. Ask only of an order that {@link
   * #make} takes.
   */
  Map<Hash, String> misfitsIn(PassbookOrder order) {
    Map<Hash, String> misfits = new LinkedHashMap<>();
    for (PassbookOrder.Account each : order.accounts()) {
      each.bank()
          .ifPresent(
              bank -> {
                BankKey key = keyOf(bank);
                AccountForm form = banks.inEffect(key.accounts());
                String account = Decision.canonicalAccount(each.account());
                form.faultOf(each.account())
                    .flatMap(_ -> form.faultOf(account))
                    .ifPresent(
                        fault -> misfits.put(key.passbook(account).tag(), bank + ": " + fault));
              });
    }
    return misfits;
  }

  private BankKey keyOf(String bank) {
    require(names.contains(bank), "this deployment has no bank of that name");
    return banks
        .key(bank)
        .orElseThrow(
            () ->
                Problem.unavailable(
                    "This node lacks the key of %s, so a link would leave that bank out. Put it in keys/banks, or name each account's bank."
                        .formatted(bank)));
  }
}
