package org.tallyway.archive.window;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.loss.LostRuns;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.pack.PlacedEntry;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;

/**
 * Finds what follows from the newest lines of the write-offs, so that no demand has to wait for it:
 * the hashes above the lost leaves, and every entry that a lost one has cut off from its account.
 * That needs no leaf, since an account's next entry or its count still leads into the loss. One
 * thread at a time takes its steps. A step that throws may be taken again.
 */
public final class LossSearch {
  /** What a step came to. */
  public sealed interface Step {
    /** Take the next at once. */
    record More() implements Step {}

    /** The lost windows are packed, and then read, only as the archive is saved. */
    record AwaitsSaves() implements Step {}

    /** It waits for other work of the archive. */
    record Waiting() implements Step {}

    /** The record's next lines. */
    record Found(List<Loss> lines) implements Step {}
  }

  private final WindowStore store;
  private final CountsMap counts;
  private final CutChains chains;
  private final WrittenOff.Unsearched due;
  private final LostRuns lost;
  private final Deque<Tree> trees = new ArrayDeque<>();
  private final Pieces later;
  private final List<Loss> nodes = new ArrayList<>();

  /** With the window from which to look back for each. */
  private final Map<CutChains.Cut, Long> cuts = new LinkedHashMap<>();

  private int countsPart;

  public LossSearch(WindowStore store, CountsMap counts, CutChains chains) {
    this.store = store;
    this.counts = counts;
    this.chains = chains;
    due = store.writtenOff.unsearched();
    lost = new LostRuns(due.runs());
    due.windows().forEach(window -> trees.add(new Tree(window)));
    // An entry that comes after the counts have been read follows one that they named.
    later =
        new Pieces(
            store,
            lost.all().stream().map(Loss.Slots::window).findFirst().orElse(Long.MAX_VALUE),
            Long.MAX_VALUE);
    countsPart = due.runs().isEmpty() ? CountsMap.PARTS : 0;
  }

  public Step step() {
    if (!trees.isEmpty()) {
      if (trees.getLast().window >= store.packed.saved().windows()) {
        return new Step.AwaitsSaves();
      } else if (!trees.getFirst().readMore()) {
        trees.removeFirst().addLostNodes();
      }
      return new Step.More();
    } else if (countsPart < CountsMap.PARTS) {
      return cutsInCounts();
    }
    Optional<Pieces.Piece> piece = later.next();
    if (piece.isPresent()) {
      cutsIn(piece.get());
      return new Step.More();
    }
    cuts.forEach(chains::search);
    if (!chains.hasSought(cuts.keySet())) {
      return new Step.Waiting();
    }
    List<Loss> lines = new ArrayList<>(nodes);
    cuts.keySet().stream().flatMap(chains::bridgesBelow).distinct().forEach(lines::add);
    lines.add(new Loss.Searched(due.lines()));
    return new Step.Found(lines);
  }

  /** Pages that nobody lends may never come, and no demand about them could be answered anyway. */
  private Step cutsInCounts() {
    CountsMap.Proven part = counts.provenRows(countsPart, this::mayBeLost);
    if (part.anyDoubted()) {
      return new Step.Waiting();
    }
    part.rows()
        .forEach(
            (tag, latest) ->
                noteCut(tag, latest.count(), latest.link(), store.sealedWindows() - 1));
    countsPart++;
    return new Step.More();
  }

  private void cutsIn(Pieces.Piece piece) {
    for (PlacedEntry entry : store.reader(piece.window()).held(piece.from(), piece.to())) {
      long link = entry.stored().previous();
      if (mayBeLost(link)) {
        Leaf leaf = entry.stored().leaf();
        noteCut(leaf.tag(), leaf.ordinal() - 1, link, piece.window());
      }
    }
    later.passed(piece);
  }

  private boolean mayBeLost(long link) {
    return lost.around(link).isPresent() || StoredEntry.isUnknown(link);
  }

  /** A search for an entry that is itself lost would read all history. */
  private void noteCut(Hash tag, long ordinal, long link, long latestWindow) {
    long lowest = ordinal;
    while (store.writtenOff.hasLeafOf(tag, lowest - 1)) {
      lowest--;
    }
    if (lowest > 1) {
      Optional<Loss.Slots> run = lost.around(link).filter(_ -> !StoredEntry.isUnknown(link));
      cuts.merge(
          new CutChains.Cut(tag, lowest),
          run.map(Loss.Slots::window).orElse(latestWindow),
          Math::max);
    }
  }

  /** The tree of a window with lost entries, from its leaves up. */
  private final class Tree {
    final long window;
    private final Pieces pieces;
    private final List<Hash> leaves = new ArrayList<>();

    Tree(long window) {
      this.window = window;
      pieces = new Pieces(store, window, window + 1);
    }

    boolean readMore() {
      Optional<Pieces.Piece> next = pieces.next();
      next.ifPresent(
          piece -> {
            leaves.addAll(
                store.packed.claimedHashes(window, piece.used(), piece.from(), piece.to()));
            pieces.passed(piece);
          });
      return next.isPresent();
    }

    /**
     * Only the root shows that they are right, so one missing or false leaf leaves them all out.
     */
    void addLostNodes() {
      List<Loss> above = new ArrayList<>();
      long first = Windows.firstSlot(window);
      List<Hash> row = leaves;
      for (int level = 1; level <= Windows.BITS; level++) {
        List<Hash> below = row;
        Hash empty = Windows.voidSubtree(level - 1);
        row =
            IntStream.range(0, Math.ceilDiv(below.size(), 2))
                .mapToObj(
                    i ->
                        Merkle.node(
                            below.get(2 * i),
                            2 * i + 1 < below.size() ? below.get(2 * i + 1) : empty))
                .toList();
        for (int index = 0; level >= Tile.HEIGHT && index < row.size(); index++) {
          long from = first + ((long) index << level);
          if (store.writtenOff.hasAnyOf(from, from + (1L << level))) {
            above.add(new Loss.Node(window, level, index, row.get(index)));
          }
        }
      }
      if (row.equals(List.of(store.sealed(window).root()))) {
        nodes.addAll(above);
      }
    }
  }
}
