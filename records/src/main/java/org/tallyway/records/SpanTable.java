package org.tallyway.records;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.tallyway.client.records.OpenList;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.records.Linked.Step;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The spans of time for which items were open, as an interval tree. A span lies under the smallest
 * aligned power of two that holds it. So a moment has one range of keys at each level, and the
 * items that were settled long before it, or opened after it, are never read.
 */
record SpanTable(KeyValue store) {
  private static final int TIME_BITS = 48;
  private static final long STILL_OPEN = (1L << TIME_BITS) - 1;

  /**
   * @param place the start of the span, and the item's lane and slot
   */
  record Found(RowKey place, IdKey item) {}

  private interface SpanVisitor {
    void visit(byte[] key, long lastMs);
  }

  void replace(Batch batch, Linked item, List<Step> old) {
    eachSpan(item, old, (key, _) -> batch.delete(key));
    eachSpan(
        item,
        item.steps,
        (key, lastMs) -> batch.put(key, new Encoder().number(lastMs).put(item.key).toArray()));
  }

  /** Those that were open at a moment, from a place on, the longest open first. */
  List<Found> openAt(OpenList list, long atMs, RowKey from, int limit) {
    List<Found> all = new ArrayList<>();
    for (int level = 0; level <= TIME_BITS; level++) {
      byte[] first = key(list, level, atMs, from);
      byte[] end = key(list, level, atMs, RowKey.firstAt(atMs + 1));
      int most = all.size() + limit;
      if (Arrays.compareUnsigned(first, end) < 0) {
        store.scan(
            first,
            end,
            (key, value) -> {
              var in = new Decoder(value);
              if (in.number() >= atMs) {
                var tail = ByteBuffer.wrap(key).position(key.length - 2 * Long.BYTES - 1);
                all.add(
                    new Found(
                        new RowKey(tail.getLong(), tail.get(), false, tail.getLong()),
                        IdKey.decode(in)));
              }
              return all.size() < most;
            });
      }
    }
    all.sort((one, other) -> one.place().compareTo(other.place()));
    return all.subList(0, Math.min(limit, all.size()));
  }

  private static void eachSpan(Linked item, List<Step> steps, SpanVisitor visitor) {
    for (int from = 0, to = 1; from < steps.size(); to++) {
      Step first = steps.get(from);
      if (to == steps.size()
          || steps.get(to).isOpen() != first.isOpen()
          || steps.get(to).list() != first.list()) {
        long lastMs = to == steps.size() ? STILL_OPEN : steps.get(to).atMs() - 1;
        if (first.isOpen()) {
          int level = Long.SIZE - Long.numberOfLeadingZeros(first.atMs() ^ lastMs);
          Brief decision = item.decision();
          var place = new RowKey(first.atMs(), decision.lane(), false, decision.slot());
          visitor.visit(key(first.list(), level, first.atMs(), place), lastMs);
        }
        from = to;
      }
    }
  }

  private static byte[] key(OpenList list, int level, long withinMs, RowKey place) {
    return Table.SPANS
        .key(Table.JOINED)
        .choice(list)
        .u8(level)
        .i64(withinMs >> level)
        .i64(place.atMs())
        .u8(place.lane())
        .i64(place.number())
        .toArray();
  }
}
