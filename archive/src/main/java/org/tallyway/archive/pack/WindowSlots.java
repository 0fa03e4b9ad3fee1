package org.tallyway.archive.pack;

import java.util.List;
import org.tallyway.protocol.merkle.Subtrees;

/** A window's used slots, in the recent files or in an object. For one request on one thread. */
public interface WindowSlots {
  /**
   * The entries that are held among the used indexes from {@code from} up to but not {@code to}.
   */
  List<PlacedEntry> held(int from, int to);

  /** The tree of the used slots, for a proof of the runs that begin and end at these indexes. */
  Subtrees treeAround(List<Integer> indexes);
}
