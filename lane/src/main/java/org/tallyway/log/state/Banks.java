package org.tallyway.log.state;

import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;

/**
 * The banks as one node knows them at one moment. That is news for the lane's {@link Terms}, and a
 * reason to wait, but never a reason to refuse. A key and a standing are read together, or a bank
 * could seem unknown, or open, while it is being added.
 *
 * @param unopen the standing of each bank that is not open
 * @param reopenings how often each bank was added again after it was retired, if it was
 * @param sandbox whether the deployment was founded with the sandbox bank, and so is a trial
 */
public record Banks(
    Map<String, BankKey> keys,
    Map<String, BankStanding> unopen,
    Map<String, Integer> reopenings,
    boolean sandbox) {
  public Banks {
    keys = Map.copyOf(keys);
    unopen = Map.copyOf(unopen);
    reopenings = Map.copyOf(reopenings);
  }

  public Banks(Map<String, BankKey> keys, Map<String, BankStanding> unopen) {
    this(keys, unopen, Map.of(), false);
  }

  public Optional<BankKey> key(String bank) {
    return Optional.ofNullable(keys.get(bank));
  }

  /** The form that a new decision's account must have under these terms. */
  public AccountForm formUnder(BankTerms terms) {
    return inEffect(terms.form().orElse(AccountForm.USUAL));
  }

  /** A trial takes any account at a bank that has no form of its own. */
  public AccountForm inEffect(AccountForm form) {
    return sandbox && form.equals(AccountForm.USUAL) ? AccountForm.ALPHANUMERIC : form;
  }

  public SortedSet<String> names() {
    var names = new TreeSet<>(keys.keySet());
    names.addAll(unopen.keySet());
    return names;
  }

  /** The bank's {@link BankTerms#turn}, by the amendments that this node has. */
  public int turnOf(String bank) {
    boolean hasKey = keys.containsKey(bank);
    int open = 2 * reopenings.getOrDefault(bank, 0) + 1;
    return switch (unopen.getOrDefault(bank, BankStanding.OPEN)) {
      case OPEN -> hasKey ? open : 0;
      case AWAITED -> hasKey ? 0 : open;
      case RETIRED -> open + 1;
    };
  }
}
