package org.tallyway.runtime.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Lots;
import org.tallyway.protocol.wire.Wire;

/**
 * Values that every lane, or every shard, must have. Copies merge to the same result in any order,
 * since the higher version of each key wins. They always travel whole (journal/callers.md).
 */
public final class Settings implements Wire {
  public static final Settings NONE = new Settings(new TreeMap<>(), 0);

  private static final int MAX_KEY_BYTES = 256;

  /** Tokens and freezes pile up, and nodes compare them all several times a second. */
  private static final int MAX_BYTES_OF_KIND = 4 << 20;

  /** Its version bounds the {@link #groups} of a log, which 0.5.0 raised for lanes not in force. */
  private static final String LANES = "lanes";

  /** A sweep is due at twice this. */
  public static final int ENDED_KEPT = 2000;

  private record Entry(long version, Bytes value) {
    Entry orNewer(Entry other) {
      int order =
          version == other.version
              ? Arrays.compareUnsigned(value.array(), other.value.array())
              : Long.compare(version, other.version);
      return order >= 0 ? this : other;
    }
  }

  private final NavigableMap<String, Entry> entries;
  private final int groups;
  private final Map<String, Sweep> sweeps = new HashMap<>();
  private final List<Roll> rolls = new ArrayList<>();

  private Settings(NavigableMap<String, Entry> entries, int groups) {
    this.entries = entries;
    this.groups = groups;
    entries.forEach(
        (key, entry) -> {
          if (isSweep(key)) {
            sweeps.put(
                key, Decoder.parse(entry.value().array(), in -> Sweep.decode(entry.version(), in)));
          } else if (entry.version() == Roll.VERSION) {
            rolls.add(new Roll(entry.value()));
          }
        });
  }

  public static Settings of(String key, long version, Bytes value) {
    return new Settings(new TreeMap<>(Map.of(key, new Entry(version, value))), 0);
  }

  public static Settings decode(Decoder in) {
    var entries = new TreeMap<String, Entry>();
    for (long left = in.number(); left > 0; left--) {
      String key = in.text(MAX_KEY_BYTES);
      InvalidException.require(
          entries.isEmpty() || entries.lastKey().compareTo(key) < 0, "settings are out of order");
      entries.put(key, new Entry(in.number(), in.bytes(in.remaining())));
    }
    return new Settings(entries, in.number(Short.MAX_VALUE));
  }

  @Override
  public void encode(Encoder out) {
    out.number(entries.size());
    entries.entrySet().forEach(each -> write(out, each));
    out.number(groups);
  }

  private static void write(Encoder out, Map.Entry<String, Entry> each) {
    out.text(each.getKey()).number(each.getValue().version()).bytes(each.getValue().value());
  }

  /**
   * What the others lack of these, in one or more parts that each fit a command. Only the last has
   * the {@link #groups}, by which a new group knows that it has all.
   */
  public List<Settings> newsTo(Settings others) {
    var news = entries.entrySet().stream().filter(each -> !others.covers(each)).toList();
    List<Settings> parts = new ArrayList<>();
    for (var lot : Lots.of(news, Settings::write)) {
      var some = new TreeMap<String, Entry>();
      lot.forEach(each -> some.put(each.getKey(), each.getValue()));
      parts.add(new Settings(some, 0));
    }
    parts.add((parts.isEmpty() ? NONE : parts.removeLast()).withGroups(groups));
    return parts;
  }

  /** The news that adds a key of a kind that is swept, such as {@code token/x}. */
  public Settings opening(String key, Bytes value) {
    return of(key, entries.containsKey(key) ? versionOf(key) : sweepOf(key).opened(), value);
  }

  /** The news that ends such a key. It wins every merge with its opening. */
  public Settings ending(String key, Bytes value) {
    return of(key, sweepOf(key).ending(versionOf(key)), value);
  }

  /**
   * The news that forgets the oldest ended keys of a kind, if they have piled up. Only a node that
   * knows every open key may make it, since it forgets all others.
   */
  public Settings sweeping(String prefix, List<String> open, List<String> endedOldestFirst) {
    if (endedOldestFirst.size() < 2 * ENDED_KEPT) {
      return NONE;
    }
    Set<String> kept = new HashSet<>(endedOldestFirst.reversed().subList(0, ENDED_KEPT));
    kept.addAll(open);
    var next = new Sweep(versionOf(prefix) + 1, false, kept);
    return of(prefix, next.generation(), Bytes.wrap(next.toBytes()));
  }

  /**
   * The same for a kind whose keys any node may open alone. A {@link Roll} names each key that it
   * forgets, so no old copy brings one back, and none can be opened again.
   */
  public static Settings strikingOff(String prefix, List<String> endedOldestFirst) {
    int count = endedOldestFirst.size();
    return count < 2 * ENDED_KEPT
        ? NONE
        : Roll.of(prefix, endedOldestFirst.subList(0, count - ENDED_KEPT));
  }

  public boolean isStruckOff(String key) {
    if (rolls.isEmpty()) {
      return false;
    }
    long digest = Roll.digestOf(key);
    return rolls.stream().anyMatch(roll -> roll.has(digest));
  }

  private static boolean isSweep(String key) {
    return key.endsWith("/") && key.indexOf('/') == key.length() - 1;
  }

  private Sweep sweepOf(String key) {
    return sweeps.getOrDefault(key.substring(0, key.indexOf('/') + 1), Sweep.NONE);
  }

  private boolean forgets(Map.Entry<String, Entry> each) {
    String key = each.getKey();
    return isPlain(each)
        && (sweepOf(key).forgets(key, each.getValue().version()) || isStruckOff(key));
  }

  private static boolean isPlain(Map.Entry<String, Entry> each) {
    return !isSweep(each.getKey()) && each.getValue().version() != Roll.VERSION;
  }

  /** Whether the keys that start so take all the room that one kind should. */
  public boolean isFull(String prefix) {
    return under(prefix).toBytes().length >= MAX_BYTES_OF_KIND;
  }

  public Optional<Bytes> get(String key) {
    return Optional.ofNullable(entries.get(key)).map(Entry::value);
  }

  /** Zero for a key that was never set. */
  public long versionOf(String key) {
    Entry entry = entries.get(key);
    return entry == null ? 0 : entry.version();
  }

  /** The keys that start so, for other groups than these. */
  public Settings under(String prefix) {
    return new Settings(new TreeMap<>(entries.subMap(prefix, prefix + Character.MAX_VALUE)), 0);
  }

  public <T> List<T> values(Function<Decoder, T> reader) {
    return entries.entrySet().stream()
        .filter(Settings::isPlain)
        .map(each -> Decoder.parse(each.getValue().value().array(), reader))
        .toList();
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /**
   * How many groups a change must reach, or zero if none was added. An added group has an older one
   * raise this, and takes its answer. So each change is either in that answer or learns of the
   * group.
   */
  public int groups() {
    return groups;
  }

  public Settings withGroups(int count) {
    return count > groups ? new Settings(entries, count) : this;
  }

  /** False for an added lane that has yet to inherit. */
  public boolean reaches(int lane, Genesis genesis) {
    return lane < Math.max(lanes(), genesis.lanes());
  }

  /** The {@link #groups} of a log, less any lanes that were counted and never came into force. */
  public int lanes() {
    return boundsLanes() ? (int) Math.min(groups, versionOf(LANES)) : groups;
  }

  public boolean boundsLanes() {
    return entries.containsKey(LANES);
  }

  /** These, with a bound on {@link #lanes}. Of two bounds the higher counts. */
  public Settings boundingLanes(int count) {
    return with(of(LANES, count, Bytes.wrap(new byte[0])));
  }

  /** These, with whatever is newer in the others. It is this very object if nothing is. */
  public Settings with(Settings news) {
    if (covers(news)) {
      return this;
    }
    var all = new TreeMap<>(entries);
    news.entries.forEach((key, entry) -> all.merge(key, entry, Entry::orNewer));
    var merged = new Settings(all, Math.max(groups, news.groups));
    all.entrySet().removeIf(merged::forgets);
    return merged;
  }

  /** Whether the others have nothing newer. */
  @SuppressWarnings("ReferenceEquality") // A merge with no news gives the same object.
  public boolean covers(Settings others) {
    if (others == this) {
      return true;
    }
    for (var theirs : others.entries.entrySet()) {
      if (!covers(theirs)) {
        return false;
      }
    }
    return groups >= others.groups;
  }

  private boolean covers(Map.Entry<String, Entry> theirs) {
    Entry own = entries.get(theirs.getKey());
    return own == null ? forgets(theirs) : own.orNewer(theirs.getValue()).equals(own);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Settings that && groups == that.groups && entries.equals(that.entries);
  }

  @Override
  public int hashCode() {
    return Objects.hash(entries, groups);
  }
}
