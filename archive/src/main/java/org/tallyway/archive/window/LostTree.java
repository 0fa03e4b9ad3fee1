package org.tallyway.archive.window;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.window.Windows;

/**
 * The tree of a packed window with lost entries, worked out again from its leaves and from the
 * paths of its sound blocks. For one thread at a time.
 */
final class LostTree {
  /**
   * @param nodes the hashes above the lost leaves, and beside the lost blocks, that the root bears
   *     out
   * @param hasEveryLeaf whether it also bears out a receipt for each lost entry
   */
  record Proven(List<Loss> nodes, boolean hasEveryLeaf) {}

  private record Place(int level, int index) {}

  final long window;
  private final WindowStore store;
  private final WrittenOff writtenOff;
  private final long firstSlot;
  private final Pieces pieces;
  private final List<Hash> leaves = new ArrayList<>();
  private final Map<Place, Hash> sure = new HashMap<>();

  LostTree(WindowStore store, long window) {
    this.store = store;
    this.window = window;
    writtenOff = store.writtenOff;
    firstSlot = Windows.firstSlot(window);
    pieces = new Pieces(store, window, window + 1);
  }

  boolean readMore() {
    Optional<Pieces.Piece> next = pieces.next();
    next.ifPresent(
        piece -> {
          store
              .packed
              .provenPaths(window, piece.used(), piece.from(), piece.to())
              .forEach(this::takePath);
          leaves.addAll(store.packed.claimedHashes(window, piece.used(), piece.from(), piece.to()));
          pieces.passed(piece);
        });
    return next.isPresent();
  }

  private void takePath(int index, List<Hash> path) {
    for (int level = Tile.HEIGHT; level < Windows.BITS; level++) {
      sure.put(new Place(level, (index >> level) ^ 1), path.get(level));
    }
  }

  /** A missing or false leaf spoils the hashes above it, up to the first that a block gives. */
  Proven proven() {
    sure.put(new Place(Windows.BITS, 0), store.sealed(window).root());
    List<List<Hash>> rows = new ArrayList<>(List.of(leaves));
    for (int level = 1; level <= Windows.BITS; level++) {
      rows.add(rowAbove(rows.getLast(), level));
    }
    List<Loss> nodes = new ArrayList<>();
    var borneOut = new BitSet();
    borneOut.set(0);
    for (int level = Windows.BITS - 1; level >= 0; level--) {
      List<Hash> row = rows.get(level);
      BitSet above = borneOut;
      borneOut = new BitSet();
      for (int index = 0; index < row.size(); index++) {
        borneOut.set(
            index,
            sure.containsKey(new Place(level, index))
                || (above.get(index / 2)
                    && parent(row, level, index / 2).equals(rows.get(level + 1).get(index / 2))));
        if (borneOut.get(index) && level >= Tile.HEIGHT && isWanted(level, index)) {
          nodes.add(new Loss.Node(window, level, index, row.get(index)));
        }
      }
    }
    BitSet provenLeaves = borneOut;
    return new Proven(
        nodes,
        IntStream.range(0, leaves.size())
            .filter(index -> writtenOff.has(firstSlot + index))
            .allMatch(index -> provenLeaves.get(index) && hasReceiptOf(index)));
  }

  private boolean hasReceiptOf(int index) {
    return writtenOff
        .leaf(firstSlot + index)
        .filter(leaf -> Merkle.leaf(leaf.array()).equals(leaves.get(index)))
        .isPresent();
  }

  private boolean isWanted(int level, int index) {
    long from = firstSlot + ((long) index << level);
    long beside = firstSlot + ((long) (index ^ 1) << level);
    return writtenOff.hasAnyOf(from, from + (1L << level))
        || writtenOff.hasBlockAmong(beside, beside + (1L << level));
  }

  private List<Hash> rowAbove(List<Hash> below, int level) {
    return IntStream.range(0, Math.ceilDiv(below.size(), 2))
        .mapToObj(
            index ->
                Objects.requireNonNullElseGet(
                    sure.get(new Place(level, index)), () -> parent(below, level - 1, index)))
        .toList();
  }

  private static Hash parent(List<Hash> row, int level, int index) {
    Hash left = row.get(2 * index);
    Hash right = 2 * index + 1 < row.size() ? row.get(2 * index + 1) : Windows.voidSubtree(level);
    return left.equals(Block.UNKNOWN) || right.equals(Block.UNKNOWN)
        ? Block.UNKNOWN
        : Merkle.node(left, right);
  }
}
