package org.tallyway.archive.window;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.counts.Latest;
import org.tallyway.archive.counts.Tally;
import org.tallyway.archive.loss.LostLinks;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.store.Batch;

/** Fills the open window, on one thread. It takes any bytes. */
public final class WindowWriter {
  /** What a closed window leaves for the thread that seals. */
  public record Closed(long window, CountsMap.Changes counts, Batch anchors) {}

  private record Suspect(Leaf leaf, Latest before) {}

  private final WindowStore store;
  private final Tally tally;
  private final Counting counting;
  private OpenWindow open;
  private boolean hasUnheld;
  private boolean orderly;
  private volatile long writtenBelow;

  /**
   * Takes up the window that was open at a mark, by reading its entries again.
   *
   * @param orderly what {@link #isOrderly} was at the mark. If so, no count is read.
   * @param replayed told of each well-formed leaf in that window
   */
  public WindowWriter(
      WindowStore store,
      Tally tally,
      WindowStore.Mark mark,
      boolean orderly,
      Consumer<Leaf> replayed) {
    this.orderly = orderly || mark.openAt() == mark.entriesSize();
    this.store = store;
    this.tally = tally;
    counting = new Counting(tally);
    open = store.open(tally.window(), mark.openAt());
    for (long position = mark.openAt(); position < mark.entriesSize(); ) {
      byte[] record = store.entries.read(position);
      StoredEntry stored = StoredEntry.parse(record);
      Bytes bytes = stored.raw().leaf();
      Leaf.wellFormed(bytes, nextSlot())
          .filter(_ -> orderly)
          .ifPresent(
              leaf -> tally.assume(leaf.tag(), new Latest(leaf.ordinal() - 1, stored.previous())));
      counting.countAny(bytes, nextSlot(), position).ifPresent(replayed);
      open.add(Merkle.leaf(bytes.array()), SegmentedFile.span(record.length));
      position += SegmentedFile.span(record.length);
    }
    writtenBelow = nextSlot();
  }

  /** Every entry below this slot can be read. Any thread may ask. */
  public long writtenBelow() {
    return writtenBelow;
  }

  public long window() {
    return tally.window();
  }

  public int used() {
    return open.used();
  }

  /** Whether each well-formed leaf of the open window shows where its tag stood before it. */
  public boolean isOrderly() {
    return orderly;
  }

  public int rowsBeside(Hash tag) {
    return tally.rowsBeside(tag);
  }

  public List<Misnumbered> append(List<RawEntry> entries) {
    requireRoom(entries.size());
    var records = new ArrayList<byte[]>(entries.size());
    var suspects = new ArrayList<Suspect>();
    long slot = nextSlot();
    long position = store.entries.size();
    var leaves = new ArrayList<Optional<Leaf>>(entries.size());
    var tags = new ArrayList<Hash>(entries.size());
    for (RawEntry entry : entries) {
      leaves.add(Leaf.wellFormed(entry.leaf(), slot++));
      leaves.getLast().ifPresent(leaf -> tags.add(leaf.tag()));
    }
    tally.expect(tags);
    LostLinks lostLinks = store.writtenOff.links();
    for (RawEntry entry : entries) {
      long previous = 0;
      Optional<Leaf> leaf = leaves.get(records.size());
      if (leaf.isPresent()) {
        Latest before = counting.count(leaf.get(), position);
        previous =
            lostLinks.storedIn(leaf.get().slot(), leaf.get().tag(), before.count(), before.link());
        orderly &= previous == before.link();
        if (leaf.get().ordinal() != before.count() + 1) {
          suspects.add(new Suspect(leaf.get(), before));
        }
      } else {
        counting.noteMalformed(entry.leaf(), nextSlot() + records.size());
      }
      byte[] record = new StoredEntry(previous, entry).toRecord();
      records.add(record);
      position += SegmentedFile.span(record.length);
    }
    store.entries.append(records);
    for (int i = 0; i < entries.size(); i++) {
      open.add(
          Merkle.leaf(entries.get(i).leaf().array()), SegmentedFile.span(records.get(i).length));
    }
    writtenBelow = nextSlot();
    orderly &= suspects.isEmpty();
    return suspects.stream().map(this::describe).toList();
  }

  public void appendHashOnly(Leaf leaf) {
    requireRoom(1);
    Latest before = tally.get(leaf.tag());
    Halt.check(
        leaf.slot() == nextSlot() && leaf.ordinal() == before.count() + 1,
        "a leaf without its entry must be the next in its window and for its tag");
    tally.set(leaf.tag(), leaf.ordinal(), before.link());
    open.add(leaf.hash(), 0);
    writtenBelow = nextSlot();
    hasUnheld = true;
  }

  public void lackEntries() {
    counting.lackEntries();
  }

  public void countLost(Hash tag, long after, long last) {
    Latest before = tally.get(tag);
    if (before.count() == after) {
      tally.set(tag, last, before.link());
    }
  }

  /** Ends the open window, and opens the next. */
  public Closed close() {
    Closed closed = counting.close();
    open = store.open(window(), store.entries.size());
    writtenBelow = nextSlot();
    hasUnheld = false;
    orderly = true;
    return closed;
  }

  /**
   * Notes how far the open window has come. Call the result on the thread that seals, once it has
   * sealed every window closed before now and no other.
   */
  public Supplier<WindowStore.Mark> mark() {
    Halt.check(!hasUnheld, "a window with leaves that lack entries is closed before it is saved");
    long openAt = open.start();
    long entriesSize = store.entries.size();
    return () -> store.mark(openAt, entriesSize);
  }

  private Misnumbered describe(Suspect suspect) {
    long link = suspect.before().link();
    return new Misnumbered(suspect.leaf(), suspect.before().count(), slotIfLocal(link), link);
  }

  private OptionalLong slotIfLocal(long link) {
    try {
      return link == 0 ? OptionalLong.empty() : OptionalLong.of(store.slotOf(link));
    } catch (NotFetched leftToTheCaller) {
      return OptionalLong.empty();
    }
  }

  private long nextSlot() {
    return Windows.firstSlot(window()) + used();
  }

  private void requireRoom(int slots) {
    Halt.check(used() + slots <= Windows.SIZE, "a window cannot hold more than 2^20 entries");
  }
}
