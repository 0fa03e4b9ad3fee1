package org.tallyway.log.book;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.ObjectId;

/**
 * What the index keeps of one block of {@link PackedHandlings}: where it lies, its slots, and their
 * banks, which lists of payouts need without waiting for a store.
 *
 * @param runs the slots, in order
 * @param codes for each slot, the number of its bank, in as few bits as the banks need
 */
record BlockStub(
    ObjectId object, long offset, int length, List<Slots> runs, List<String> banks, BitSet codes)
    implements Wire {
  /** So many consecutive slots. */
  record Slots(long first, int count) {
    boolean holds(long slot) {
      return slot >= first && slot < first + count;
    }
  }

  /** Makes the stub of some spans, once their object has its name. */
  static Function<ObjectId, BlockStub> of(
      List<StoredHandlings.Span> spans, long offset, int length) {
    List<Slots> runs = new ArrayList<>();
    Map<String, Integer> banks = new LinkedHashMap<>();
    IntStream.Builder numbers = IntStream.builder();
    for (StoredHandlings.Span span : spans) {
      long first = span.first().slot();
      if (!runs.isEmpty() && runs.getLast().first() + runs.getLast().count() == first) {
        first = runs.removeLast().first();
      }
      runs.add(new Slots(first, (int) (span.lastSlot() + 1 - first)));
      span.handlings()
          .forEach(each -> numbers.add(banks.computeIfAbsent(each.bank(), _ -> banks.size())));
    }
    int bits = bitsFor(banks.size());
    int[] all = numbers.build().toArray();
    long[] codes = new long[all.length * bits / Long.SIZE + 2];
    for (int i = 0, at = 0; i < all.length; i++, at += bits) {
      codes[at / Long.SIZE] |= (long) all[i] << at;
      codes[at / Long.SIZE + 1] |= (long) all[i] >>> 1 >>> (Long.SIZE - 1 - at % Long.SIZE);
    }
    return object ->
        new BlockStub(
            object, offset, length, runs, List.copyOf(banks.keySet()), BitSet.valueOf(codes));
  }

  static Optional<BlockStub> around(KeyValue store, long slot) {
    return from(store, slot).filter(stub -> stub.runs.stream().anyMatch(run -> run.holds(slot)));
  }

  /** The first that ends at this slot or after it. */
  static Optional<BlockStub> from(KeyValue store, long slot) {
    var found = new ArrayList<BlockStub>(1);
    Keys.PACKED_HANDLINGS.scan(
        store, slot, (_, value) -> !found.add(Decoder.parse(value, BlockStub::decode)));
    return found.stream().findFirst();
  }

  long lastSlot() {
    return runs.getLast().first() + runs.getLast().count() - 1;
  }

  String bankOf(long slot) {
    int position = 0;
    for (Slots run : runs) {
      if (run.holds(slot)) {
        position += (int) (slot - run.first());
        break;
      }
      position += run.count();
    }
    int bits = bitsFor(banks.size());
    return banks.get(
        (int) Arrays.stream(codes.get(position * bits, (position + 1) * bits).toLongArray()).sum());
  }

  private static int bitsFor(int banks) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(banks - 1);
  }

  private static BlockStub decode(Decoder in) {
    return new BlockStub(
        ObjectId.decode(in),
        in.number(),
        in.number(Integer.MAX_VALUE),
        in.list(in.remaining(), from -> new Slots(from.number(), from.number(Integer.MAX_VALUE))),
        in.list(in.remaining(), from -> from.text(Genesis.MAX_NAME_BYTES)),
        BitSet.valueOf(in.bytes(in.remaining()).array()));
  }

  @Override
  public void encode(Encoder out) {
    out.put(object).number(offset).number(length);
    out.list(runs, (to, run) -> to.number(run.first()).number(run.count()));
    out.list(banks, Encoder::text).bytes(codes.toByteArray());
  }
}
