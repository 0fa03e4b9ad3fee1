package org.tallyway.archive.window;

import java.util.List;
import java.util.stream.IntStream;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.archive.LackedEntries;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.store.DamagedException;

/** Finds the entries of a sealed window that are damaged or given up. */
public final class Lacking {
  private Lacking() {}

  /** It throws {@link NotFetched} for one that a store may yet give, since that is no loss. */
  public static LackedEntries among(WindowStore windows, long firstSlot, int limit) {
    long window = Windows.windowOf(firstSlot);
    int first = Windows.indexOf(firstSlot);
    int end = Math.min(windows.sealed(window).used(), first + limit);
    WindowReader reader = windows.reader(window);
    List<Integer> starts =
        IntStream.iterate(first, at -> at < end, at -> at + Tile.WIDTH).boxed().toList();
    return new LackedEntries(
        NotFetched.each(starts, from -> among(reader, from, Math.min(end, from + Tile.WIDTH)))
            .stream()
            .flatMap(List::stream)
            .toList());
  }

  private static List<Integer> among(WindowReader reader, int from, int end) {
    return holds(reader, from, end - from)
        ? List.of()
        : IntStream.range(from, end).filter(index -> !holds(reader, index, 1)).boxed().toList();
  }

  private static boolean holds(WindowReader reader, int first, int count) {
    try {
      return NotFetched.unlessGivenUp(() -> reader.entries(first, count).size() == count)
          .orElse(false);
    } catch (DamagedException damage) {
      return false;
    }
  }
}
