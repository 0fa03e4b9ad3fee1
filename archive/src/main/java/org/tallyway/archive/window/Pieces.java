package org.tallyway.archive.window;

import java.util.Optional;
import org.tallyway.protocol.window.Windows;

/** Goes through the used slots of some sealed windows, a piece at a time. */
final class Pieces {
  /** The indexes of a window from {@code from} up to but not {@code to}. */
  record Piece(long window, int used, int from, int to) {
    long firstSlot() {
      return Windows.firstSlot(window) + from;
    }

    long endSlot() {
      return Windows.firstSlot(window) + to;
    }
  }

  /** A quarter of the requests that a store may have at once for demands. */
  private static final int SLOTS = 4096;

  private final WindowStore store;
  private final long endWindow;
  private long window;
  private int index;

  Pieces(WindowStore store, long firstWindow, long endWindow) {
    this.store = store;
    this.endWindow = endWindow;
    window = firstWindow;
  }

  /** The same one until it is {@link #passed}, since a read may have to be repeated. */
  Optional<Piece> next() {
    for (; window < Math.min(endWindow, store.sealedWindows()); window++, index = 0) {
      int used = store.sealed(window).used();
      if (index < used) {
        return Optional.of(new Piece(window, used, index, Math.min(used, index + SLOTS)));
      }
    }
    return Optional.empty();
  }

  void passed(Piece piece) {
    index = piece.to();
  }
}
