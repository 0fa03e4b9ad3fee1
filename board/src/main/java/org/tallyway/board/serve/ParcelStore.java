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
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.runtime.store.KeyValue;

/**
 * The entries and counts that were delivered to this node. They are no part of the board's state,
 * and their directory exists only while a complaint needs it. Any thread may call.
 */
public final class ParcelStore {
  private static final System.Logger LOG = System.getLogger(ParcelStore.class.getName());

  /** Bounds one call's reading, when a restart has lost its place or another complaint overlaps. */
  private static final int MAX_PASSED_PER_CALL = 4 * Delivery.MAX_PARCELS;

  /** A complaint's parcels before this slot, and this many of its first pages, are durable here. */
  record Held(long belowSlot, int pages) {}

  /** The keys of some windows. Each lane has a shelf for its parcels, and one for its pages. */
  private record Span(int shelf, long from, long to) {}

  private final Storage storage;
  private final Path directory;

  private final Map<Complaint, Held> heldBelow = new HashMap<>();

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

  /** Syncs a delivery that has been checked. */
  synchronized Held add(Delivery delivery, LongFunction<WindowRecord> records) {
    Complaint complaint = delivery.complaint();
    return using(
        open -> {
          var batch = new Batch();
          for (Parcel parcel : delivery.parcels()) {
            putIfLacking(key(complaint.lane(), parcel.firstSlot()), parcel, batch, open);
          }
          for (CountsPage page : delivery.pages()) {
            putIfLacking(
                pageKey(complaint.lane(), complaint.from(), page.index()), page, batch, open);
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

  private static void putIfLacking(byte[] key, Wire value, Batch batch, KeyValue open) {
    if (open.get(key) == null) {
      batch.put(key, value.toBytes());
    }
  }

  Optional<Parcel> find(int lane, long firstSlot) {
    return read(key(lane, firstSlot)).map(raw -> Decoder.parse(raw, Parcel::decode));
  }

  Optional<CountsPage> find(CountsPage.Name name) {
    return read(pageKey(name.lane(), name.window(), name.index()))
        .map(raw -> Decoder.parse(raw, CountsPage::decode));
  }

  private synchronized Optional<byte[]> read(byte[] key) {
    return exists ? using(open -> Optional.ofNullable(open.get(key))) : Optional.empty();
  }

  /** {@code live} is asked while nothing can be added. */
  synchronized void keepOnly(Supplier<List<Complaint>> live) {
    List<Complaint> needed = live.get();
    heldBelow.keySet().retainAll(needed);
    if (needed.isEmpty()) {
      discard();
      return;
    }
    List<Span> spans = new ArrayList<>();
    for (Complaint each : needed) {
      spans.add(new Span(each.lane(), each.from(), each.to()));
      if (each.withCounts()) {
        spans.add(new Span(Genesis.MAX_LANES + each.lane(), each.from(), each.from() + 1));
      }
    }
    spans.sort(Comparator.comparingInt(Span::shelf).thenComparingLong(Span::from));
    var batch = new Batch();
    byte[] unneededFrom = key(0, 0);
    for (Span each : spans) {
      byte[] first = key(each.shelf(), Windows.firstSlot(each.from()));
      byte[] end = key(each.shelf(), Windows.firstSlot(each.to()));
      if (Arrays.compareUnsigned(unneededFrom, first) < 0) {
        batch.deleteRange(unneededFrom, first);
      }
      unneededFrom = Arrays.compareUnsigned(unneededFrom, end) < 0 ? end : unneededFrom;
    }
    batch.deleteRange(unneededFrom, key(2 * Genesis.MAX_LANES, 0));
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

  private Held advance(Complaint complaint, LongFunction<WindowRecord> records, KeyValue open) {
    Held before =
        heldBelow.getOrDefault(complaint, new Held(Windows.firstSlot(complaint.from()), 0));
    long slot = before.belowSlot();
    for (int passed = 0;
        passed < MAX_PASSED_PER_CALL && complaint.covers(Windows.windowOf(slot));
        passed++) {
      WindowRecord window = records.apply(Windows.windowOf(slot));
      if (window.used() > 0 && open.get(key(complaint.lane(), slot)) == null) {
        break;
      }
      slot = Parcel.after(slot, window);
    }
    int pages = before.pages();
    while (pages < Math.min(complaint.pages(), before.pages() + MAX_PASSED_PER_CALL)
        && open.get(pageKey(complaint.lane(), complaint.from(), pages)) != null) {
      pages++;
    }
    var held = new Held(slot, pages);
    heldBelow.put(complaint, held);
    return held;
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

  private static byte[] pageKey(int lane, long window, int index) {
    return key(Genesis.MAX_LANES + lane, Windows.firstSlot(window) + index);
  }

  private static byte[] key(int shelf, long firstSlot) {
    return new Encoder().i32(shelf).i64(firstSlot).toArray();
  }
}
