package org.tallyway.archive.pack;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.window.Windows;

/** One packed window, for one request on one thread. Any read may throw {@link NotFetched}. */
final class PackedWindow implements WindowSlots, Windows.Filled {
  /** A value, so that a request that wants it many times has it decoded once. */
  private record Run(long from, long to) implements Function<Block, List<PackedSlot>> {
    @Override
    public List<PackedSlot> apply(Block block) {
      return block.slots(from, to);
    }
  }

  private record NoLinks() implements Predicate<StoredEntry> {
    @Override
    public boolean test(StoredEntry entry) {
      return false;
    }
  }

  private final PackedWindows packed;
  private final long firstSlot;
  private final int used;
  private final TreeMap<Long, PackedSlot> loaded = new TreeMap<>();

  /** The last block that turned out not to be local. */
  private @Nullable BlockPlace lacked;

  PackedWindow(PackedWindows packed, long window, int used) {
    this.packed = packed;
    this.used = used;
    firstSlot = Windows.firstSlot(window);
  }

  @Override
  public List<PlacedEntry> held(int from, int to) {
    return slots(from, to).flatMap(slot -> slot.entry().stream()).toList();
  }

  Stream<PackedSlot> slots(int from, int to) {
    List<Integer> starts =
        IntStream.iterate(from, start -> start < to, PackedWindow::blockEnd).boxed().toList();
    return NotFetched.each(starts, start -> load(start, Math.min(to, blockEnd(start)))).stream()
        .flatMap(List::stream);
  }

  @Override
  public Subtrees treeAround(List<Integer> indexes) {
    if (used > 0) {
      var _ = NotFetched.each(indexes, index -> slot(Math.min(index, used - 1)));
    }
    return this;
  }

  /**
   * A node is in the path of any slot under its sibling, and follows from that of any under itself.
   */
  @Override
  public Hash hash(int level, long index) {
    if (index << level >= used) {
      return Windows.voidSubtree(level);
    }
    return loadedUnder(level, index ^ 1)
        .map(beside -> beside.path().get(level))
        .orElseGet(
            () ->
                loadedUnder(level, index)
                    .orElseGet(() -> provenSlot((int) (index << level)))
                    .ancestor(level));
  }

  private Optional<PackedSlot> loadedUnder(int level, long index) {
    return Optional.ofNullable(loaded.ceilingEntry(index << level))
        .filter(next -> next.getKey() >> level == index)
        .map(Map.Entry::getValue)
        .filter(PackedSlot::hasProof);
  }

  private PackedSlot provenSlot(int index) {
    return Optional.of(slot(index)).filter(PackedSlot::hasProof).orElseThrow(packed::neverComes);
  }

  private PackedSlot slot(int index) {
    return loadedUnder(0, index).orElseGet(() -> load(index, index + 1).getFirst());
  }

  /** The proof of a run needs only the paths of its ends. */
  private List<PackedSlot> load(int from, int to) {
    List<PackedSlot> slots =
        packed
            .cache
            .slots(firstSlot + from, firstSlot + to)
            .orElseGet(() -> read(firstSlot + from, firstSlot + to));
    loaded.put((long) from, slots.getFirst());
    loaded.put(to - 1L, slots.getLast());
    return slots;
  }

  private List<PackedSlot> read(long from, long to) {
    Optional<Block> open = packed.opened.holding(from);
    if (open.isPresent()) {
      return PackedWindows.part(open.get(), new Run(from, to));
    }
    BlockPlace place = lacked;
    Optional<Block> local = Optional.empty();
    if (place == null || !place.holds(from)) {
      place = packed.lastBlockWhere(row -> row.firstSlot() <= from);
      local = packed.local(place);
      lacked = local.isEmpty() ? place : null;
    }
    return packed.part(local, new NotFetched.Want(place, new Run(from, to), new NoLinks()));
  }

  private static int blockEnd(int index) {
    return index - index % Block.SLOTS + Block.SLOTS;
  }
}
