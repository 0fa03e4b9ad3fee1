package org.tallyway.log.state;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tallyway.objects.StorePlan;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Settings;

/**
 * The terms on which a lane takes new decisions, by bank. They are in the lane's log, so every
 * leader judges a decision alike, whatever files it has and whatever it has heard from the board.
 */
public final class Terms implements Wire {
  public static final Terms NONE = new Terms(new TreeMap<>(), StorePlan.NONE, Settings.NONE);

  /** No bank has this name. The plan is listed under it, so that terms without one read as ever. */
  private static final String STORES = "";

  /** Nor this. */
  private static final String SETTINGS = "/";

  private final SortedMap<String, BankTerms> banks;
  private final boolean anyRetired;
  private final StorePlan stores;
  private final Settings settings;

  private Terms(SortedMap<String, BankTerms> banks, StorePlan stores, Settings settings) {
    this.stores = stores;
    this.settings = settings;
    this.banks = Collections.unmodifiableSortedMap(banks);
    anyRetired = banks.values().stream().anyMatch(BankTerms::isRetired);
  }

  public static Terms decode(Decoder in) {
    var banks = new TreeMap<String, BankTerms>();
    StorePlan stores = StorePlan.NONE;
    Settings settings = Settings.NONE;
    for (long left = in.number(); left > 0; left--) {
      String name = in.text(Integer.MAX_VALUE);
      if (name.equals(STORES)) {
        stores = StorePlan.decode(in);
      } else if (name.equals(SETTINGS)) {
        settings = Settings.decode(in);
      } else {
        banks.put(name, BankTerms.decode(in));
      }
    }
    return new Terms(banks, stores, settings);
  }

  @Override
  public void encode(Encoder out) {
    boolean hasPlan = !stores.equals(StorePlan.NONE);
    boolean hasSettings = !settings.equals(Settings.NONE);
    out.number(banks.size() + (hasPlan ? 1L : 0L) + (hasSettings ? 1L : 0L));
    banks.forEach((bank, terms) -> out.text(bank).put(terms));
    if (hasPlan) {
      out.text(STORES).put(stores);
    }
    if (hasSettings) {
      out.text(SETTINGS).put(settings);
    }
  }

  /** Tokens, freezes and whatever else every lane must have. */
  public Settings settings() {
    return settings;
  }

  /** These terms, with whatever is newer in those settings. */
  public Terms with(Settings news) {
    return settings.covers(news) ? this : new Terms(banks, stores, settings.with(news));
  }

  /** False until the lane's first leader has heard of them. */
  public boolean hasBanks() {
    return !banks.isEmpty();
  }

  /** Where the lane keeps its objects. */
  public StorePlan stores() {
    return stores;
  }

  /** These terms, with that plan if it is newer. */
  public Terms with(StorePlan plan) {
    return plan.version() > stores.version() ? new Terms(banks, plan, settings) : this;
  }

  /** Every bank that the lane has ever had. */
  public Set<String> banks() {
    return banks.keySet();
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
    return new Terms(all, stores, settings);
  }

  /** These terms, with whatever is newer in the others. */
  public Terms with(Terms news) {
    Terms merged = with(news.stores).with(news.settings);
    for (var bank : news.banks.entrySet()) {
      merged = merged.with(bank.getKey(), bank.getValue());
    }
    return merged;
  }

  /**
   * The commands that bring a lane with those terms up to these. The banks come last, since the
   * lane takes decisions once it has them.
   */
  public List<byte[]> commandsFrom(Terms before) {
    List<Settings> news = settings.newsTo(before.settings);
    return Stream.concat(
            news.stream().limit(news.size() - 1L).map(NONE::with),
            Stream.of(new Terms(banks, stores, news.getLast())))
        .map(part -> new Command.Agree(part).toBytes())
        .toList();
  }

  /** Whether the others have nothing newer. */
  public boolean covers(Terms others) {
    return settings.covers(others.settings) && with(others).equals(this);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Terms terms
        && banks.equals(terms.banks)
        && stores.equals(terms.stores)
        && settings.equals(terms.settings);
  }

  @Override
  public int hashCode() {
    return Objects.hash(banks, stores, settings);
  }

  @Override
  public String toString() {
    return banks.toString();
  }
}
