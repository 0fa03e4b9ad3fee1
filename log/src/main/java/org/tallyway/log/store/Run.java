package org.tallyway.log.store;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.log.book.Handling;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.journal.Event;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.ReservedWindow;

/**
 * The decisions of one signed batch, in slot order. Nothing is added once the store has it.
 *
 * @param handlings empty while the lane keeps no book
 */
public record Run(
    ReservedWindow window,
    long utcMs,
    List<IdKey> ids,
    List<Leaf> leaves,
    List<Body> bodies,
    List<Handling> handlings) {
  public Run(ReservedWindow window, long utcMs) {
    this(window, utcMs, new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }

  public void add(IdKey id, Leaf leaf, Body body) {
    ids.add(id);
    leaves.add(leaf);
    bodies.add(body);
  }

  public int size() {
    return ids.size();
  }

  Event.Placed toEvent() {
    return new Event.Placed(firstSlot(), utcMs, Event.Placed.checkOf(leaves), ids, handlings);
  }

  long firstSlot() {
    return leaves.getFirst().slot();
  }
}
