package org.tallyway.log.ids;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/**
 * The volumes that are held in memory: the one being filled, the one before, and any that are not
 * closed yet. The index keeps them too, in long records, until they are closed and the lane can no
 * longer go back into them. One thread adds, and any may read.
 */
final class NewestIds {
  private static final int PREFIX = 'T';
  private static final byte[] COUNT_KEY = {'N'};

  /** Consecutive volumes, from the one with this number. */
  record Held(int first, List<IdList> lists) {
    @Nullable IdState get(IdKey id) {
      for (int i = 0; i < lists.size(); i++) {
        IdState state = lists.get(i).get(id);
        if (state != null) {
          return state;
        }
      }
      return null;
    }

    Optional<IdList> ifFull(int volume) {
      return Optional.of(lists.get(volume - first)).filter(_ -> volume - first < lists.size() - 1);
    }
  }

  private final KeyValue index;
  private final IdSizes sizes;
  private volatile Held held;
  private IdList filling;
  private long count;
  private long written;
  private int firstStored;
  private Batch nextWrite = new Batch();

  /** Drops whatever the index has beyond so many ids. Its first write begins with {@code undo}. */
  NewestIds(KeyValue index, IdSizes sizes, int closedVolumes, long wanted, Batch undo) {

    this.index = index;
    this.sizes = sizes;
    int first = Math.min(closedVolumes, firstNeededAt(wanted));
    filling = new IdList(sizes.volumeIds());
    held = new Held(first, List.of(filling));
    count = (long) first * sizes.volumeIds();
    written = wanted;
    index.scan(
        key(count),
        key(wanted),
        (key, value) -> {
          boolean follows = Arrays.equals(key, key(count));
          if (follows) {
            IdList.decode(value, this::add);
          }
          return follows;
        });
    if (count != wanted) {
      throw new DamagedException("The id index lacks some of the newest ids.");
    }
    nextWrite = undo;
    if (countIn(index) > wanted) {
      undo.deleteRange(key(wanted), new byte[] {PREFIX + 1});
    }
  }

  /** How many ids have been written to an index. */
  static long countIn(KeyValue index) {
    byte[] stored = index.get(COUNT_KEY);
    return stored == null ? 0 : new Decoder(stored).i64();
  }

  /** Adds to a write the ids that follow so many others, and how many there are in all. */
  static Batch put(Batch write, long first, long count, byte[] ids) {
    return write.put(key(first), ids).put(COUNT_KEY, new Encoder().i64(count).toArray());
  }

  Held held() {
    return held;
  }

  /** How many ids the lane has placed or barred since it began to keep volumes. */
  long count() {
    return count;
  }

  /** See {@link IdList.Visitor}. */
  void add(long high, long low, long batchStart, int batchSize, int position) {
    filling.add(high, low, batchStart, batchSize, position);
    if ((++count & (sizes.blockIds() - 1)) == 0) {
      writeOut();
      if (filling.isFull()) {
        beginVolume();
      }
    }
  }

  /** Gives the index every id that was added. It still has to flush them. */
  void writeOut() {
    if (written < count || (written == count && !nextWrite.changes().isEmpty())) {
      byte[] ids = filling.encode(filling.size() - (int) (count - written), filling.size());
      index.write(put(nextWrite, written, count, ids));
      nextWrite = new Batch();
      written = count;
    }
  }

  /** Frees the memory of closed volumes, but for the newest that is full. Any thread. */
  synchronized void forget(int closedVolumes) {
    Held now = held;
    int dropped = Math.min(closedVolumes - now.first(), now.lists().size() - 2);
    if (dropped > 0) {
      held =
          new Held(
              now.first() + dropped, List.copyOf(now.lists().subList(dropped, now.lists().size())));
    }
  }

  /** Deletes the records that no start will read. For one thread at a time. */
  void trim(int closedVolumes, long durableCount) {
    int first = Math.min(closedVolumes, firstNeededAt(durableCount));
    if (first > firstStored) {
      long volumeIds = sizes.volumeIds();
      index.write(new Batch().deleteRange(key(firstStored * volumeIds), key(first * volumeIds)));
      firstStored = first;
    }
  }

  private int firstNeededAt(long ids) {
    return (int) Math.max(0, ids / sizes.volumeIds() - 1);
  }

  private synchronized void beginVolume() {
    filling = new IdList(sizes.volumeIds());
    Held now = held;
    held = new Held(now.first(), Stream.concat(now.lists().stream(), Stream.of(filling)).toList());
  }

  private static byte[] key(long number) {
    return new Encoder().u8(PREFIX).i64(number).toArray();
  }
}
