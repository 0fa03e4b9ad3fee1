package org.tallyway.log.ids;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.store.DamagedException;

/**
 * Tells most new ids from stored ones without asking the store, whose own filters cost 5 µs an id.
 *
 * <p>Its filter is never saved. Look-ups pay for filling it from the store, a slice each, so a
 * follower has none. It counts only once it holds every stored id. Any thread may use it.
 */
final class IdScreen {
  private static final int LEAST_WORDS = 1 << 10;
  private static final int GROWTH = 4;

  /** With this many times the ids that it was made for, the largest filter spares too little. */
  private static final int USELESS_LOAD = 4;

  /** Reading them takes about as long as one look-up. */
  private static final int READ_FOR_LOOK_UP = 16;

  /** Look-ups pay for a slice once there are this many, since each slice costs a seek. */
  private static final int LEAST_TO_HELP = 32;

  /** The stored ids, in the order of their bytes. */
  interface Source {
    /** Up to {@code limit}, from this one on. */
    List<IdKey> from(IdKey first, int limit);
  }

  private record Filters(@Nullable IdFilter whole, @Nullable IdFilter filling) {}

  private final Source source;
  private final int mostWords;
  private final Lock helping = new ReentrantLock();
  private final AtomicInteger unpaid = new AtomicInteger();
  private volatile Filters filters = new Filters(null, null);
  private IdKey readFrom = IdKey.FIRST;
  private boolean givenUp;

  IdScreen(Source source, long mostBytes) {
    this.source = source;
    mostWords = Integer.highestOneBit(Math.clamp(mostBytes / Long.BYTES, LEAST_WORDS, 1 << 30));
  }

  /** False only if no id like it has been {@link #stored}, or was in the store at the start. */
  boolean mayBeStored(IdKey id) {
    IdFilter whole = filters.whole();
    return whole == null || whole.mayHold(id);
  }

  /** Call it after the store has them. A filter that is begun later then reads them from there. */
  void stored(List<IdKey> ids) {
    Filters now = filters;
    if (now.whole() != null) {
      ids.forEach(now.whole()::add);
    }
    if (now.filling() != null) {
      ids.forEach(now.filling()::add);
    }
  }

  /** Does the share of the filling that falls to this many look-ups. It may read the disk. */
  void help(int lookUps) {
    if (unpaid.addAndGet(lookUps) >= LEAST_TO_HELP && helping.tryLock()) {
      try {
        unpaid.set(0);
        if (!givenUp) {
          resize();
          fill(Math.max(lookUps, LEAST_TO_HELP) * READ_FOR_LOOK_UP);
        }
      } catch (DamagedException damage) {
        giveUp();
        throw damage;
      } finally {
        helping.unlock();
      }
    }
  }

  private void resize() {
    IdFilter newest = filters.filling() == null ? filters.whole() : filters.filling();
    if (newest == null) {
      begin(LEAST_WORDS);
    } else if (newest.load() > 1 && newest.words() < mostWords) {
      begin((int) Math.min(mostWords, (long) newest.words() * GROWTH));
    } else if (newest.load() > USELESS_LOAD) {
      giveUp();
    }
  }

  private void begin(int words) {
    filters = new Filters(filters.whole(), new IdFilter(words));
    readFrom = IdKey.FIRST;
  }

  private void fill(int count) {
    IdFilter filling = filters.filling();
    if (filling != null) {
      List<IdKey> slice = source.from(readFrom, count);
      slice.forEach(filling::add);
      if (slice.size() < count) {
        filters = new Filters(filling, null);
      } else {
        readFrom = slice.getLast();
      }
    }
  }

  private void giveUp() {
    givenUp = true;
    filters = new Filters(null, null);
  }
}
