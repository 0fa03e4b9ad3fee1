package org.tallyway.log.ids;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/**
 * Every id's placement or bar. One thread writes and any may read. New ids gather in memory and go
 * to the store together and in order, which costs it a fraction of what ids in random order do.
 *
 * <p>After a crash the store may be ahead of the lane, whose commands are then applied again. So a
 * reader names a slot, and placements from that slot on do not exist for it. A bar that is ahead
 * does no harm, since no command before it gave its id a slot.
 */
public final class StoredIds {
  private static final int PREFIX = 'i';
  private static final int PLACEMENT_BYTES = 13;

  /** A bar is stored among the placements, so it goes wherever they go. It has no fields. */
  private static final byte[] BAR = {Wire.VERSION};

  /** Holds the number of the last command that barred ids. */
  private static final byte[] BARRING_KEY = {'x'};

  private static final int LEAST_GATHERED = 1 << 6;

  /** In 24 MB. */
  private static final int MOST_GATHERED = 1 << 19;

  /** They are written in this many batches, which keeps each small. */
  private static final int PARTS = 64;

  /** The screen takes at most one part in this many of the heap. */
  private static final int HEAP_SHARES = 16;

  /** The ids that the store lacks. None has a slot below {@code baseSlot}. */
  private record Gathered(long baseSlot, IdTable ids) {}

  private final KeyValue store;
  private final IdScreen screen;
  private volatile Gathered gathered;
  private volatile long completeBelow;
  private final AtomicLong barsWritten = new AtomicLong();

  public StoredIds(KeyValue store, long completeBelow) {
    this.store = store;
    screen = new IdScreen(this::storedFrom, Runtime.getRuntime().maxMemory() / HEAP_SHARES);
    this.completeBelow = completeBelow;
    gathered = new Gathered(completeBelow, new IdTable(LEAST_GATHERED));
  }

  /** Every id with a slot below this one can be found. */
  public long completeBelow() {
    return completeBelow;
  }

  /**
   * Tells the ids that are surely free from those that may not be, and never asks an object store.
   * The future is complete on return if memory sufficed. It never fails: an id that cannot be
   * checked is a suspect. Any thread, also a loop.
   *
   * @param disk several threads that may wait for the disk
   */
  public CompletableFuture<Sifted> sift(List<IdKey> ids, Executor disk) {
    long below = completeBelow;
    var suspects = new BitSet();
    try {
      List<IdState> states = statesOf(ids, below);
      for (int i = 0; i < ids.size(); i++) {
        suspects.set(i, states.get(i) != IdState.Unplaced.FREE);
      }
    } catch (DamagedException | IllegalStateException damagedOrClosed) {
      suspects.set(0, ids.size());
    }
    return CompletableFuture.completedFuture(new Sifted(below, suspects));
  }

  /** The placement of each id that has one below the given slot. May read the disk. */
  public List<Optional<Placement>> find(List<IdKey> ids, long below) {
    return statesOf(ids, below).stream().map(IdState::placement).toList();
  }

  /** The same, telling barred ids from free ones. */
  public List<IdState> statesOf(List<IdKey> ids, long below) {
    screen.help(ids.size());
    // Taken first, since an id leaves it only once the store and the screen have it.
    Gathered newest = gathered;
    // Short loops of their own let the processor fetch many ids' memory at once.
    long[] packed = new long[ids.size()];
    for (int i = 0; i < packed.length; i++) {
      packed[i] = newest.ids().get(ids.get(i));
    }
    boolean[] mayBeStored = new boolean[ids.size()];
    for (int i = 0; i < packed.length; i++) {
      mayBeStored[i] = screen.mayBeStored(ids.get(i));
    }
    List<IdState> found = new ArrayList<>(ids.size());
    for (int i = 0; i < packed.length; i++) {
      IdState state = IdState.Unplaced.FREE;
      if (packed[i] != IdTable.ABSENT) {
        state = Placement.unpack(packed[i], newest.baseSlot());
      } else if (mayBeStored[i]) {
        byte[] stored = store.get(key(ids.get(i)));
        state = stored == null ? state : decode(stored);
      }
      found.add(
          state instanceof Placement at && at.slot() >= below ? IdState.Unplaced.FREE : state);
    }
    return found;
  }

  private static IdState decode(byte[] stored) {
    return Arrays.equals(stored, BAR)
        ? IdState.Unplaced.BARRED
        : Decoder.parse(stored, Placement::decode);
  }

  /**
   * Bars ids that have no slot.
   *
   * @param barring how many commands have barred ids, with this one
   */
  public void bar(long barring, List<IdKey> ids) {
    store.write(bars(barring, ids));
    screen.stored(ids);
    barsWritten.addAndGet(ids.size());
  }

  /** For a store that is being rebuilt, and has every placement that came before the bars. */
  public static void barThoseFree(KeyValue store, long barring, List<IdKey> ids) {
    store.write(bars(barring, ids.stream().filter(id -> store.get(key(id)) == null).toList()));
  }

  private static Batch bars(long barring, List<IdKey> ids) {
    var write = new Batch().put(BARRING_KEY, new Encoder().i64(barring).toArray());
    ids.forEach(id -> write.put(key(id), BAR));
    return write;
  }

  /** How many ids were given to {@link #bar} since the store opened. */
  long barsWritten() {
    return barsWritten.get();
  }

  /** The last number that was given to {@link #bar}, in any life of the store. */
  public long lastBarring() {
    byte[] stored = store.get(BARRING_KEY);
    return stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
  }

  private List<IdKey> storedFrom(IdKey first, int limit) {
    List<IdKey> ids = new ArrayList<>(limit);
    store.scan(
        key(first),
        new byte[] {PREFIX + 1},
        (key, _) -> ids.add(IdKey.decode(new Decoder(key, 1, IdKey.BYTES))) && ids.size() < limit);
    return ids;
  }

  /** Every id with a slot below this one can be listed. */
  public long listableBelow() {
    return gathered.baseSlot();
  }

  /** The first ids that the store has from this one on, in the order of their bytes. */
  public List<IdKey> list(IdKey from, int most) {
    List<IdKey> ids = new ArrayList<>();
    store.scan(
        key(from),
        new byte[] {PREFIX + 1},
        (key, _) -> {
          ids.add(IdKey.decode(new Decoder(key, 1, IdKey.BYTES)));
          return ids.size() < most;
        });
    return ids;
  }

  /** It reads one placement, so a store of a newer version is refused when its lane opens. */
  public boolean isEmpty() {
    var empty = new AtomicBoolean(true);
    store.scan(
        new byte[] {PREFIX},
        new byte[] {PREFIX + 1},
        (_, value) -> {
          var _ = decode(value);
          empty.set(false);
          return false;
        });
    return empty.get();
  }

  /** Adds the ids of one signed batch. */
  public void add(long firstSlot, List<IdKey> ids) {
    for (int i = 0; i < ids.size(); i++) {
      if (gathered.ids().full()) {
        writeOut();
      }
      var placement = new Placement(firstSlot, ids.size(), i);
      gathered.ids().add(ids.get(i), placement.packed(gathered.baseSlot()));
    }
  }

  /** Gives the store every id that was added. It still has to flush them. */
  public void writeOut() {
    Gathered full = gathered;
    for (int part = 0; part < PARTS; part++) {
      var write = new Batch();
      List<IdKey> written = new ArrayList<>();
      full.ids()
          .forEachIn(
              part,
              PARTS,
              (id, packed) -> {
                put(write, id, Placement.unpack(packed, full.baseSlot()));
                written.add(id);
              });
      if (!written.isEmpty()) {
        store.write(write);
        screen.stored(written);
      }
    }
    int room =
        Math.clamp(4L * Integer.highestOneBit(full.ids().size()), LEAST_GATHERED, MOST_GATHERED);
    gathered = new Gathered(completeBelow, new IdTable(room));
  }

  /** Adds an id, in its stored form, to a write. */
  public static void put(Batch write, IdKey id, Placement placement) {
    write.put(key(id), new Encoder(PLACEMENT_BYTES).u8(Wire.VERSION).put(placement).toArray());
  }

  /** Says that every id below this slot has been added. */
  public void completedBelow(long slot) {
    completeBelow = slot;
  }

  private static byte[] key(IdKey id) {
    return new Encoder(1 + IdKey.BYTES).u8(PREFIX).put(id).toArray();
  }
}
