package org.tallyway.archive.window;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.pack.PackedMark;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.store.DamagedException;

/**
 * The recent windows' tiles, with any that cannot be read worked out again from the entries. A hash
 * that needs a lost entry is then {@link Block#UNKNOWN}. It names a tile by its first slot. For one
 * job on one thread.
 */
final class TileSalvage {
  /** Where the entry before a slot ends. */
  record Boundary(long slot, long position) {}

  private final WindowStore store;
  private final Map<Long, LeafTile> rebuilt = new HashMap<>();

  TileSalvage(WindowStore store) {
    this.store = store;
  }

  boolean hasRebuiltAny() {
    return !rebuilt.isEmpty();
  }

  LeafTile leafTile(long tile) {
    return Optional.ofNullable(rebuilt.get(tile))
        .or(() -> stored(tile))
        .orElseGet(() -> rebuildAround(tile));
  }

  /** The slot after a tile's last. */
  long endOf(long tile) {
    long window = Windows.windowOf(tile);
    return Math.min(tile + Tile.WIDTH, Windows.firstSlot(window) + store.sealed(window).used());
  }

  /** The entries of a recent tile that can be read. */
  List<StoredLeaf> readableIn(long tile) {
    return store.lost.readableIn(leafTile(tile), tile);
  }

  /**
   * The same among the indexes of a sealed window, packed or not, from the start of a tile up to
   * but not {@code to}.
   */
  List<StoredLeaf> readableIn(long window, int from, int to) {
    try {
      return store.reader(window).leaves(from, to);
    } catch (DamagedException damage) {
      long first = Windows.firstSlot(window);
      List<StoredLeaf> readable =
          LongStream.iterate(first + from, tile -> tile < first + to, tile -> tile + Tile.WIDTH)
              .boxed()
              .flatMap(tile -> readableIn(tile).stream())
              .toList();
      // Files that were dropped meanwhile would pass for lost entries.
      if (window < store.packed.saved().windows()) {
        throw damage;
      }
      return readable;
    }
  }

  /** Where a slot's entry starts, if its tile or the entry before says. */
  OptionalLong sureStart(long slot) {
    long tile = slot - slot % Tile.WIDTH;
    if (slot > tile) {
      return readableIn(tile).stream()
          .filter(leaf -> leaf.slot() == slot - 1)
          .mapToLong(
              leaf ->
                  leaf.position() + SegmentedFile.span(store.entries.read(leaf.position()).length))
          .findFirst();
    }
    LeafTile own = leafTile(tile);
    boolean unsure =
        own.isUnknown(0)
            && before(tile)
                .map(this::leafTile)
                .filter(its -> its.isUnknown(its.size() - 1))
                .isPresent();
    return unsure ? OptionalLong.empty() : OptionalLong.of(own.start());
  }

  /** The end of the first run of bad entries from a slot on, within its tile, if that is sure. */
  Optional<Boundary> endOfDamageFrom(long slot) {
    long tile = slot - slot % Tile.WIDTH;
    long next = slot;
    for (StoredLeaf leaf : readableIn(tile)) {
      if (leaf.slot() > next) {
        return Optional.of(new Boundary(leaf.slot(), leaf.position()));
      }
      next = Math.max(next, leaf.slot() + 1);
    }
    LeafTile own = leafTile(tile);
    boolean unsure =
        own.isUnknown(own.size() - 1)
            && after(tile).filter(its -> sureStart(its).isPresent()).isEmpty();
    return unsure ? Optional.empty() : Optional.of(new Boundary(tile + own.size(), own.end()));
  }

  /** With voids. */
  Subtrees tree(long window) {
    return new Tree(window, store.sealed(window));
  }

  /** The sound tiles on both sides of a run of bad ones say where its entries lie. */
  private LeafTile rebuildAround(long tile) {
    Deque<Long> run = new ArrayDeque<>(List.of(tile));
    long position =
        extend(tile, this::before, run::addFirst)
            .map(LeafTile::end)
            .orElseGet(() -> packedBefore(tile).entriesEnd());
    long end =
        extend(tile, this::after, run::addLast)
            .map(LeafTile::start)
            .orElseGet(() -> endOfNewest(run.getLast()));
    for (long each : run) {
      LeafTile next = rebuild(each, position, end);
      rebuilt.put(each, next);
      position = next.end();
    }
    return Objects.requireNonNull(rebuilt.get(tile));
  }

  private long endOfNewest(long tile) {
    return store.endOfSealed().stream()
        .filter(_ -> after(tile).isEmpty())
        .findFirst()
        .orElseThrow(() -> new DamagedException("The newest tile cannot be read."));
  }

  private Optional<LeafTile> extend(
      long from, LongFunction<Optional<Long>> step, Consumer<Long> bad) {
    for (Optional<Long> at = step.apply(from); at.isPresent(); at = step.apply(at.get())) {
      Optional<LeafTile> sound = stored(at.get());
      if (sound.isPresent()) {
        return sound;
      }
      bad.accept(at.get());
    }
    return Optional.empty();
  }

  private LeafTile rebuild(long first, long start, long end) {
    var tile = new LeafTile(start);
    for (long slot = first, last = endOf(first) - 1; slot <= last; slot++) {
      long position = tile.end();
      Optional<StoredLeaf> next = store.lost.nextReadable(position, end);
      if (next.isPresent() && next.get().slot() == slot) {
        tile.add(
            Merkle.leaf(next.get().bytes().array()),
            SegmentedFile.span(store.entries.read(position).length));
      } else {
        tile.add(
            Block.UNKNOWN, Math.toIntExact(next.map(StoredLeaf::position).orElse(end) - position));
      }
    }
    return tile;
  }

  private Optional<Long> before(long tile) {
    if (Windows.indexOf(tile) > 0) {
      return Optional.of(tile - Tile.WIDTH);
    }
    for (long window = Windows.windowOf(tile) - 1;
        window >= packedBefore(tile).windows();
        window--) {
      int last = store.sealed(window).used() - 1;
      if (last >= 0) {
        return Optional.of(Windows.firstSlot(window) + last - last % Tile.WIDTH);
      }
    }
    return Optional.empty();
  }

  Optional<Long> after(long tile) {
    long window = Windows.windowOf(tile);
    return Windows.indexOf(tile) + Tile.WIDTH < store.sealed(window).used()
        ? Optional.of(tile + Tile.WIDTH)
        : LongStream.range(window + 1, store.sealedWindows())
            .filter(later -> store.sealed(later).used() > 0)
            .mapToObj(Windows::firstSlot)
            .findFirst();
  }

  private PackedMark packedBefore(long tile) {
    PackedMark added = store.packed.added();
    return Windows.windowOf(tile) >= added.windows() ? added : store.packed.saved();
  }

  private Optional<LeafTile> stored(long tile) {
    return record(store.sealed(Windows.windowOf(tile)), 0, Windows.indexOf(tile) / Tile.WIDTH)
        .map(LeafTile::new);
  }

  private Optional<byte[]> record(SealedWindow sealed, int tier, long index) {
    try {
      return Optional.of(
          store.tiles.read(sealed.tileAt(tier, index), sealed.tileBytes(tier, index)));
    } catch (DamagedException nowAmongTheFlaws) {
      return Optional.empty();
    }
  }

  private final class Tree implements Subtrees {
    private record Node(int level, long index) {}

    private final long window;
    private final SealedWindow sealed;
    private final Map<Node, Hash> known = new HashMap<>();

    Tree(long window, SealedWindow sealed) {
      this.window = window;
      this.sealed = sealed;
    }

    @Override
    public Hash hash(int level, long index) {
      if (index << level >= sealed.used()) {
        return Windows.voidSubtree(level);
      }
      var node = new Node(level, index);
      if (!known.containsKey(node)
          && level % Tile.HEIGHT == 0
          && level / Tile.HEIGHT < SealedWindow.tiers(sealed.used())) {
        load(level / Tile.HEIGHT, index / Tile.WIDTH);
      }
      Hash hash = known.get(node);
      if (hash == null) {
        List<Hash> below = List.of(hash(level - 1, 2 * index), hash(level - 1, 2 * index + 1));
        hash =
            below.contains(Block.UNKNOWN)
                ? Block.UNKNOWN
                : Merkle.node(below.getFirst(), below.getLast());
        known.put(node, hash);
      }
      return hash;
    }

    private void load(int tier, long index) {
      long first = index * Tile.WIDTH;
      Optional<byte[]> record =
          tier == 0
              ? Optional.of(leafTile(Windows.firstSlot(window) + first).toRecord())
              : record(sealed, tier, index);
      if (record.isPresent()) {
        Tile tile = SealedWindow.tile(tier, record.get());
        for (int at = 0; at < Tile.WIDTH; at++) {
          known.put(new Node(tier * Tile.HEIGHT, first + at), tile.hash(0, at));
        }
      }
    }
  }
}
