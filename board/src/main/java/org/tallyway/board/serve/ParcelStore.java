package org.tallyway.board.serve;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.assembly.chain.Storage;
import org.tallyway.protocol.complaint.Complaint;
import org.tallyway.protocol.complaint.Delivery;
import org.tallyway.protocol.complaint.Parcel;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.runtime.store.KeyValue;

/**
 * The entries that were delivered to this node. They are no part of the board's state, and their
 * directory exists only while a complaint needs it. Any thread may call.
 */
public final class ParcelStore {
  private static final System.Logger LOG = System.getLogger(ParcelStore.class.getName());

  /** Bounds one call's reading, when a restart has lost its place or another complaint overlaps. */
  private static final int MAX_PASSED_PER_CALL = 4 * Delivery.MAX_PARCELS;

  private final Storage storage;
  private final Path directory;

  /** For each complaint, the slot before which all its parcels are durable here. */
  private final Map<Complaint, Long> heldBelow = new HashMap<>();

  private @Nullable KeyValue store;
  private volatile boolean exists;
  private boolean closed;

  public ParcelStore(Storage storage, Path directory) {
    this.storage = storage;
    this.directory = directory;
    exists = Files.exists(directory);
  }

  boolean exists() {
    return exists;
  }

  /**
   * Syncs parcels that have been checked, and gives the complaint's first slot that may be lacking.
   */
  synchronized long add(Delivery delivery, LongFunction<WindowRecord> records) {
    Complaint complaint = delivery.complaint();
    return using(
        open -> {
          var batch = new Batch();
          for (Parcel parcel : delivery.parcels()) {
            byte[] key = key(complaint.lane(), parcel.firstSlot());
            if (open.get(key) == null) {
              batch.put(key, parcel.toBytes());
            }
          }
          if (!batch.changes().isEmpty()) {
            if (!storage.hasRoomIn(directory)) {
              LOG.log(
                  System.Logger.Level.WARNING,
                  "The disk has no room for the entries of a complaint.");
              throw Problem.unavailable("This node's disk is nearly full.");
            }
            open.write(batch);
            open.flush();
          }
          return advance(complaint, records, open);
        });
  }

  synchronized Optional<Parcel> find(int lane, long firstSlot) {
    return exists
        ? using(open -> Optional.ofNullable(open.get(key(lane, firstSlot))))
            .map(raw -> Decoder.parse(raw, Parcel::decode))
        : Optional.empty();
  }

  /** {@code live} is asked while nothing can be added. */
  synchronized void keepOnly(Supplier<List<Complaint>> live) {
    List<Complaint> needed = new ArrayList<>(live.get());
    heldBelow.keySet().retainAll(needed);
    if (needed.isEmpty()) {
      discard();
      return;
    }
    needed.sort(Comparator.comparingInt(Complaint::lane).thenComparingLong(Complaint::from));
    var batch = new Batch();
    byte[] unneededFrom = key(0, 0);
    for (Complaint each : needed) {
      byte[] first = key(each.lane(), Windows.firstSlot(each.from()));
      byte[] end = key(each.lane(), Windows.firstSlot(each.to()));
      if (Arrays.compareUnsigned(unneededFrom, first) < 0) {
        batch.deleteRange(unneededFrom, first);
      }
      unneededFrom = Arrays.compareUnsigned(unneededFrom, end) < 0 ? end : unneededFrom;
    }
    batch.deleteRange(unneededFrom, key(Genesis.MAX_LANES, 0));
    var _ =
        using(
            open -> {
              open.write(batch);
              return true;
            });
  }

  public synchronized void close() {
    closed = true;
    release();
  }

  private long advance(Complaint complaint, LongFunction<WindowRecord> records, KeyValue open) {
    long slot = heldBelow.getOrDefault(complaint, Windows.firstSlot(complaint.from()));
    for (int passed = 0;
        passed < MAX_PASSED_PER_CALL && complaint.covers(Windows.windowOf(slot));
        passed++) {
      WindowRecord window = records.apply(Windows.windowOf(slot));
      if (window.used() > 0 && open.get(key(complaint.lane(), slot)) == null) {
        break;
      }
      slot = Parcel.after(slot, window);
    }
    heldBelow.put(complaint, slot);
    return slot;
  }

  /** Three other parties hold what this one signed for, so damage here needs no repair. */
  private <T> T using(Function<KeyValue, T> use) {
    if (closed) {
      throw Problem.unavailable("This board node is stopping.");
    }
    try {
      if (store == null) {
        exists = true;
        FileWork.orHalt("make the directory of parcels", () -> Files.createDirectories(directory));
        store = storage.open(directory);
      }
      return use.apply(store);
    } catch (DamagedException damage) {
      LOG.log(
          System.Logger.Level.WARNING,
          "Delivered entries are damaged, and are dropped: " + damage.getMessage());
      discard();
      throw Problem.unavailable("This node has lost the entries that it held.");
    }
  }

  private void discard() {
    release();
    heldBelow.clear();
    FileWork.orHalt("delete the parcels", () -> FileTrees.delete(directory));
    exists = false;
  }

  private void release() {
    if (store != null) {
      store.close();
      store = null;
    }
  }

  private static byte[] key(int lane, long firstSlot) {
    return new Encoder().i32(lane).i64(firstSlot).toArray();
  }
}
