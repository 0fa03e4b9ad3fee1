package org.tallyway.archive.window;

import java.util.Optional;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.counts.Latest;
import org.tallyway.archive.counts.Tally;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * Works out what entries mean for the counts and the index. A tag's count is its highest ordinal in
 * a well-formed leaf, and only a leaf that raises the count joins the tag's chain.
 */
public final class Counting {
  /** A recount seals the counts after this many entries, since it needs only the last root. */
  private static final int ENTRIES_IN_STEP = 1 << 18;

  private final Tally tally;
  private Batch anchors = new Batch();
  private boolean lacksEntries;

  Counting(Tally tally) {
    this.tally = tally;
  }

  /** Fills an empty map and an empty index from the entries of every sealed window. */
  public static void recount(WindowStore store, CountsMap counts, KeyValue index) {
    var counting = new Counting(new Tally(counts));
    long position = 0;
    long entries = 0;
    for (long window = 0; window < store.sealedWindows(); window++) {
      int used = store.sealed(window).used();
      for (int i = 0; i < used; i++) {
        byte[] record = store.entries.read(position);
        var _ =
            counting.countAny(
                StoredEntry.parse(record).raw().leaf(), Windows.firstSlot(window) + i, position);
        position += SegmentedFile.span(record.length);
        if (++entries % ENTRIES_IN_STEP == 0) {
          counting.closeInto(counts, index);
        }
      }
    }
    counting.closeInto(counts, index);
  }

  private void closeInto(CountsMap counts, KeyValue index) {
    WindowWriter.Closed closed = close();
    index.write(closed.anchors());
    var _ = counts.seal(closed.counts());
    counts.forgetBefore(closed.window());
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
        OrdinalIndex.anchor(anchors, leaf, link);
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
