package org.tallyway.archive.window;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.loss.LostRuns;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.pack.BlockSpan;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.pack.PackedMark;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.window.Windows;

/**
 * Finds the entries that this replica cannot read and that no other copy has, and what it alone may
 * know of them. It changes nothing. One thread at a time takes its steps. A step that throws may be
 * taken again.
 */
public final class LossSurvey {
  /** They must fit one message between replicas. The next survey gives more. */
  private static final int MOST_RECEIPTS = 10_000;

  /** What a step came to. */
  public sealed interface Step {
    /** Take the next at once. */
    record More() implements Step {}

    /** The owner has yet to seek what {@link LastResort} wants. */
    record Seeking() implements Step {}

    /**
     * @param lines would write off all that was found, in the order in which they must come
     * @param watchWasSilent whether a watch that may have some of it did not answer
     */
    record Found(List<Loss> lines, boolean watchWasSilent) implements Step {}
  }

  private final WindowStore store;
  private final CountsMap counts;
  private final ShownLeaves shown;
  private final long fromWindow;
  private final List<Loss> newest = new ArrayList<>();
  private final NavigableMap<Long, BlockSpan> lostBlocks = new TreeMap<>();
  private @Nullable Pass pass;
  private int countsPart;

  public LossSurvey(WindowStore store, CountsMap counts, ShownLeaves shown, long fromWindow) {
    this.store = store;
    this.counts = counts;
    this.shown = shown;
    this.fromWindow = fromWindow;
    store.lastResort.forgetSought();
  }

  /**
   * Takes the blocks of objects that nobody has. A step that needs another such block throws {@link
   * NotFetched} until it is given here.
   */
  public void takeLost(List<BlockSpan> blocks) {
    lostBlocks.clear();
    blocks.forEach(block -> lostBlocks.put(block.firstSlot(), block));
  }

  public Step step() {
    if (pass == null) {
      if (store.lastResort.wanted().isPresent()) {
        return new Step.Seeking();
      }
      pass = new Pass();
    }
    if (pass.readMore()) {
      return new Step.More();
    } else if (pass.lacksUnsought) {
      pass = null;
      return new Step.Seeking();
    }
    var lost = new LostRuns(pass.runs);
    if (!pass.runs.isEmpty() && countsPart < CountsMap.PARTS) {
      counts
          .provenRows(countsPart++, link -> lost.around(link).isPresent())
          .rows()
          .forEach(
              (tag, latest) -> newest.add(new Loss.Newest(tag, latest.count(), latest.link())));
      return new Step.More();
    }
    return new Step.Found(lines(lost), pass.watchWasSilent);
  }

  /** The slots come last, since a replica acts on them at once. */
  private List<Loss> lines(LostRuns lost) {
    WrittenOff earlier = store.writtenOff;
    List<Loss> lines = new ArrayList<>(newest);
    lost.all().stream()
        .map(run -> run.window() + 1)
        .filter(end -> end > store.packed.added().windows())
        .max(Comparator.naturalOrder())
        .ifPresent(end -> lines.add(new Loss.ObjectEnd(end)));
    store.packed.badObjects().stream()
        .flatMap(bad -> bad.writtenOffBlocks().stream())
        .filter(block -> !earlier.hasAll(block.firstSlot(), block.firstSlot() + block.slots()))
        .forEach(block -> lostBlocks.put(block.firstSlot(), block));
    shown
        .receipts(
            slot ->
                (lost.has(slot) || isInLostBlock(slot) || earlier.has(slot))
                    && earlier.leaf(slot).isEmpty(),
            MOST_RECEIPTS)
        .forEach(part -> lines.add(new Loss.Receipt(part)));
    lostBlocks.keySet().forEach(slot -> lines.add(new Loss.WholeBlock(slot)));
    lostBlocks.values().forEach(block -> lines.addAll(runsIn(block)));
    lines.addAll(lost.all());
    return lines;
  }

  /** Those of its slots that an earlier write-off has not taken. */
  private List<Loss.Slots> runsIn(BlockSpan block) {
    List<Loss.Slots> runs = new ArrayList<>();
    long beforeLink = StoredEntry.linkTo(block.endPosition());
    for (long slot = block.firstSlot(); slot < block.firstSlot() + block.slots(); slot++) {
      if (!store.writtenOff.has(slot)) {
        long first =
            !runs.isEmpty() && runs.getLast().end() == slot ? runs.removeLast().first() : slot;
        runs.add(new Loss.Slots(first, (int) (slot + 1 - first), block.position(), beforeLink));
      }
    }
    return runs;
  }

  private boolean isInLostBlock(long slot) {
    return lostBlocks.containsKey(slot - slot % Block.SLOTS);
  }

  /** One reading of the windows. What it lacks is then sought, and another begins. */
  private final class Pass {
    final List<Loss.Slots> runs = new ArrayList<>();
    boolean lacksUnsought;
    boolean watchWasSilent;

    private final TileSalvage tiles = new TileSalvage(store);
    private final Pieces pieces;

    /** Those since the last readable entry, whose links have no upper bound yet. */
    private final List<Loss.Slots> open = new ArrayList<>();

    private long lastLink;

    Pass() {
      PackedMark packed = store.packed.saved();
      pieces = new Pieces(store, Math.min(fromWindow, packed.windows()), store.sealedWindows());
      lastLink =
          fromWindow < packed.windows()
              ? store.packed.positionBefore(fromWindow)
              : packed.entriesEnd();
    }

    boolean readMore() {
      Optional<Pieces.Piece> next = pieces.next();
      if (next.isEmpty()) {
        closeBefore(store.nextLink());
        return false;
      }
      Pieces.Piece piece = next.get();
      long slot = piece.firstSlot();
      for (StoredLeaf leaf : readableIn(piece)) {
        LongStream.range(slot, leaf.slot()).forEach(this::lacks);
        closeBefore(leaf.link());
        lastLink = leaf.link();
        slot = leaf.slot() + 1;
      }
      LongStream.range(slot, piece.endSlot()).forEach(this::lacks);
      pieces.passed(piece);
      return true;
    }

    private List<StoredLeaf> readableIn(Pieces.Piece piece) {
      if (lostBlocks.subMap(piece.firstSlot(), piece.endSlot()).isEmpty()) {
        return tiles.readableIn(piece.window(), piece.from(), piece.to());
      }
      List<Integer> starts =
          IntStream.iterate(piece.from(), from -> from < piece.to(), from -> from + Block.SLOTS)
              .filter(from -> !isInLostBlock(Windows.firstSlot(piece.window()) + from))
              .boxed()
              .toList();
      return NotFetched.each(
              starts,
              from ->
                  tiles.readableIn(piece.window(), from, Math.min(piece.to(), from + Block.SLOTS)))
          .stream()
          .flatMap(List::stream)
          .toList();
    }

    private void lacks(long slot) {
      if (store.writtenOff.has(slot)
          || isInLostBlock(slot)
          || store.writtenOff.hasBlock(slot - slot % Block.SLOTS)) {
        return;
      }
      boolean isPacked = Windows.windowOf(slot) < store.packed.saved().windows();
      long tile = slot - slot % Tile.WIDTH;
      lacksUnsought |= !isPacked && !store.lastResort.isBeyondHelp(tile);
      watchWasSilent |= !isPacked && store.lastResort.wasWatchSilentOn(tile);
      long first =
          !open.isEmpty() && open.getLast().end() == slot && Windows.indexOf(slot) > 0
              ? open.removeLast().first()
              : slot;
      open.add(new Loss.Slots(first, (int) (slot + 1 - first), lastLink, 0));
    }

    private void closeBefore(long link) {
      open.forEach(
          run -> runs.add(new Loss.Slots(run.first(), run.count(), run.afterLink(), link)));
      open.clear();
    }
  }
}
