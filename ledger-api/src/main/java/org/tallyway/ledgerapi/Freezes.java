package org.tallyway.ledgerapi;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.tallyway.client.control.Freeze;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Settings;

/**
 * The standing freezes and the newest lifted ones, read from the settings that carry them between
 * groups.
 */
public final class Freezes implements Wire {
  public static final String PREFIX = "freeze/";
  public static final Freezes NONE = new Freezes(Settings.NONE);

  private final Settings settings;
  private final List<Freeze> oldestFirst;
  private final List<Freeze> standing;

  /** {@code settings} holds nothing else. */
  public Freezes(Settings settings) {
    this.settings = settings;
    oldestFirst =
        settings.values(Freeze::decode).stream()
            .sorted(Comparator.comparingLong(Freeze::atMs))
            .toList();
    standing = oldestFirst.stream().filter(Freeze::stands).toList();
  }

  public static Freezes of(Freeze freeze) {
    return NONE.newsOf(freeze);
  }

  /** What adds a freeze to these, or lifts one of them. */
  public Freezes newsOf(Freeze freeze) {
    Bytes value = Bytes.wrap(freeze.toBytes());
    return new Freezes(
        freeze.stands()
            ? settings.opening(keyOf(freeze), value).with(strikingOff())
            : settings.ending(keyOf(freeze), value));
  }

  /** Any node may freeze without asking another, so none knows of every freeze that stands. */
  private Settings strikingOff() {
    List<String> lifted =
        lifted().stream()
            .sorted(Comparator.comparingLong(Freeze::liftedAtMs))
            .map(Freezes::keyOf)
            .toList();
    return Settings.strikingOff(PREFIX, lifted);
  }

  private static String keyOf(Freeze freeze) {
    return PREFIX + freeze.id();
  }

  public static Freezes decode(Decoder in) {
    Settings all = Settings.decode(in);
    InvalidException.require(
        all.under(PREFIX).withGroups(all.groups()).equals(all), "a setting is no freeze");
    return new Freezes(all);
  }

  @Override
  public void encode(Encoder out) {
    out.put(settings);
  }

  public Settings settings() {
    return settings;
  }

  public Freezes with(Freezes news) {
    return covers(news) ? this : new Freezes(settings.with(news.settings));
  }

  public boolean covers(Freezes others) {
    return settings.covers(others.settings);
  }

  public Optional<Freeze> find(String id) {
    return settings
        .get(PREFIX + id)
        .filter(_ -> !id.isEmpty())
        .map(value -> Decoder.parse(value.array(), Freeze::decode));
  }

  /** Whether a freeze with this id has been lifted, however long ago. */
  public boolean isLifted(String id) {
    return find(id)
        .map(freeze -> !freeze.stands())
        .orElseGet(() -> settings.isStruckOff(PREFIX + id));
  }

  public List<Freeze> standing() {
    return standing;
  }

  public boolean stop(String bank) {
    return !standing.isEmpty() && standing.stream().anyMatch(freeze -> freeze.covers(bank));
  }

  public List<Freeze> lifted() {
    return oldestFirst.stream().filter(freeze -> !freeze.stands()).toList();
  }

  /** For how long the bank was frozen between two times, if each lifted freeze ended as given. */
  public long frozenMs(String bank, long fromMs, long toMs, ToLongFunction<Freeze> endOf) {
    long sum = 0;
    long countedTo = fromMs;
    for (Freeze freeze : oldestFirst) {
      long end = freeze.stands() ? toMs : Math.min(toMs, endOf.applyAsLong(freeze));
      long start = Math.max(countedTo, freeze.atMs());
      if (end > start && freeze.covers(bank)) {
        sum += end - start;
        countedTo = end;
      }
    }
    return sum;
  }
}
