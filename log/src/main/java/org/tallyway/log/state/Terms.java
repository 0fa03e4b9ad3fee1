package org.tallyway.log.state;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The terms on which a lane takes new decisions, by bank. They are in the lane's log, so every
 * leader judges a decision alike, whatever files it has and whatever it has heard from the board.
 */
public final class Terms implements Wire {
  public static final Terms NONE = new Terms(new TreeMap<>());

  private final SortedMap<String, BankTerms> banks;
  private final boolean anyRetired;

  private Terms(SortedMap<String, BankTerms> banks) {
    this.banks = Collections.unmodifiableSortedMap(banks);
    anyRetired = banks.values().stream().anyMatch(BankTerms::isRetired);
  }

  public static Terms decode(Decoder in) {
    var banks = new TreeMap<String, BankTerms>();
    in.list(
            Integer.MAX_VALUE,
            from -> Map.entry(from.text(Integer.MAX_VALUE), BankTerms.decode(from)))
        .forEach(bank -> banks.put(bank.getKey(), bank.getValue()));
    return new Terms(banks);
  }

  @Override
  public void encode(Encoder out) {
    out.list(
        List.copyOf(banks.entrySet()), (to, bank) -> to.text(bank.getKey()).put(bank.getValue()));
  }

  public BankTerms of(String bank) {
    return banks.getOrDefault(bank, BankTerms.NONE);
  }

  boolean hasRetired(String bank) {
    return anyRetired && of(bank).isRetired();
  }

  /** These terms, with whatever is newer in that bank's. */
  public Terms with(String bank, BankTerms news) {
    BankTerms merged = of(bank).orNewer(news);
    if (merged.equals(of(bank))) {
      return this;
    }
    var all = new TreeMap<>(banks);
    all.put(bank, merged);
    return new Terms(all);
  }

  /** These terms, with whatever is newer in the others. */
  public Terms with(Terms news) {
    Terms merged = this;
    for (var bank : news.banks.entrySet()) {
      merged = merged.with(bank.getKey(), bank.getValue());
    }
    return merged;
  }

  /** Whether the others have nothing newer. */
  public boolean covers(Terms others) {
    return with(others).equals(this);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Terms terms && banks.equals(terms.banks);
  }

  @Override
  public int hashCode() {
    return banks.hashCode();
  }

  @Override
  public String toString() {
    return banks.toString();
  }
}
