package org.tallyway.archive.window;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.tallyway.archive.loss.LostLinks;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.pack.BlockSpan;
import org.tallyway.archive.pack.BlockWriter;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;

/**
 * Makes a lost block again from a watch's entries. Nobody need be trusted, since the result must
 * have the block's digest. A watch that has gone past a loss has other links, so those are worked
 * out here. For one block on one thread.
 */
public final class BlockRefill {
  private final WindowStore store;
  private final BlockSpan block;
  private final List<StoredEntry> offered;
  private final List<Hash> path;

  /**
   * @param records as {@link EntryRefill#recordsFrom} gave them, and as {@link #hasAll} has passed
   * @param path from the block's first leaf to its window's root
   */
  public BlockRefill(WindowStore store, BlockSpan block, List<Bytes> records, List<Hash> path) {
    this.store = store;
    this.block = block;
    this.path = path;
    offered =
        records.stream().limit(block.slots()).map(its -> StoredEntry.parse(its.array())).toList();
  }

  /** Whether the records, which begin at the block's first slot, have all of its entries. */
  public static boolean hasAll(BlockSpan block, List<Bytes> records) {
    return EntryRefill.wholeIn(block.firstSlot(), records.stream().limit(block.slots()).toList())
        == block.slots();
  }

  /** Empty if no way of linking the entries gives the block. It may throw {@link NotFetched}. */
  public Optional<Bytes> rebuild() {
    var search = new LinkSearch(store).before(block);
    return linkedBy(StoredEntry::previous).or(() -> linkedBy(theirs -> ownLink(theirs, search)));
  }

  /** An entry stores the write-off's link to a lost one, unless it came before that write-off. */
  private long ownLink(StoredEntry theirs, LinkSearch search) {
    Leaf leaf = theirs.leaf();
    LostLinks lost = store.writtenOff.links();
    long before = leaf.ordinal() - 1;
    Optional<Long> recorded = lost.recorded(leaf.tag(), before);
    if (recorded.isPresent()) {
      return recorded.get();
    } else if (store.writtenOff.hasLeafOf(leaf.tag(), before) && lost.areInForceAt(leaf.slot())) {
      return LostLinks.STAND_IN;
    }
    return search
        .linkOf(theirs)
        .map(link -> lost.storedIn(leaf.slot(), leaf.tag(), before, link))
        .orElse(LostLinks.STAND_IN);
  }

  private Optional<Bytes> linkedBy(ToLongFunction<StoredEntry> outsideTheBlock) {
    var writer = new BlockWriter(block.firstSlot(), block.position());
    Map<Hash, Long> newest = new HashMap<>();
    for (StoredEntry theirs : offered) {
      Leaf leaf = theirs.leaf();
      long link = StoredEntry.linkTo(writer.position());
      long previous =
          Optional.ofNullable(newest.put(leaf.tag(), link))
              .orElseGet(() -> leaf.ordinal() == 1 ? 0 : outsideTheBlock.applyAsLong(theirs));
      writer.add(new StoredEntry(previous, theirs.raw()));
    }
    return Optional.of(writer.finish(block.used(), this::hash))
        .filter(block::fits)
        .map(Bytes::wrap);
  }

  /** That of one of the block's tiles, or of a sibling above the block. */
  private Hash hash(int level, long index) {
    if (level > Tile.HEIGHT) {
      return path.get(level);
    }
    List<Hash> leaves =
        offered.stream()
            .skip(index * Tile.WIDTH % Block.SLOTS)
            .limit(Tile.WIDTH)
            .map(entry -> Merkle.leaf(entry.raw().leaf().array()))
            .toList();
    return new Tile(leaves, Windows::voidSubtree).root();
  }
}
