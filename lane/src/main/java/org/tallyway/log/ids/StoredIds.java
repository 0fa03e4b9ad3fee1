package org.tallyway.log.ids;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.log.ids.prints.Fingerprints;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ReadAhead;

/**
 * Every id's placement or bar. The newest are in memory. The rest are in {@link Volumes}, which may
 * lie in object stores, and have {@link Fingerprints} on this replica's own disk. One thread writes
 * and any may read.
 *
 * <p>A reader names a slot, and placements from that slot on do not exist for it.
 */
public final class StoredIds implements AutoCloseable {
  /** The count of a lane that keeps no volumes yet. */
  public static final long NOT_BEGUN = -1;

  /** Holds the number of the last command that barred ids. */
  private static final byte[] BARRING_KEY = {'x'};

  /**
   * With more volumes than this in memory, the writer does the merger's work, and so slows down.
   */
  private static final int MOST_HELD = 6;

  /** A batch's reads are dealt out in shares of this many, each about 2 ms of a cold disk. */
  private static final int READS_IN_SHARE = ReadAhead.AT_ONCE;

  /** Keeps threads off the files once they are closed. */
  public interface Guard {
    /** For files that one thread has to itself. Damage is thrown. */
    Guard NONE =
        new Guard() {
          @Override
          public <T> Optional<T> read(Supplier<T> reader) {
            return Optional.of(reader.get());
          }

          @Override
          public boolean isWanted() {
            return true;
          }
        };

    /** Empty if the files are closed, or the reader meets damage, which is then reported. */
    <T> Optional<T> read(Supplier<T> reader);

    /** False once long work should end. */
    boolean isWanted();
  }

  private final KeyValue index;
  private final IdWorld world;
  private final Guard guard;
  private final AtomicLong barsWritten = new AtomicLong();
  private final AtomicBoolean stepIsQueued = new AtomicBoolean();
  private volatile @Nullable ClosedIds begun;
  private volatile boolean opened;
  private volatile long completeBelow;

  /** The {@link IdIndex} moves it. */
  volatile Moment freshFrom = Moment.FIRST;

  /** It answers nothing until it has been {@link #open}ed. */
  public StoredIds(KeyValue index, IdWorld world, Guard guard, long completeBelow) {
    this.index = index;
    this.world = world;
    this.guard = guard;
    this.completeBelow = completeBelow;
  }

  /** The same ids in another index, for one thread, which must itself run the merger's tasks. */
  public StoredIds in(KeyValue other, Executor merger) {
    return new StoredIds(
        other,
        new IdWorld(world.lane(), world.sizes(), world.prints(), world.objects(), merger),
        Guard.NONE,
        0);
  }

  /** The volumes that an index needs if it is {@link #open}ed with this count. */
  public static List<ObjectId> volumesIn(KeyValue index, IdSizes sizes, long count) {
    return Progress.in(index).stream()
        .flatMapToInt(
            made ->
                IntStream.range(
                    -made.old(), (int) Math.min(made.closed(), count / sizes.volumeIds())))
        .mapToObj(volume -> Volumes.listing(index, volume).object())
        .toList();
  }

  /** The most with which an index can be {@link #open}ed. */
  public static long countIn(KeyValue index) {
    return Progress.in(index).isPresent() ? NewestIds.countIn(index) : NOT_BEGUN;
  }

  /**
   * Goes back to what {@link #writeOut} gave at the lane's durable point. The commands that follow
   * it will be applied again. It writes nothing, so an index that refuses writes can still be read.
   *
   * @throws DamagedException if the index cannot be brought to that point
   */
  public void open(long count) {
    Optional<Progress> stored = Progress.in(index);
    if (count != NOT_BEGUN) {
      start(stored.orElseThrow(() -> new DamagedException("The id index is empty.")), count);
    } else if (stored.filter(progress -> progress.old() > 0).isPresent()) {
      throw new DamagedException("The id index is far newer than the archive.");
    }
    opened = true;
  }

  /** Begins to keep volumes, unless it does. Every replica must do so at the same command. */
  public void begin(Hash secret, long nextSlot) {
    if (begun == null) {
      var progress = new Progress(secret, nextSlot, 0, 0, !isEmpty());
      index.write(Fingerprints.forgetAll(progress.toWrite()));
      start(progress, 0);
    }
  }

  public IdWorld world() {
    return world;
  }

  /**
   * What it was first begun with.
   *
   * @throws DamagedException if it has not begun, or its index is lost
   */
  public Hash secret() {
    return Optional.ofNullable(begun)
        .orElseThrow(() -> new DamagedException("The id index has no key."))
        .progress()
        .secret();
  }

  private void start(Progress progress, long count) {
    begun = new ClosedIds(index, world, progress, count, guard::isWanted, this::wake);
  }

  /**
   * Whether it has none of an earlier release's records. It reads one, so a store of a newer
   * version is refused when its lane opens.
   */
  public boolean isEmpty() {
    return OldIds.from(index, IdKey.FIRST, 1).size() == 0;
  }

  /** Has it answer nothing more, since its index has turned out to lack ids. */
  public void condemn() {
    opened = false;
  }

  /** Every id with a slot below this one can be found. */
  public long completeBelow() {
    return completeBelow;
  }

  /** Take it before a look-up begins. */
  public Moment now() {
    return new Moment(completeBelow, barsWritten.get());
  }

  /**
   * Whether a leader may still put a look-up in a command. At most three quarters of a volume have
   * then followed it, so an id that was taken since is in every replica's memory.
   */
  public boolean isFresh(Moment lookedUp) {
    return !lookedUp.isBefore(freshFrom);
  }

  /**
   * Whether some ids from a slot on may have left memory. Any number of bars can be at one slot.
   */
  boolean needsDiskFrom(long slot) {
    return Optional.ofNullable(begun)
        .map(closed -> closed.newest.held())
        .filter(held -> opened && held.first() > 0 && held.lists().getFirst().firstSlot() >= slot)
        .isPresent();
  }

  /** Says that every id below this slot has been added. */
  public void completedBelow(long slot) {
    completeBelow = slot;
  }

  /**
   * Tells the ids that are surely free from those that may not be, and never asks an object store.
   * The future is complete on return if memory sufficed. It never fails: an id that cannot be
   * checked is a suspect. Any thread, also a loop.
   *
   * @param disk several threads that may wait for the disk
   */
  public CompletableFuture<Sifted> sift(List<IdKey> ids, Executor disk) {
    var sifted = new Sifted(now(), new BitSet());
    ClosedIds closed = begun;
    if (closed == null || !opened) {
      sifted.suspects().set(0, ids.size());
      return completedFuture(sifted);
    }
    for (IdList list : closed.newest.held().lists()) {
      for (int i = 0; i < ids.size(); i++) {
        if (list.get(ids.get(i)) != null) {
          sifted.suspects().set(i);
        }
      }
    }
    boolean oldLeft = closed.progress().oldLeft();
    long[] prints = closed.secret.fingerprints(ids.size(), ids::get);
    BitSet unsure = closed.prints.needingDisk(prints);
    unsure.set(0, oldLeft ? ids.size() : 0);
    unsure.andNot(sifted.suspects());
    if (unsure.isEmpty()) {
      return completedFuture(sifted);
    }
    IntPredicate isSuspect =
        i -> (oldLeft && OldIds.get(index, ids.get(i)) != null) || closed.prints.mayHold(prints[i]);
    IntConsumer willAsk = i -> closed.prints.willSearch(prints[i]);
    return siftOnDisk(unsure.stream().toArray(), isSuspect, willAsk, sifted, disk);
  }

  private CompletableFuture<Sifted> siftOnDisk(
      int[] positions, IntPredicate isSuspect, IntConsumer willAsk, Sifted sifted, Executor disk) {
    var done = new CompletableFuture<Sifted>();
    var left = new AtomicInteger(positions.length);
    for (int from = 0; from < positions.length; from += READS_IN_SHARE) {
      int[] share =
          Arrays.copyOfRange(positions, from, Math.min(positions.length, from + READS_IN_SHARE));
      disk.execute(
          () -> {
            BitSet suspects =
                guard
                    .read(() -> suspectsAmong(share, isSuspect, willAsk))
                    .orElseGet(() -> all(share));
            synchronized (done) {
              sifted.suspects().or(suspects);
            }
            if (left.addAndGet(-share.length) == 0) {
              done.complete(sifted);
            }
          });
    }
    return done;
  }

  private static BitSet suspectsAmong(int[] share, IntPredicate isSuspect, IntConsumer willAsk) {
    var suspects = new BitSet();
    var ahead = new ReadAhead(share.length, i -> willAsk.accept(share[i]));
    for (int i = 0; i < share.length; i++) {
      int position = share[i];
      ahead.read(i, () -> suspects.set(position, isSuspect.test(position)));
    }
    return suspects;
  }

  private static BitSet all(int[] share) {
    var all = new BitSet();
    Arrays.stream(share).forEach(all::set);
    return all;
  }

  /**
   * The state of each id as of a slot. It reads the disk, and may then wait for an object store
   * without holding the thread. The answer is absent unless it is certain for every id.
   */
  public CompletableFuture<Optional<List<IdState>>> statesOf(List<IdKey> ids, long below) {
    return statesSince(ids, 0, below);
  }

  /** The same for ids that have no slot or bar below {@code absentBelow}. */
  CompletableFuture<Optional<List<IdState>>> statesSince(
      List<IdKey> ids, long absentBelow, long below) {
    return guard
        .read(() -> lookUp(ids, absentBelow, below))
        .orElse(completedFuture(Optional.empty()));
  }

  /**
   * The same at once. Memory answers that, unless a whole volume has filled since.
   *
   * @throws DamagedException if this replica's own files cannot answer
   */
  IdState stateSince(IdKey id, long absentBelow, long below) {
    return lookUp(List.of(id), absentBelow, below)
        .getNow(Optional.empty())
        .orElseThrow(() -> new DamagedException("A recent volume of ids cannot be read."))
        .getFirst();
  }

  private CompletableFuture<Optional<List<IdState>>> lookUp(
      List<IdKey> ids, long absentBelow, long below) {
    ClosedIds closed = begun;
    if (!opened) {
      throw new DamagedException("The id index is lost.");
    }
    CompletableFuture<Optional<List<IdState>>> found =
        closed == null
            ? completedFuture(Optional.of(ids.stream().map(this::oldStateOf).toList()))
            : new LookUp(closed, index, ids, absentBelow).confirm();
    UnaryOperator<IdState> asOfThen =
        state ->
            state instanceof Placement at && at.slot() >= below ? IdState.Unplaced.FREE : state;
    return found.thenApply(all -> all.map(states -> states.stream().map(asOfThen).toList()));
  }

  private IdState oldStateOf(IdKey id) {
    return Objects.requireNonNullElse(OldIds.get(index, id), IdState.Unplaced.FREE);
  }

  /** The page that begins at a place, if it can be had now. It reads as {@link #statesOf} does. */
  public CompletableFuture<Optional<IdPage>> page(IdKey place) {
    return Optional.ofNullable(begun)
        .filter(_ -> opened)
        .flatMap(closed -> guard.read(() -> IdPage.at(place, closed, world.sizes())))
        .orElse(completedFuture(Optional.empty()));
  }

  /** Adds the ids of one signed batch. */
  public void add(long firstSlot, List<IdKey> ids) {
    add(firstSlot, ids, 0);
  }

  /** The same, for a batch whose ids before a position it has already. */
  public void add(long firstSlot, List<IdKey> ids, int from) {
    take(ids, from, firstSlot, ids.size());
  }

  /**
   * Bars ids that have no slot.
   *
   * @param barring how many commands have barred ids, with this one
   */
  public void bar(long barring, List<IdKey> ids) {
    bar(barring, List.of(), ids);
  }

  /** The same after their marks, which must not count as written while a bar is not. */
  public void bar(long barring, List<IdKey> marks, List<IdKey> ids) {
    take(marks, 0, 0, 0);
    take(ids, 0, 0, 0);
    index.write(new Batch().put(BARRING_KEY, new Encoder().i64(barring).toArray()));
    barsWritten.addAndGet((long) marks.size() + ids.size());
  }

  /** Stores marks as it does bars, except that it may have one already. */
  public void mark(List<IdKey> marks) {
    take(marks, 0, 0, 0);
    barsWritten.addAndGet(marks.size());
  }

  private void take(List<IdKey> ids, int from, long batchStart, int batchSize) {
    ClosedIds closed = begun;
    if (closed == null) {
      var write = new Batch();
      for (int i = from; i < ids.size(); i++) {
        OldIds.put(write, ids.get(i), IdList.stateOf(batchStart, batchSize, i));
      }
      index.write(write);
      return;
    }
    long volume = closed.newest.count() / world.sizes().volumeIds();
    for (int i = from; i < ids.size(); i++) {
      IdKey id = ids.get(i);
      closed.newest.add(id.high(), id.low(), batchStart, batchSize, batchSize == 0 ? 0 : i);
    }
    if (closed.newest.count() / world.sizes().volumeIds() > volume) {
      wake();
      for (boolean more = true; more && closed.newest.held().lists().size() > MOST_HELD; ) {
        more = step(closed);
      }
    }
  }

  /** How many ids were given to {@link #bar} or {@link #mark} since the store opened. */
  long barsWritten() {
    return barsWritten.get();
  }

  /** The last number that was given to {@link #bar}, in any life of the store. */
  public long lastBarring() {
    byte[] stored = index.get(BARRING_KEY);
    return stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
  }

  /** Gives the index every id that was added, and returns the count to {@link #open} it with. */
  public long writeOut() {
    ClosedIds closed = begun;
    if (closed == null) {
      return NOT_BEGUN;
    }
    closed.newest.writeOut();
    return closed.newest.count();
  }

  /** Flushes the index, and deletes the files that it no longer needs. */
  public void flush() {
    Optional.ofNullable(begun).ifPresentOrElse(closed -> closed.prints.flush(), index::flush);
  }

  /** Says that it will never be opened with less than this count. Any thread. */
  public void noteDurable(long count) {
    Optional.ofNullable(begun).ifPresent(closed -> closed.noteDurable(count));
    wake();
  }

  /** Hard-links the index into one directory, and the fingerprints that go with it into another. */
  public void export(Path indexTarget, Path printsTarget) {
    Runnable copy = () -> index.checkpoint(indexTarget);
    Optional.ofNullable(begun)
        .ifPresentOrElse(closed -> closed.prints.export(printsTarget, copy), copy);
  }

  /** Whether some fingerprints are damaged. They are made again in the background. Any thread. */
  public boolean isFlawed() {
    ClosedIds closed = begun;
    return closed != null && closed.prints.isFlawed();
  }

  /** Has a few more fingerprints checked, and any repair taken up. Call it every second. */
  public void scrub() {
    inBackground(
        closed -> {
          wake();
          closed.scrub();
        });
  }

  @Override
  public void close() {
    Optional.ofNullable(begun).ifPresent(closed -> closed.prints.close());
  }

  private void wake() {
    if (stepIsQueued.compareAndSet(false, true)) {
      world.merger().execute(() -> stepIsQueued.set(false));
      inBackground(
          closed -> {
            if (step(closed)) {
              wake();
            }
          });
    }
  }

  private static boolean step(ClosedIds closed) {
    try {
      return closed.step();
    } catch (CancellationException closing) {
      return false;
    }
  }

  private void inBackground(Consumer<ClosedIds> work) {
    Supplier<Boolean> working =
        () -> {
          Optional.ofNullable(begun).filter(_ -> opened && guard.isWanted()).ifPresent(work);
          return true;
        };
    world.merger().execute(() -> guard.read(working));
  }
}
