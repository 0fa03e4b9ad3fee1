package org.tallyway.log.clearing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.client.brakes.Stop;
import org.tallyway.client.payout.BareIds;
import org.tallyway.log.book.AmountCipher;
import org.tallyway.log.book.AmountKeys;
import org.tallyway.log.book.Calendar;
import org.tallyway.log.book.Figures;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.store.Settings;

/**
 * The stops in some {@link Settings}, and which decisions they hold back. Each has a key of its
 * own, which is never used again, so no late order to lift can end a newer stop (journal/stops.md).
 */
public final class Stops {
  static final String PREFIX = "stop/";

  private static final Pattern SEPARATORS = Pattern.compile("[^A-Za-z0-9]");
  private static final Pattern LEADING_ZEROS = Pattern.compile("^0+(?=.)");

  /** A shorter part of an account, such as a branch's number, names nobody. */
  private static final int SHORTEST_PART = 6;

  /** A stop names a person, so it is encrypted. A lifted one keeps only its id and time. */
  private record Stored(String id, long liftedAtMs, Bytes encrypted) implements Wire {
    static Stored decode(Decoder in) {
      return new Stored(in.text(in.remaining()), in.number(), in.bytes(in.remaining()));
    }

    @Override
    public void encode(Encoder out) {
      out.text(id).number(liftedAtMs).bytes(encrypted);
    }

    Map<String, Bytes> asChange() {
      return Map.of(PREFIX + id, Bytes.wrap(toBytes()));
    }
  }

  private final Settings settings;
  private final long mark;
  private final List<Stop> unlifted = new ArrayList<>();
  private final Map<String, Long> endsById = new HashMap<>();
  private final Map<String, Long> liftedById = new HashMap<>();
  private final Map<String, Long> endsByWorker = new HashMap<>();
  private final Map<String, Long> endsByAccount = new HashMap<>();
  private boolean whole = true;

  public Stops(Settings settings, AmountKeys keys) {
    this.settings = settings;
    mark = markOf(settings);
    for (Stored stored : settings.under(PREFIX).values(Stored::decode)) {
      if (stored.liftedAtMs > 0) {
        endsById.put(stored.id, stored.liftedAtMs);
        liftedById.put(stored.id, stored.liftedAtMs);
      } else {
        keys.readPaddedIfOpen(new Figures(Figures.Form.ENCRYPTED, stored.encrypted))
            .map(json -> Stop.read(Json.parse(json)))
            .ifPresentOrElse(this::add, () -> whole = false);
      }
    }
  }

  private void add(Stop stop) {
    unlifted.add(stop);
    endsById.put(stop.id(), stop.endsAtMs());
    Stop.Subject subject = stop.subject();
    if (subject.isAccount()) {
      endsByAccount.merge(plain(subject.name()), stop.endsAtMs(), Math::max);
    } else {
      bare(subject.name()).forEach(name -> endsByWorker.merge(name, stop.endsAtMs(), Math::max));
    }
  }

  /** It differs for other stops, and is 0 only if none was ever ordered. It needs no key. */
  static long markOf(Settings settings) {
    Settings own = settings.under(PREFIX);
    return own.isEmpty() ? 0 : 1 + (Domain.FREEZES.hash(own.toBytes()).w0() >>> 24);
  }

  /** Banks spell one account in several ways. To take two for one only asks a person. */
  public static String plain(String account) {
    return SEPARATORS.matcher(account).replaceAll("").toUpperCase(Locale.ROOT);
  }

  /** The same for a worker, whose name may have been pasted from a table. */
  public static Stream<String> bare(String worker) {
    return BareIds.of(worker).map(name -> LEADING_ZEROS.matcher(name).replaceFirst(""));
  }

  /** People know an account by its number, without the bank's code that a decision joins to it. */
  private static Stream<String> namesOf(String account) {
    return Stream.concat(
            Stream.of(account),
            SEPARATORS
                .splitAsStream(account)
                .filter(part -> part.length() >= SHORTEST_PART && part.length() < account.length()))
        .map(Stops::plain);
  }

  public static Map<String, Bytes> ordering(Stop stop, AmountCipher cipher) {
    Figures encrypted = cipher.encryptPadded(Json.object(stop::writeFields));
    return new Stored(stop.id(), 0, encrypted.bytes()).asChange();
  }

  public static Map<String, Bytes> lifting(String id, long nowMs) {
    return new Stored(id, nowMs, Bytes.wrap(new byte[0])).asChange();
  }

  /** The news that forgets the stops that ended longest ago, if they have piled up. */
  public Settings strikingOff(Calendar clock) {
    long nowMs = clock.reachedMillis();
    return Settings.strikingOff(
        PREFIX,
        endsById.entrySet().stream()
            .filter(each -> each.getValue() <= nowMs)
            .sorted(Map.Entry.comparingByValue())
            .map(each -> PREFIX + each.getKey())
            .toList());
  }

  public long mark() {
    return mark;
  }

  /** False if this node lacks the key of one. */
  public boolean isWhole() {
    return whole;
  }

  /** Whether none can cover any decision, so that nothing need be decrypted for them. */
  public boolean areNone() {
    return whole && unlifted.isEmpty();
  }

  /** Holds and claw-backs go on. A node that cannot read a stop holds back every payment. */
  public boolean cover(Decision decision, Calendar clock) {
    if (areNone() || !decision.kind().paysWorker()) {
      return false;
    }
    return !whole
        || (!endsByWorker.isEmpty() && anyStands(bare(decision.worker()), endsByWorker, clock))
        || (!endsByAccount.isEmpty()
            && anyStands(namesOf(decision.account()), endsByAccount, clock));
  }

  /** Whether this stop names the decision's worker or account. */
  public static boolean names(Stop.Subject subject, Decision decision) {
    return subject.isAccount()
        ? namesOf(decision.account()).anyMatch(plain(subject.name())::equals)
        : bare(decision.worker()).anyMatch(bare(subject.name()).toList()::contains);
  }

  private static boolean anyStands(Stream<String> names, Map<String, Long> ends, Calendar clock) {
    return names.map(ends::get).anyMatch(endMs -> endMs != null && stands(endMs, clock));
  }

  /** An ending lets money go, so it waits for a time that no one clock can bring forward. */
  private static boolean stands(long endMs, Calendar clock) {
    return clock.reachedMillis() < endMs;
  }

  /** Oldest first. */
  public List<Stop> standing(Calendar clock) {
    return unlifted.stream()
        .filter(stop -> stands(stop.endsAtMs(), clock))
        .sorted(Comparator.comparingLong(Stop::atMs))
        .toList();
  }

  /** When it was lifted, or 0. */
  public long liftedAtMs(String id) {
    return liftedById.getOrDefault(id, 0L);
  }

  /** The same for the one that was lifted last. */
  public long lastLiftedAtMs() {
    return liftedById.values().stream().reduce(0L, Math::max);
  }

  /** Whether it has been lifted or has expired, however long ago. */
  public boolean hasEnded(String id, Calendar clock) {
    Long endMs = endsById.get(id);
    return endMs == null
        ? settings.isStruckOff(PREFIX + id)
        : liftedById.containsKey(id) || !stands(endMs, clock);
  }

  public boolean knows(String id) {
    return endsById.containsKey(id);
  }

  public Optional<Stop> unlifted(String id) {
    return unlifted.stream().filter(stop -> stop.id().equals(id)).findFirst();
  }
}
