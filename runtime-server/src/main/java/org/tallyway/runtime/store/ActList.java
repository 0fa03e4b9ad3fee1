package org.tallyway.runtime.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One group's acts, for ever and in the order of its log. An act's place is its time, or just after
 * the last. So a group that was restored does not give a place again that a reader has passed. One
 * thread uses it.
 */
public final class ActList {
  private static final int PAGE_BYTES = 64 << 10;

  /** A later time would leave the next acts no places. */
  private static final long LATEST_TIME = Decoder.MAX_NUMBER / 2;

  /** An act, and the cursor that follows it. */
  public record Placed(long place, Act act) implements Wire {
    public static List<Placed> decodeAll(Decoder in) {
      return in.list(in.remaining(), from -> new Placed(from.number(), Act.decode(from)));
    }

    public Placed with(UnaryOperator<Act> change) {
      return new Placed(place, change.apply(act));
    }

    @Override
    public void encode(Encoder out) {
      out.number(place).put(act);
    }
  }

  private final KeyValue store;
  private final byte[] prefix;
  private final NavigableMap<Long, byte[]> unwritten = new TreeMap<>();
  private long lastPlace = -1;

  /** No other key in the store starts with {@code prefix}. */
  public ActList(KeyValue store, byte... prefix) {
    this.store = store;
    this.prefix = prefix.clone();
  }

  public void add(Act act) {
    copy(new Placed(Math.max(lastPlace() + 1, Math.min(act.atMs(), LATEST_TIME)), act));
  }

  /** Keeps another list's act in its place, unless this list has passed that. */
  public void copy(Placed placed) {
    if (placed.place() > lastPlace()) {
      lastPlace = placed.place();
      unwritten.put(lastPlace, placed.act().toBytes());
    }
  }

  /**
   * Puts an act back in its place, or last if another has that. Gives where it is now, unless it
   * was there already.
   */
  public Optional<Placed> restore(Placed placed) {
    byte[] there =
        unwritten.containsKey(placed.place())
            ? unwritten.get(placed.place())
            : store.get(key(placed.place()));
    if (there == null) {
      lastPlace = Math.max(lastPlace(), placed.place());
      unwritten.put(placed.place(), placed.act().toBytes());
      return Optional.of(placed);
    } else if (Arrays.equals(there, placed.act().toBytes())) {
      return Optional.empty();
    }
    add(placed.act());
    return Optional.of(new Placed(lastPlace, placed.act()));
  }

  /** Zero if it has none. */
  public long lastPlace() {
    if (lastPlace < 0) {
      lastPlace = 0;
      store.scanBackward(
          key(0),
          key(Long.MAX_VALUE),
          (key, _) -> {
            lastPlace = placeIn(key);
            return false;
          });
    }
    return lastPlace;
  }

  /** The place through which a page leaves out no act of its list. */
  public static long reachOf(List<Placed> page) {
    return page.stream().mapToInt(each -> each.act().toBytes().length).sum() < PAGE_BYTES
        ? Long.MAX_VALUE
        : page.getLast().place();
  }

  /** The next page. */
  public List<Placed> after(long place) {
    var stored = new TreeMap<Long, byte[]>();
    var bytes = new AtomicInteger();
    store.scan(
        key(place + 1),
        key(Long.MAX_VALUE),
        (key, act) -> {
          stored.put(placeIn(key), act);
          return bytes.addAndGet(act.length) < PAGE_BYTES;
        });
    // An act that was put back may lie among the stored ones.
    stored.putAll(firstPageOf(unwritten.tailMap(place, false)));
    return firstPageOf(stored).entrySet().stream()
        .map(each -> new Placed(each.getKey(), Decoder.parse(each.getValue(), Act::decode)))
        .toList();
  }

  private static NavigableMap<Long, byte[]> firstPageOf(NavigableMap<Long, byte[]> acts) {
    int bytes = 0;
    for (var act : acts.entrySet()) {
      bytes += act.getValue().length;
      if (bytes >= PAGE_BYTES) {
        return acts.headMap(act.getKey(), true);
      }
    }
    return acts;
  }

  public void writeTo(Batch batch) {
    unwritten.forEach((place, act) -> batch.put(key(place), act));
    unwritten.clear();
  }

  private byte[] key(long place) {
    return new Encoder(prefix.length + Long.BYTES).raw(prefix).i64(place).toArray();
  }

  private static long placeIn(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }
}
