package org.tallyway.gateway;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.tallyway.protocol.decision.BankKey;

/**
 * The keys of one gateway's banks. A key may be given ahead of the amendment that adds its bank. It
 * may then be a wrong one, so it is read again and again, and is not used until that amendment
 * confirms it.
 */
final class BankKeys {
  private final Function<String, BankKey> files;
  private final Predicate<String> isListed;
  private final Map<String, BankKey> read = new LinkedHashMap<>();
  private final Set<String> confirmed = new HashSet<>();

  /**
   * @param files reads a bank's key, and refuses a wrong one if the bank is listed
   * @param isListed whether the trust file has the bank
   */
  BankKeys(Function<String, BankKey> files, Predicate<String> isListed) {
    this.files = files;
    this.isListed = isListed;
  }

  /**
   * Reads a bank's key, and gives it if the trust file names it.
   *
   * @throws ConfigException if it cannot be read, or the trust file names another
   */
  Optional<BankKey> read(String bank) {
    boolean listed = isListed.test(bank);
    read.remove(bank);
    read.put(bank, files.apply(bank));
    if (listed) {
      confirmed.add(bank);
    }
    return confirmed(bank);
  }

  Optional<BankKey> confirmed(String bank) {
    return Optional.ofNullable(read.get(bank)).filter(_ -> confirmed.contains(bank));
  }

  /** What it last read for these banks, so that an amendment can be checked against that. */
  List<BankKey> of(Collection<String> banks) {
    return banks.stream().map(read::get).filter(Objects::nonNull).toList();
  }
}
