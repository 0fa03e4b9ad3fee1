package org.tallyway.log.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.tallyway.log.book.Handling;
import org.tallyway.log.book.Stamp;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.journal.Event;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.ReservedWindow;

/**
 * The decisions of one signed batch, in slot order. Nothing is added once the store has it.
 *
 * @param rows those of its command that it holds
 * @param bodies gives the body in such a row, on any thread
 * @param handlings empty while the lane keeps no book
 * @param marks those of its irregular ids
 */
public record Run(
    ReservedWindow window,
    Stamp stamp,
    List<IdKey> ids,
    List<Leaf> leaves,
    BitSet rows,
    IntFunction<Body> bodies,
    List<Handling> handlings,
    List<IdKey> marks) {
  public Run(ReservedWindow window, Stamp stamp, int most, IntFunction<Body> bodies) {
    this(
        window,
        stamp,
        new ArrayList<>(most),
        new PackedLeaves(most),
        new BitSet(),
        bodies,
        new ArrayList<>(most),
        new ArrayList<>());
  }

  public void add(int row, IdKey id, Leaf leaf) {
    rows.set(row);
    ids.add(id);
    leaves.add(leaf);
  }

  void addEntriesTo(List<RawEntry> entries) {
    int row = -1;
    for (Leaf leaf : leaves) {
      row = rows.nextSetBit(row + 1);
      entries.add(new RawEntry(leaf.bytes(), Optional.of(bodies.apply(row))));
    }
  }

  public int size() {
    return ids.size();
  }

  Event.Placed toEvent() {
    return new Event.Placed(firstSlot(), stamp, Event.Placed.checkOf(leaves), ids, handlings);
  }

  long firstSlot() {
    return leaves.getFirst().slot();
  }
}
