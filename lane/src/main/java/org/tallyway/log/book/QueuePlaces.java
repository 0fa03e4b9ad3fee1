package org.tallyway.log.book;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.KeyValue;

/** About how many of a group stood before any slot at one moment, in a bounded space. */
public final class QueuePlaces {
  /** A stretch holds one page's share, or else this part of all that stand before it. */
  private static final int PRECISION = 1000;

  private record Stretch(long before, long count) {}

  private final NavigableMap<Long, Stretch> byFirstSlot = new TreeMap<>();
  private long size;

  QueuePlaces(KeyValue store, Group group) {
    store.scan(
        Groups.key(group, 0),
        Groups.key(group, Long.MAX_VALUE),
        (_, value) -> {
          add(Decoder.parse(value, Share::decode));
          return true;
        });
  }

  /** It is never too few. */
  public long before(long slot) {
    Map.Entry<Long, Stretch> around = byFirstSlot.floorEntry(slot);
    return around == null
        ? 0
        : around.getValue().before() + Math.min(around.getValue().count(), slot - around.getKey());
  }

  private void add(Share share) {
    Map.Entry<Long, Stretch> last = byFirstSlot.lastEntry();
    if (last == null || last.getValue().count() * PRECISION >= size) {
      byFirstSlot.put(share.firstSlot(), new Stretch(size, share.count()));
    } else {
      Stretch open = last.getValue();
      byFirstSlot.put(last.getKey(), new Stretch(open.before(), open.count() + share.count()));
    }
    size += share.count();
  }
}
