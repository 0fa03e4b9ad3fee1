package org.tallyway.log.ids;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.store.Prefetch;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * A fixed number of ids in memory, in the order in which the lane took them. One thread adds, and
 * any may read.
 */
final class IdList {
  /** Sees stored ids in order. */
  interface Visitor {
    /** {@code batchSize} is 0 for a barred id. */
    void visit(long high, long low, long batchStart, int batchSize, int position);
  }

  /** Picks ids by their two halves. */
  interface Choice {
    boolean has(long high, long low);
  }

  /** The id's two halves, and its batch's first slot. */
  private static final int WORDS = 3;

  private final long[] words;

  /** The size of each id's batch in the upper half, and its position there in the lower. */
  private final int[] places;

  /** One more than an id's number, under a few bits of the id. So a miss reads nothing else. */
  private final int[] cells;

  private final int numberMask;
  private final AtomicInteger size = new AtomicInteger();

  /** {@code capacity} is a power of two. */
  IdList(int capacity) {
    words = new long[capacity * WORDS];
    places = new int[capacity];
    cells = new int[2 * capacity];
    numberMask = 2 * capacity - 1;
  }

  static IdState stateOf(long batchStart, int batchSize, int position) {
    return batchSize == 0
        ? IdState.Unplaced.BARRED
        : new Placement(batchStart, batchSize, position);
  }

  /** Goes through what {@link #encode} made. */
  static void decode(byte[] bytes, Visitor visitor) {
    decode(bytes, (_, _) -> true, visitor);
  }

  /** The same for some of the ids. It reads the places only as far as the last of those. */
  static void decode(byte[] bytes, Choice wanted, Visitor visitor) {
    ByteBuffer ids = ByteBuffer.wrap(bytes);
    int count = ids.getInt();
    int placesAt = Integer.BYTES + count * IdKey.BYTES;
    var places = new Decoder(bytes, placesAt, bytes.length - placesAt);
    long batchStart = 0;
    int batchSize = 0;
    int position = 0;
    for (int number = 0, first = 0, end = 0; number < count; number++) {
      long high = ids.getLong(Integer.BYTES + number * IdKey.BYTES);
      long low = ids.getLong(Integer.BYTES + number * IdKey.BYTES + Long.BYTES);
      if (wanted.has(high, low)) {
        while (end <= number) {
          batchStart ^= places.number();
          batchSize = places.number(BatchHeader.MAX_COUNT);
          position = places.number(BatchHeader.MAX_COUNT);
          first = end;
          end += places.number(count);
        }
        visitor.visit(
            high, low, batchStart, batchSize, batchSize == 0 ? 0 : position + number - first);
      }
    }
  }

  /** The ids with these numbers, and then one place for each run of them in one batch. */
  byte[] encode(int from, int to) {
    var out = new Encoder((to - from + 1) * (IdKey.BYTES + 1)).i32(to - from);
    for (int number = from; number < to; number++) {
      out.i64(words[number * WORDS]).i64(words[number * WORDS + 1]);
    }
    long batchStart = 0;
    for (int first = from, end; first < to; first = end) {
      int step = Integer.signum(places[first]);
      end = first + 1;
      while (end < to && startOf(end) == startOf(first) && places[end] == places[end - 1] + step) {
        end++;
      }
      out.number(batchStart ^ startOf(first)).number(places[first] >>> Short.SIZE);
      out.number((short) places[first]).number(end - first);
      batchStart = startOf(first);
    }
    return out.toArray();
  }

  int size() {
    return size.get();
  }

  boolean isFull() {
    return size() == places.length;
  }

  IdKey id(int number) {
    return new IdKey(words[number * WORDS], words[number * WORDS + 1]);
  }

  /** Nothing in an earlier volume happened after this slot was given. */
  long firstSlot() {
    for (int number = 0, known = size(); number < known; number++) {
      if (places[number] != 0) {
        return startOf(number) + (short) places[number];
      }
    }
    return Long.MAX_VALUE;
  }

  /** See {@link Visitor}. */
  void add(long high, long low, long batchStart, int batchSize, int position) {
    int number = size.getPlain();
    words[number * WORDS] = high;
    words[number * WORDS + 1] = low;
    words[number * WORDS + 2] = batchStart;
    places[number] = (batchSize << Short.SIZE) | position;
    int cell = homeOf(high);
    // One mark can come thousands of times, and a cell for each would make every search long.
    while (cells[cell] != 0 && !(batchSize == 0 && leadsTo(cells[cell], high, low))) {
      cell = (cell + 1) & numberMask;
    }
    if (cells[cell] == 0) {
      cells[cell] = tagOf(low) | (number + 1);
    }
    size.setRelease(number + 1);
  }

  /** Makes work on these ids quicker, by fetching their memory all at once. */
  void expect(List<IdKey> ids) {
    int sum = 0;
    for (int i = 0; i < ids.size(); i++) {
      sum += cells[homeOf(ids.get(i).high())];
    }
    Prefetch.keep(sum);
  }

  /** Only for a list that no other thread reads. */
  void clear() {
    Arrays.fill(cells, 0);
    size.set(0);
  }

  @Nullable IdState get(IdKey id) {
    int known = size();
    for (int cell = homeOf(id.high()), held;
        (held = cells[cell]) != 0;
        cell = (cell + 1) & numberMask) {
      int number = (held & numberMask) - 1;
      if ((held & ~numberMask) == tagOf(id.low()) && number < known && id(number).equals(id)) {
        return stateOf(startOf(number), places[number] >>> Short.SIZE, (short) places[number]);
      }
    }
    return null;
  }

  private boolean leadsTo(int held, long high, long low) {
    int at = ((held & numberMask) - 1) * WORDS;
    return (held & ~numberMask) == tagOf(low) && words[at] == high && words[at + 1] == low;
  }

  private long startOf(int number) {
    return words[number * WORDS + 2];
  }

  /** Ids of an earlier release come in the order of their first bits, so those would crowd. */
  private int homeOf(long high) {
    return (int) high & numberMask;
  }

  private int tagOf(long low) {
    return (int) low & ~numberMask;
  }
}
