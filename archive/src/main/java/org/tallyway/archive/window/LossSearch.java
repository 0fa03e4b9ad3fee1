package org.tallyway.archive.window;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.loss.LostRuns;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.pack.PlacedEntry;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Leaf;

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
  private final Deque<LostTree> trees = new ArrayDeque<>();
  private final Pieces later;
  private final List<Loss> nodes = new ArrayList<>();

  /** With the window from which to look back for each. */
  private final Map<CutChains.Cut, Long> cuts = new LinkedHashMap<>();

  /** Such a loss may lie years back, so that reading all later entries would take days. */
  private final boolean isInObjects;

  private final int leavesAtFirst;
  private boolean goesByLeaves;
  private int countsPart;

  public LossSearch(WindowStore store, CountsMap counts, CutChains chains) {
    this.store = store;
    this.counts = counts;
    this.chains = chains;
    leavesAtFirst = store.writtenOff.leavesKnown();
    due = store.writtenOff.unsearched();
    isInObjects =
        due.runs().stream()
            .anyMatch(run -> store.writtenOff.hasBlock(run.first() - run.first() % Block.SLOTS));
    goesByLeaves = isInObjects;
    lost = new LostRuns(due.runs());
    due.windows().forEach(window -> trees.add(new LostTree(store, window)));
    // An entry that comes after the counts have been read follows one that they named.
    later =
        new Pieces(
            store,
            lost.all().stream().map(Loss.Slots::window).findFirst().orElse(Long.MAX_VALUE),
            Long.MAX_VALUE);
    countsPart = due.runs().isEmpty() ? CountsMap.PARTS : 0;
  }

  public Step step() {
    if (isInObjects && store.writtenOff.leavesKnown() > leavesAtFirst) {
      // The next search begins with those leaves, and may be far shorter.
      return new Step.Found(List.of());
    } else if (!trees.isEmpty()) {
      if (trees.getLast().window >= store.packed.saved().windows()) {
        return new Step.AwaitsSaves();
      } else if (!trees.getFirst().readMore()) {
        LostTree.Proven proven = trees.removeFirst().proven();
        nodes.addAll(proven.nodes());
        goesByLeaves &= proven.hasEveryLeaf();
      }
      return new Step.More();
    } else if (countsPart < CountsMap.PARTS) {
      return goesByLeaves ? cutsInLeaves() : cutsInCounts();
    }
    Optional<Pieces.Piece> piece = goesByLeaves ? Optional.empty() : later.next();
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

  /** The leaves name every account that the loss has cut. */
  private Step cutsInLeaves() {
    for (Loss.Slots run : lost.all()) {
      for (long slot = run.first(); slot < run.end(); slot++) {
        Leaf.wellFormed(store.writtenOff.leaf(slot).orElseThrow(), slot)
            .ifPresent(
                leaf -> noteCut(leaf.tag(), leaf.ordinal(), run.afterLink() + 1, run.window()));
      }
    }
    countsPart = CountsMap.PARTS;
    return new Step.More();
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
}
