package org.tallyway.archive.counts;

import org.tallyway.protocol.counts.CountsTree;

/** How many rows each bucket will have once every numbered entry is sealed. For one thread. */
public final class BucketSizes {
  private static final int PAGE = 256;

  private final CountsMap sealed;

  /** A bucket that has gained no row since the archive was opened has 0 here, or no page. */
  private final int[][] pages = new int[CountsTree.BUCKETS / PAGE][];

  public BucketSizes(CountsMap sealed) {
    this.sealed = sealed;
  }

  public int of(int bucket) {
    int[] page = pages[bucket / PAGE];
    return page == null || page[bucket % PAGE] == 0 ? sealed.rowsIn(bucket) : page[bucket % PAGE];
  }

  /** Counts a new tag, before any seal has it. */
  public void addTo(int bucket) {
    int size = of(bucket) + 1;
    if (pages[bucket / PAGE] == null) {
      pages[bucket / PAGE] = new int[PAGE];
    }
    pages[bucket / PAGE][bucket % PAGE] = size;
  }
}
