package org.tallyway.records;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/** One lane's decisions by slot, 64 slots to a record. Any thread may read. */
final class DecisionTable {
  private static final int SLOTS = 64;

  /** About 40 MB, and 5 s at 55,000 a second, by when most outcomes have come. */
  private static final int CACHED_BLOCKS = 4096;

  /** The bytes of each slot's decision, which are decoded only when it is wanted. */
  private record Block(long number, byte[] bytes, int[] starts) {
    static Block of(long number, byte[] bytes) {
      int[] starts = new int[SLOTS];
      for (var in = new Decoder(bytes); in.remaining() > 0; ) {
        int offset = in.u8();
        int length = in.number(bytes.length);
        starts[offset] = in.position();
        in.skip(length);
      }
      return new Block(number, bytes, starts);
    }

    Optional<LoggedDecision> get(long slot) {
      int start = starts[(int) (slot % SLOTS)];
      return start == 0
          ? Optional.empty()
          : Optional.of(LoggedDecision.decode(new Decoder(bytes, start, bytes.length - start)));
    }
  }

  private final KeyValue store;
  private final int lane;
  private final AtomicReferenceArray<@Nullable Block> cache =
      new AtomicReferenceArray<>(CACHED_BLOCKS);

  DecisionTable(KeyValue store, int lane) {
    this.store = store;
    this.lane = lane;
  }

  /** Their slots must rise, and follow all that it has. */
  void add(Batch batch, List<LoggedDecision> decisions) {
    Map<Long, Encoder> blocks = new LinkedHashMap<>();
    for (LoggedDecision logged : decisions) {
      append(
          blocks.computeIfAbsent(
              logged.slot() / SLOTS,
              number -> blocks.isEmpty() ? new Encoder().raw(stored(number)) : new Encoder()),
          logged);
    }
    blocks.forEach(
        (number, block) -> batch.put(Table.DECISIONS.key(lane, number), block.toArray()));
  }

  Optional<LoggedDecision> get(long slot) {
    long number = slot / SLOTS;
    // Every window's first block would otherwise take the same place.
    int place = (int) ((number + 997 * Windows.windowOf(slot)) % CACHED_BLOCKS);
    Block cached = cache.get(place);
    Optional<LoggedDecision> found =
        cached != null && cached.number() == number ? cached.get(slot) : Optional.empty();
    // A cached block may have grown since.
    return found.or(
        () -> {
          Block read = Block.of(number, stored(number));
          cache.set(place, read);
          return read.get(slot);
        });
  }

  void dropBelow(Batch batch, long slot) {
    long number = slot / SLOTS;
    var rest = new Encoder();
    LongStream.range(slot, (number + 1) * SLOTS)
        .forEach(kept -> get(kept).ifPresent(logged -> append(rest, logged)));
    batch.deleteRange(Table.DECISIONS.key(lane, 0), Table.DECISIONS.key(lane, number));
    batch.put(Table.DECISIONS.key(lane, number), rest.toArray());
  }

  private static void append(Encoder block, LoggedDecision logged) {
    var one = new Encoder().put(logged);
    block.u8((int) (logged.slot() % SLOTS)).number(one.size()).raw(one);
  }

  private byte[] stored(long number) {
    return Objects.requireNonNullElse(store.get(Table.DECISIONS.key(lane, number)), new byte[0]);
  }
}
