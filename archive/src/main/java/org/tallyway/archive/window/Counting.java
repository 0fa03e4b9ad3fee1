package org.tallyway.archive.window;

import java.util.List;
import java.util.Optional;
import org.tallyway.archive.counts.Latest;
import org.tallyway.archive.counts.Tally;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.store.Batch;

/**
 * Works out what entries mean for the counts and the index. A tag's count is its highest ordinal in
 * a well-formed leaf, and only a leaf that raises the count joins the tag's chain.
 */
public final class Counting {
  private final Tally tally;
  private Batch anchors = new Batch();
  private boolean lacksEntries;

  public Counting(Tally tally) {
    this.tally = tally;
  }

  /** Counts leaves that are stored already, and ends the tally's open window. */
  public WindowWriter.Closed countAndClose(List<StoredLeaf> leaves) {
    tally.expect(
        leaves.stream()
            .flatMap(stored -> Leaf.wellFormed(stored.bytes(), stored.slot()).stream())
            .map(Leaf::tag)
            .toList());
    for (StoredLeaf stored : leaves) {
      var _ = countAny(stored.bytes(), stored.slot(), stored.position());
    }
    return close();
  }

  void lackEntries() {
    lacksEntries = true;
  }

  /** Counts the bytes that are stored at a position, and returns them if they are well formed. */
  Optional<Leaf> countAny(Bytes bytes, long slot, long position) {
    Optional<Leaf> leaf = Leaf.wellFormed(bytes, slot);
    leaf.ifPresentOrElse(sound -> count(sound, position), () -> noteMalformed(bytes, slot));
    return leaf;
  }

  /** Counts a leaf that is stored at a position, and returns where its tag stood before. */
  Latest count(Leaf leaf, long position) {
    Latest before = tally.get(leaf.tag());
    if (!lacksEntries || leaf.ordinal() <= before.count()) {
      MisnumberedIndex.note(anchors, leaf, before.count());
    }
    if (leaf.ordinal() > before.count()) {
      long link = StoredEntry.linkTo(position);
      tally.set(leaf.tag(), leaf.ordinal(), link);
      if (leaf.ordinal() % OrdinalIndex.ANCHOR_EVERY == 0) {
        OrdinalIndex.anchor(anchors, leaf.tag(), leaf.ordinal(), link);
      }
    }
    return before;
  }

  void noteMalformed(Bytes bytes, long slot) {
    Leaf.tagged(bytes, slot).ifPresent(leaf -> MisnumberedIndex.note(anchors, leaf, 0));
  }

  /** Ends the tally's open window. */
  WindowWriter.Closed close() {
    var closed = new WindowWriter.Closed(tally.window(), tally.close(), anchors);
    anchors = new Batch();
    return closed;
  }
}
