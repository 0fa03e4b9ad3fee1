package org.tallyway.log.ids;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tallyway.log.ids.prints.Fingerprints;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Bisection;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.ObjectId;

/**
 * Builds a lane's index of ids with no group, on many cores, and can make any of its volumes again.
 * Each fingerprint is written straight into the first tier that holds them all.
 */
public final class OfflineIds implements AutoCloseable {
  /** The ids of one signed batch. */
  public record Run(long firstSlot, List<IdKey> ids) {}

  private static final IdSizes SIZES = IdSizes.USUAL;
  private static final int PER_VOLUME = SIZES.volumeIds();

  /**
   * Without its first 16 bits, a fingerprint fits one word with its block, up to 34 billion ids.
   */
  private static final int LOW_BITS = Fingerprints.BITS - 16;

  private static final int BLOCK_BITS = Long.SIZE - 1 - LOW_BITS;

  /** Each takes 190 MB of heap for a billion ids. */
  private static final int FILES_AT_ONCE = 4;

  private final int lane;
  private final KeyValue index;
  private final Hash secret;
  private final long count;
  private final int fullVolumes;
  private final Fingerprints prints;
  private final MemorySegment byVolume;

  /**
   * @param scratch 8 bytes for each id
   */
  public OfflineIds(
      int lane, KeyValue index, Directory files, Hash secret, long count, MemorySegment scratch) {
    this.lane = lane;
    this.index = index;
    this.secret = secret;
    this.count = count;
    fullVolumes = (int) (count / PER_VOLUME);
    prints = new Fingerprints(files, index, SIZES.tiers(), () -> true);
    byVolume = scratch;
  }

  /** The bytes of a volume that these runs fill. */
  public static byte[] volume(Hash secret, int number, List<Run> runs) {
    var out = new Encoder();
    Volumes.encode(number, listOf(runs), SIZES, new IdSecret(secret), out::raw);
    return out.toArray();
  }

  /**
   * Adds one volume's ids. Any thread, in any order.
   *
   * @param store takes the name and bytes of a full volume
   */
  public void add(int volume, List<Run> runs, BiFunction<String, byte[], ObjectId> store) {
    IdList ids = listOf(runs);
    var write = new Batch();
    if (ids.isFull()) {
      var key = new IdSecret(secret);
      var out = new Encoder();
      List<Integer> ends = new ArrayList<>();
      Volumes.encode(volume, ids, SIZES, key, block -> ends.add(out.raw(block).size()));
      ObjectId object = store.apply(Volumes.nameOf(lane, volume), out.toArray());
      Volumes.list(volume, new Volumes.Listing(object, ids.firstSlot(), ends), write);
      long[] sorted = ClosedIds.sortedPrints(ids, SIZES, key, _ -> true);
      MemorySegment.copy(
          sorted, 0, byVolume, JAVA_LONG, (long) volume * PER_VOLUME * Long.BYTES, PER_VOLUME);
    }
    if (volume >= fullVolumes - 1) {
      NewestIds.put(write, (long) volume * PER_VOLUME, count, ids.encode(0, ids.size()));
    }
    index.write(write);
  }

  /** Call it once every volume is added. */
  public void finish() {
    int tier = 0;
    while (count >> SIZES.tiers().get(tier).bits() > SIZES.tiers().get(tier).capacity() / 2) {
      tier++;
    }
    int chosen = tier;
    int files = fullVolumes == 0 ? 0 : 1 << SIZES.tiers().get(tier).bits();
    for (int file = 0; file < files; file += FILES_AT_ONCE) {
      IntStream.range(file, Math.min(files, file + FILES_AT_ONCE))
          .parallel()
          .forEach(each -> fill(chosen, each));
    }
    index.write(new Progress(secret, 0, fullVolumes, 0, false).toWrite());
  }

  /** See {@link StoredIds#export}. */
  public void export(Path indexTarget, Path printsTarget) {
    prints.export(printsTarget, () -> index.checkpoint(indexTarget));
  }

  @Override
  public void close() {
    prints.close();
  }

  private void fill(int tier, int file) {
    long parts = 1L << (Fingerprints.BITS - LOW_BITS - SIZES.tiers().get(tier).bits());
    long[] from = startsOf(file * parts);
    long[] to = startsOf((file + 1) * parts);
    long[] entries = new long[Math.toIntExact(Arrays.stream(to).sum() - Arrays.stream(from).sum())];
    int[] blocks = new int[entries.length];
    int end = 0;
    for (long part = file * parts; part < (file + 1) * parts; part++) {
      int start = end;
      for (int volume = 0; volume < fullVolumes; volume++) {
        for (; from[volume] < to[volume] && partAt(from[volume]) == part; from[volume]++) {
          long word = byVolume.getAtIndex(JAVA_LONG, from[volume]);
          long block = (long) volume * SIZES.blocks() + lowest(word, ClosedIds.BLOCK_BITS);
          entries[end++] = lowest(word >>> ClosedIds.BLOCK_BITS, LOW_BITS) << BLOCK_BITS | block;
        }
      }
      Arrays.sort(entries, start, end);
      for (int i = start; i < end; i++) {
        blocks[i] = (int) lowest(entries[i], BLOCK_BITS);
        entries[i] = part << LOW_BITS | entries[i] >>> BLOCK_BITS;
      }
    }
    prints.fill(tier, entries, blocks);
  }

  /** Where each volume's fingerprints reach a part. */
  private long[] startsOf(long part) {
    return LongStream.range(0, fullVolumes)
        .map(volume -> volume * PER_VOLUME)
        .map(first -> first + Bisection.first(PER_VOLUME, i -> partAt(first + i) >= part))
        .toArray();
  }

  private long partAt(long place) {
    return byVolume.getAtIndex(JAVA_LONG, place) >>> (ClosedIds.BLOCK_BITS + LOW_BITS);
  }

  private static long lowest(long word, int bits) {
    return word & ((1L << bits) - 1);
  }

  private static IdList listOf(List<Run> runs) {
    var list = new IdList(PER_VOLUME);
    for (Run run : runs) {
      for (int i = 0; i < run.ids().size(); i++) {
        list.add(
            run.ids().get(i).high(), run.ids().get(i).low(), run.firstSlot(), run.ids().size(), i);
      }
    }
    return list;
  }
}
