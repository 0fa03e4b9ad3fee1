package org.tallyway.log.clearing;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.tallyway.client.brakes.HourUsed;
import org.tallyway.log.book.Figures.Form;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What one lane has cleared of late, for each bank and currency that has an hourly limit.
 *
 * <p>A lane counts each amount once for every lane that shares the limit, so the true sum is at
 * most the mean of the lanes' counts. A lane that is added starts from the others' counts, which
 * keeps that so (journal/limits-and-batches.md). Time is the board's, which no log node's clock can
 * move.
 */
public final class HourlySpend {
  private static final long MINUTE_MS = 60_000;
  private static final long MINUTES_IN_HOUR = 60;
  private static final long UNCHANGED = Decoder.MAX_NUMBER;

  /** One bank's count in one currency and minute. */
  public record Minute(String bank, long number, Amount counted) {
    static Minute decode(Decoder in, Form form) {
      return new Minute(in.text(Genesis.MAX_NAME_BYTES), in.number(), Amount.decode(in, form));
    }

    void encode(Encoder out, Form form) {
      counted.encode(out.text(bank).number(number), form);
    }
  }

  /** Lower bounds, so they may be taken twice or out of order. */
  public record Counts(int lanes, List<Minute> minutes) implements Wire {
    public static Counts decode(Decoder in) {
      return decode(in, Form.ENCRYPTED);
    }

    static Counts decode(Decoder in, Form form) {
      return new Counts(
          in.number(Genesis.MAX_LANES), in.list(in.remaining(), from -> Minute.decode(from, form)));
    }

    @Override
    public void encode(Encoder out) {
      encode(out, Form.ENCRYPTED);
    }

    void encode(Encoder out, Form form) {
      out.number(lanes).list(minutes, (to, minute) -> minute.encode(to, form));
    }
  }

  /** The last hour of several lanes' counts, at a time by the board's clock. */
  public static List<HourUsed> fullest(List<Counts> lanes, long nowMs) {
    Map<Key, Long> most = new TreeMap<>(Key.ORDER);
    for (Counts lane : lanes) {
      lane.minutes.stream()
          .filter(minute -> minute.number >= nowMs / MINUTE_MS - MINUTES_IN_HOUR)
          .collect(
              Collectors.toMap(
                  minute -> new Key(minute.bank, minute.counted.currency()),
                  minute -> minute.counted.minor(),
                  Long::sum))
          .forEach((key, sum) -> most.merge(key, sum, Math::max));
    }
    return most.entrySet().stream()
        .map(each -> new HourUsed(each.getKey().bank, each.getKey().currency, each.getValue()))
        .toList();
  }

  private record Key(String bank, String currency) {
    static final Comparator<Key> ORDER =
        Comparator.comparing(Key::bank).thenComparing(Key::currency);
  }

  private static final class Account {
    final TreeMap<Long, Long> byMinute = new TreeMap<>();
    long sum;

    void add(long minute, long more) {
      byMinute.merge(minute, more, Long::sum);
      sum += more;
    }
  }

  private final Map<Key, Account> accounts = new HashMap<>();
  private final Set<Key> changed = new LinkedHashSet<>();
  private long changedFrom = UNCHANGED;
  private volatile int lanes;

  /**
   * How many lanes share each limit, or 0 until an added lane has the others' counts. Any thread.
   */
  public int lanes() {
    return lanes;
  }

  /** Counts the amount if it fits. The window is open, so the time now lies within its life. */
  boolean spend(String bank, Amount amount, long limit, ReservedWindow window) {
    var key = new Key(bank, amount.currency());
    Account account = accountOf(key);
    long oldest = window.reservedAtMs() / MINUTE_MS - MINUTES_IN_HOUR;
    while (!account.byMinute.isEmpty() && account.byMinute.firstKey() < oldest) {
      account.sum -= account.byMinute.pollFirstEntry().getValue();
    }
    long counted = amount.minor() * lanes;
    if (counted > limit - account.sum) {
      return false;
    }
    long minute = window.deadlineMs() / MINUTE_MS;
    account.add(minute, counted);
    changed.add(key);
    changedFrom = Math.min(changedFrom, minute);
    return true;
  }

  void raiseTo(Counts counts) {
    lanes = Math.max(lanes, counts.lanes);
    for (Minute minute : counts.minutes) {
      Account account = accountOf(new Key(minute.bank, minute.counted.currency()));
      account.add(
          minute.number,
          Math.max(0, minute.counted.minor() - account.byMinute.getOrDefault(minute.number, 0L)));
    }
  }

  public Counts all() {
    return countsOf(accounts.keySet().stream().sorted(Key.ORDER).toList(), 0);
  }

  boolean hasChanged() {
    return !changed.isEmpty();
  }

  /** The counts that have changed since the last call. */
  Counts takeChanges() {
    Counts counts = countsOf(changed, changedFrom);
    changed.clear();
    changedFrom = UNCHANGED;
    return counts;
  }

  private Counts countsOf(Collection<Key> keys, long fromMinute) {
    List<Minute> minutes = new ArrayList<>();
    for (Key key : keys) {
      accountOf(key)
          .byMinute
          .tailMap(fromMinute)
          .forEach(
              (number, counted) ->
                  minutes.add(new Minute(key.bank, number, new Amount(key.currency, counted))));
    }
    return new Counts(lanes, minutes);
  }

  private Account accountOf(Key key) {
    return accounts.computeIfAbsent(key, _ -> new Account());
  }

  /** The inverse of {@link #encode}. */
  void load(Decoder in, Form form) {
    raiseTo(Counts.decode(in, form));
    changedFrom = in.number();
    changed.addAll(
        in.list(
            in.remaining(),
            from -> new Key(from.text(Genesis.MAX_NAME_BYTES), from.text(Amount.CURRENCY_BYTES))));
  }

  void encode(Encoder out, Form form) {
    all().encode(out, form);
    out.number(changedFrom)
        .list(List.copyOf(changed), (to, key) -> to.text(key.bank).text(key.currency));
  }
}
