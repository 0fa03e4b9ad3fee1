package org.tallyway.log.ids;

import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.log.ids.prints.Fingerprints;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The volumes and their fingerprints, and the work that keeps them. Any thread may read, and may
 * take a {@link #step} of that work.
 */
final class ClosedIds {
  private static final System.Logger LOG = System.getLogger(ClosedIds.class.getName());

  /**
   * A fingerprint leaves this many bits of a positive word for its block, while they are sorted.
   */
  static final int BLOCK_BITS = Long.SIZE - 1 - Fingerprints.BITS;

  /** At one call a second, ten years' fingerprints are read in ten days. */
  private static final int SCRUBBED_PAGES = 256;

  final IdSecret secret;
  final Volumes volumes;
  final Fingerprints prints;
  final NewestIds newest;
  private final KeyValue index;
  private final IdSizes sizes;
  private final Runnable wake;
  private volatile Progress progress;

  /** The lane will never go back before this many ids. */
  private volatile long durableCount = StoredIds.NOT_BEGUN;

  private IdKey oldFrom = IdKey.FIRST;
  private boolean oldAreDamaged;
  private @Nullable Refill refill;

  private record Refill(int volume, CompletableFuture<Optional<IdList>> ids) {}

  /**
   * Forgets whatever follows so many ids. Their fingerprints stay, and are matches that no block
   * confirms.
   *
   * @param wake is called when there may be a step to take
   */
  ClosedIds(
      KeyValue index,
      IdWorld world,
      Progress stored,
      long count,
      BooleanSupplier wanted,
      Runnable wake) {
    this.index = index;
    this.wake = wake;
    sizes = world.sizes();
    progress = stored.withClosed((int) Math.min(stored.closed(), count / sizes.volumeIds()));
    newest =
        new NewestIds(
            index,
            sizes,
            progress.closed(),
            count,
            progress.equals(stored) ? new Batch() : progress.toWrite());
    secret = new IdSecret(stored.secret());
    volumes = new Volumes(index, world, secret);
    prints = new Fingerprints(world.prints(), index, sizes.tiers(), wanted);
    volumes.keep(
        () -> (int) Math.min(progress.closed(), durableCount / sizes.volumeIds()),
        () -> progress.old());
  }

  Progress progress() {
    return progress;
  }

  void noteDurable(long count) {
    durableCount = count;
  }

  /** Does a bounded piece of what is due, and returns whether anything was. */
  synchronized boolean step() {
    newest.forget(progress.closed());
    newest.trim(progress.closed(), durableCount);
    return (!prints.isOverfull() && closeVolume()) || prints.tidy() || refillSome() || moveOld();
  }

  /** Also lets a volume that could not be read be tried again. */
  synchronized void scrub() {
    if (refill != null && refill.ids().isDone()) {
      refill = null;
    }
    prints.scrub(SCRUBBED_PAGES);
  }

  private boolean closeVolume() {
    int volume = progress.closed();
    Optional<IdList> full = newest.held().ifFull(volume);
    if (full.isPresent()) {
      Progress next = progress.withClosed(volume + 1);
      close(volume, full.get(), next.toWrite());
      progress = next;
    }
    return full.isPresent();
  }

  /** It waits until no crash can have the lane add to them again. */
  private boolean moveOld() {
    if (!progress.oldLeft() || durableCount == StoredIds.NOT_BEGUN || oldAreDamaged) {
      return false;
    }
    oldAreDamaged = true;
    IdList ids = OldIds.from(index, oldFrom, sizes.volumeIds());
    oldAreDamaged = false;
    Progress next = progress.withOld(progress.old() + Integer.signum(ids.size()), ids.isFull());
    if (ids.size() == 0) {
      index.write(next.toWrite());
    } else {
      close(-next.old(), ids, OldIds.delete(next.toWrite(), ids));
      oldFrom = ids.id(ids.size() - 1);
    }
    progress = next;
    if (!next.oldLeft()) {
      LOG.log(
          System.Logger.Level.INFO, "The ids of the earlier release have all moved into volumes");
    }
    return true;
  }

  private void close(int volume, IdList ids, Batch write) {
    volumes.store(volume, ids, write);
    addPrints(volume, ids, _ -> true, write);
  }

  /** Takes the lost fingerprints of one more volume from its ids. */
  private boolean refillSome() {
    if (prints.nextToRefill().isEmpty()) {
      return false;
    }
    int volume = Math.max(prints.nextToRefill().getAsInt(), -progress.old());
    if (volume < progress.closed()) {
      if (refill == null || refill.volume() != volume) {
        refill = new Refill(volume, volumes.read(volume));
        if (!refill.ids().isDone()) {
          var _ = refill.ids().thenRun(wake);
          return false;
        }
      }
      Optional<IdList> ids = refill.ids().getNow(Optional.empty());
      if (ids.isEmpty()) {
        return false;
      }
      refill = null;
      addPrints(volume, ids.get(), prints::isLost, new Batch());
    }
    prints.refilled(volume, volume + 1 >= progress.closed());
    return true;
  }

  private void addPrints(int volume, IdList ids, LongPredicate wanted, Batch write) {
    long[] sorted = sortedPrints(ids, sizes, secret, wanted);
    int[] blocks = new int[sorted.length];
    for (int i = 0; i < sorted.length; i++) {
      blocks[i] = volume * sizes.blocks() + (int) (sorted[i] & ((1 << BLOCK_BITS) - 1));
      sorted[i] >>>= BLOCK_BITS;
    }
    prints.add(sorted, blocks, write);
  }

  /** A volume's fingerprints, each followed by its block there in {@link #BLOCK_BITS}. */
  static long[] sortedPrints(IdList ids, IdSizes sizes, IdSecret secret, LongPredicate wanted) {
    long[] sorted = new long[ids.size()];
    int count = 0;
    for (int block = 0; block * sizes.blockIds() < ids.size(); block++) {
      int from = block * sizes.blockIds();
      for (long print :
          secret.fingerprints(
              Math.min(sizes.blockIds(), ids.size() - from), i -> ids.id(from + i))) {
        if (wanted.test(print)) {
          sorted[count++] = (print << BLOCK_BITS) | block;
        }
      }
    }
    sorted = count == sorted.length ? sorted : Arrays.copyOf(sorted, count);
    Arrays.sort(sorted);
    return sorted;
  }
}
