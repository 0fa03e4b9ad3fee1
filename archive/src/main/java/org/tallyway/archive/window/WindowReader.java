package org.tallyway.archive.window;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.pack.PackedWindows;
import org.tallyway.archive.pack.PlacedEntry;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.pack.WindowSlots;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.store.DamagedException;

/**
 * Reads one window for one request, on one thread. A read of a packed window may throw {@link
 * NotFetched}.
 */
public final class WindowReader {
  private final long window;
  private final int used;
  private final PackedWindows packed;
  private WindowSlots slots;

  WindowReader(long window, int used, RecentWindow recent, PackedWindows packed) {
    this.window = window;
    this.used = used;
    this.packed = packed;
    slots = isPacked() ? packed.window(window, used) : recent;
  }

  /** What stands at an index, unless it is unused or only its hash is held. */
  public Optional<RawEntry> entry(int index) {
    return entries(index, 1).stream().findFirst();
  }

  /**
   * Up to {@code limit} entries from an index on, ending at the first that is unused or not held.
   */
  public List<RawEntry> entries(int firstIndex, int limit) {
    return stored(firstIndex, limit).stream().map(StoredEntry::raw).toList();
  }

  List<StoredEntry> stored(int firstIndex, int limit) {
    var found = new ArrayList<StoredEntry>();
    for (PlacedEntry entry : held(firstIndex, (int) Math.min(used, (long) firstIndex + limit))) {
      if (Windows.indexOf(entry.slot()) == firstIndex + found.size()) {
        found.add(entry.stored());
      }
    }
    return found;
  }

  /** Every leaf whose entry is held, in order. */
  List<StoredLeaf> leaves() {
    var leaves = new ArrayList<StoredLeaf>();
    for (int first = 0; first < used; first += Block.SLOTS) {
      leaves.addAll(leaves(first, Math.min(used, first + Block.SLOTS)));
    }
    return leaves;
  }

  /** The same among the used indexes from {@code from} up to but not {@code to}. */
  List<StoredLeaf> leaves(int from, int to) {
    return held(from, to).stream()
        .map(entry -> new StoredLeaf(entry.slot(), entry.stored().raw().leaf(), entry.position()))
        .toList();
  }

  /** The leaf at an index, which is a void past the used slots. Empty if only its hash is held. */
  public Optional<Bytes> leaf(int index) {
    return index >= used ? Optional.of(Windows.VOID_LEAF) : entry(index).map(RawEntry::leaf);
  }

  /** Whether these bytes are the leaf at a used index, even if its entry is lost. */
  public boolean holds(int index, Bytes leaf) {
    return index < used && leafHash(index).equals(Merkle.leaf(leaf.array()));
  }

  /** That of a used index, even if its entry is lost. */
  public Hash leafHash(int index) {
    return withTree(List.of(index), tree -> tree.hash(0, index));
  }

  /** The hashes of a sealed window's leaves at some indexes, which must rise. */
  public List<Hash> leafHashes(List<Integer> indexes) {
    List<Integer> filled = indexes.stream().filter(index -> index < used).toList();
    var hashes = new ArrayList<Hash>(indexes.size());
    if (!isPacked()) {
      hashes.addAll(
          withTree(filled, tree -> filled.stream().map(index -> tree.hash(0, index)).toList()));
    } else if (!filled.isEmpty()) {
      // An object stores no leaf's hash.
      int first = filled.getFirst();
      List<RawEntry> run = entries(first, filled.getLast() - first + 1);
      filled.forEach(index -> hashes.add(Merkle.leaf(run.get(index - first).leaf().array())));
    }
    hashes.addAll(Collections.nCopies(indexes.size() - filled.size(), Windows.voidSubtree(0)));
    return hashes;
  }

  /** A sealed window's proof for some of its leaves. */
  public WindowProof prove(List<WindowProof.Placed> leaves) {
    List<Integer> endsOfRuns =
        IntStream.range(0, leaves.size())
            .filter(
                i ->
                    i == 0
                        || i == leaves.size() - 1
                        || leaves.get(i + 1).index() - leaves.get(i - 1).index() > 2)
            .mapToObj(i -> leaves.get(i).index())
            .toList();
    return withTree(endsOfRuns, tree -> WindowProof.of(leaves, used, tree));
  }

  /** A sealed window's 20 hashes from a slot to its root, leaf first. */
  public List<Hash> path(int index) {
    return withTree(
        List.of(index),
        tree -> Merkle.inclusionPath(index, Windows.SIZE, Windows.withVoids(used, tree)));
  }

  /** A sealed window's frontier. */
  public Frontier frontier() {
    return withTree(List.of(used), tree -> Frontier.of(used, tree));
  }

  List<PlacedEntry> held(int from, int to) {
    return from < to ? read(() -> slots.held(from, to)) : List.of();
  }

  private <T> T withTree(List<Integer> around, Function<Subtrees, T> use) {
    return read(() -> use.apply(slots.treeAround(around)));
  }

  /** The recent files may be dropped in the middle of a read, which is no damage. */
  private <T> T read(Supplier<T> step) {
    try {
      return step.get();
    } catch (DamagedException damage) {
      if (!(slots instanceof RecentWindow) || !isPacked()) {
        throw damage;
      }
      slots = packed.window(window, used);
      return step.get();
    }
  }

  private boolean isPacked() {
    return window < packed.saved().windows();
  }
}
