package org.tallyway.runtime.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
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

  private Settings(NavigableMap<String, Entry> entries, int groups) {
    this.entries = entries;
    this.groups = groups;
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

  /** Whether no further key may start so. Those that there are can still be changed. */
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
    return entries.values().stream()
        .map(entry -> Decoder.parse(entry.value().array(), reader))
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
    return lane < Math.max(groups, genesis.lanes());
  }

  /** These, with whatever is newer in the others. It is this very object if nothing is. */
  public Settings with(Settings news) {
    if (covers(news)) {
      return this;
    }
    var all = new TreeMap<>(entries);
    news.entries.forEach((key, entry) -> all.merge(key, entry, Entry::orNewer));
    return new Settings(all, Math.max(groups, news.groups));
  }

  /** Whether the others have nothing newer. */
  public boolean covers(Settings others) {
    for (var theirs : others.entries.entrySet()) {
      if (!covers(theirs)) {
        return false;
      }
    }
    return groups >= others.groups;
  }

  private boolean covers(Map.Entry<String, Entry> theirs) {
    Entry own = entries.get(theirs.getKey());
    return own != null && own.orNewer(theirs.getValue()).equals(own);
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
