package org.tallyway.archive.counts;

import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;

/** How many tags each bucket has gained since its map was opened. For one thread. */
public final class GainedRows {
  private static final int PAGE = 256;

  private final int[][] pages = new int[CountsTree.BUCKETS / PAGE][];

  public void add(Hash tag) {
    int bucket = CountsTree.bucketOf(tag);
    if (pages[bucket / PAGE] == null) {
      pages[bucket / PAGE] = new int[PAGE];
    }
    pages[bucket / PAGE][bucket % PAGE]++;
  }

  public int beside(Hash tag) {
    int bucket = CountsTree.bucketOf(tag);
    int[] page = pages[bucket / PAGE];
    return page == null ? 0 : page[bucket % PAGE];
  }
}
