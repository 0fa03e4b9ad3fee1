package org.tallyway.watch.statement;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.client.statement.CertifiedConviction;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Misdeeds;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.statement.RelevantConvictions;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/**
 * The board's convictions by account, so that a flood of them keeps no statement from being
 * complete. It is on disk since the operator chooses how many there are, and is built anew at each
 * start.
 *
 * <p>A window's first missed range is given to every account with an entry in that window, and a
 * later one to those whose entries it holds. Until those are known it is <i>unplaced</i>, and is
 * given to every account.
 */
public final class ConvictionIndex implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(ConvictionIndex.class.getName());
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** A page of the largest convictions still comes within the call's time-out. */
  private static final int PAGE = 256;

  private static final int SLOTS_IN_PIECE = 1024;

  private static final int SLOTS_IN_TURN = 16 * SLOTS_IN_PIECE;

  /** What a read counts as if it gives fewer, or fails. */
  private static final int LEAST_SLOTS_IN_READ = 64;

  private static final byte[] FOR_EVERYONE = {0};
  private static final byte[] UNPLACED = {2};
  private static final int NAMING = 1;
  private static final int HOLDING_UP = 3;
  private static final int WITHHELD_WINDOW = 4;

  /** What is left to place of a conviction's range. */
  private record Unplaced(long index, Demand.Range range) {}

  private final Genesis genesis;
  private final BoardApi board;
  private final Loop loop;
  private final Executor worker;
  private final Supplier<KeyValue> empty;
  private final Supplier<Optional<Status>> newest;
  private final RangeOwners owners;
  private @Nullable KeyValue store;
  private volatile long indexed;
  private long nextToPlace;
  private boolean ended;

  /**
   * Starts following the board.
   *
   * @param empty opens an empty store, which most deployments never need
   */
  public ConvictionIndex(
      Genesis genesis,
      BoardApi board,
      Supplier<Optional<Status>> newest,
      RangeOwners owners,
      Loop loop,
      Executor worker,
      Supplier<KeyValue> empty) {
    this.genesis = genesis;
    this.board = board;
    this.newest = newest;
    this.owners = owners;
    this.loop = loop;
    this.worker = worker;
    this.empty = empty;
    loop.execute(this::follow);
    loop.execute(this::placeLater);
  }

  /**
   * This watch's word on the first {@code wanted} convictions, or on as many as it has read. Empty
   * if it cannot give one. It reads the disk.
   */
  public synchronized Optional<WatchWord<RelevantConvictions>> relevant(
      Hash tag, long wanted, SigningKey key) {
    if (ended) {
      return Optional.empty();
    }
    long covered = Math.min(wanted, indexed);
    Set<Long> indexes = new TreeSet<>();
    try {
      indexes.addAll(under(prefixOf(NAMING, tag), covered, RelevantConvictions.MAX_NAMING));
      indexes.addAll(under(prefixOf(HOLDING_UP, tag), covered, RelevantConvictions.MAX_NAMING));
      indexes.addAll(under(UNPLACED, covered, RelevantConvictions.MAX_INDEXES + 1));
      indexes.addAll(under(FOR_EVERYONE, covered, RelevantConvictions.MAX_INDEXES + 1));
    } catch (DamagedException damage) {
      giveUp(damage);
      return Optional.empty();
    }
    return indexes.size() > RelevantConvictions.MAX_INDEXES
        ? Optional.empty()
        : Optional.of(
            WatchWord.sign(
                new RelevantConvictions(tag, covered, List.copyOf(indexes)), genesis, key));
  }

  @Override
  public synchronized void close() {
    ended = true;
    if (store != null) {
      store.close();
      store = null;
    }
  }

  private void follow() {
    if (newest.get().filter(status -> status.convictions().size() > indexed).isEmpty()) {
      loop.schedule(PERIOD, this::follow);
      return;
    }
    var _ =
        board
            .convictions(indexed, PAGE)
            .thenApplyAsync(this::add, worker)
            .whenCompleteAsync(
                (gained, _) ->
                    loop.schedule(
                        Boolean.TRUE.equals(gained) ? Duration.ZERO : PERIOD, this::follow),
                loop);
  }

  private synchronized boolean add(Certified<List<Proven<Conviction>>> page) {
    if (ended || page.value().isEmpty()) {
      return false;
    }
    try {
      store = store == null ? empty.get() : store;
      var batch = new Batch();
      var withheld = new HashSet<Bytes>();
      for (Proven<Conviction> proven : page.value()) {
        new CertifiedConviction(page.certificate(), proven)
            .tags()
            .forEach(tag -> batch.put(key(prefixOf(NAMING, tag), proven.index()), new byte[0]));
        Optional<Demand.Range> range = Misdeeds.missedRangeOf(proven.item());
        if (range.isPresent()) {
          int lane = range.get().lane();
          long first = Windows.firstSlot(Windows.windowOf(range.get().firstSlot()));
          byte[] window = new Encoder().u8(WITHHELD_WINDOW).number(lane).i64(first).toArray();
          if (withheld.add(Bytes.wrap(window)) && store.get(window) == null) {
            batch.put(window, new byte[0]);
            range = Optional.of(new Demand.Range(lane, first, Windows.SIZE));
          }
        }
        if (proven.item().forfeited() > 0
            || proven.item().evidence() instanceof Evidence.MissedSeal) {
          batch.put(key(FOR_EVERYONE, proven.index()), new byte[0]);
        } else {
          range.ifPresent(slots -> batch.put(key(UNPLACED, proven.index()), toBytes(slots)));
        }
      }
      store.write(batch);
    } catch (DamagedException damage) {
      giveUp(damage);
      return false;
    }
    indexed += page.value().size();
    return true;
  }

  private void placeLater() {
    loop.schedule(PERIOD, () -> worker.execute(() -> placeSome(SLOTS_IN_TURN)));
  }

  /**
   * Tries the unplaced ranges in turn, a piece at a time, until it has read about so many slots.
   */
  private void placeSome(int slots) {
    Optional<Unplaced> next = slots > 0 ? nextUnplaced() : Optional.empty();
    if (next.isEmpty()) {
      placeLater();
      return;
    }
    Demand.Range range = next.get().range();
    var piece =
        new Demand.Range(range.lane(), range.firstSlot(), Math.min(SLOTS_IN_PIECE, range.count()));
    var _ =
        completedFuture(piece)
            .thenCompose(owners::of)
            .exceptionally(_ -> Optional.empty())
            .thenAcceptAsync(tags -> placeSome(slots - place(next.get(), tags)), worker);
  }

  /** Empty at the end of each round. */
  private synchronized Optional<Unplaced> nextUnplaced() {
    try {
      for (long index : between(UNPLACED, nextToPlace, indexed, 1)) {
        byte[] stored = requireNonNull(requireNonNull(store).get(key(UNPLACED, index)));
        return Optional.of(new Unplaced(index, rangeIn(stored)));
      }
    } catch (DamagedException damage) {
      giveUp(damage);
    }
    nextToPlace = 0;
    return Optional.empty();
  }

  /** Takes the owners of a range's first slots, and says how many slots that counts as. */
  private synchronized int place(Unplaced unplaced, Optional<List<Hash>> tags) {
    long index = unplaced.index();
    if (tags.isEmpty() || store == null) {
      nextToPlace = index + 1;
      return LEAST_SLOTS_IN_READ;
    }
    Demand.Range range = unplaced.range();
    int done = tags.get().size();
    var batch = new Batch();
    tags.get().forEach(tag -> batch.put(key(prefixOf(HOLDING_UP, tag), index), new byte[0]));
    if (done == 0 || done == range.count()) {
      batch.delete(key(UNPLACED, index));
    } else {
      var rest = new Demand.Range(range.lane(), range.firstSlot() + done, range.count() - done);
      batch.put(key(UNPLACED, index), toBytes(rest));
    }
    try {
      store.write(batch);
    } catch (DamagedException damage) {
      giveUp(damage);
    }
    return Math.max(done, LEAST_SLOTS_IN_READ);
  }

  /** A demand's own bytes cannot hold a whole window. */
  private static byte[] toBytes(Demand.Range range) {
    return new Encoder()
        .number(range.lane())
        .number(range.firstSlot())
        .number(range.count())
        .toArray();
  }

  private static Demand.Range rangeIn(byte[] stored) {
    var in = new Decoder(stored);
    return new Demand.Range((int) in.number(), in.number(), (int) in.number());
  }

  private List<Long> under(byte[] prefix, long below, int most) {
    return between(prefix, 0, below, most);
  }

  private List<Long> between(byte[] prefix, long from, long below, int most) {
    List<Long> found = new ArrayList<>();
    if (store != null) {
      store.scan(
          key(prefix, from),
          key(prefix, below),
          (key, _) ->
              found.add(ByteBuffer.wrap(key).getLong(prefix.length)) && found.size() < most);
    }
    return found;
  }

  private void giveUp(DamagedException damage) {
    LOG.log(
        Level.WARNING, "The index of convictions is damaged. A restart builds it anew.", damage);
    close();
  }

  private static byte[] prefixOf(int how, Hash tag) {
    return new Encoder().u8(how).put(tag).toArray();
  }

  private static byte[] key(byte[] prefix, long index) {
    return new Encoder().raw(prefix).i64(index).toArray();
  }
}
