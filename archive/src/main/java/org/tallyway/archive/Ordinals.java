package org.tallyway.archive;

import java.util.List;
import org.tallyway.archive.counts.BucketSizes;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.counts.Tally;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;

/**
 * Numbers each account's decisions, ahead of their being appended. It belongs to one thread, which
 * need not be the one that appends, and it never waits for a seal or the disk.
 */
public final class Ordinals {
  private final Tally tally;
  private final BucketSizes sizes;

  Ordinals(CountsMap counts) {
    tally = new Tally(counts);
    sizes = new BucketSizes(counts);
  }

  /** Makes {@link #next} quicker for these tags, if it is called soon. */
  public void expect(List<Hash> tags) {
    tally.expect(tags);
  }

  /** The last ordinal that a tag has taken, or 0. */
  public long last(Hash tag) {
    return tally.get(tag).count();
  }

  /**
   * Takes a tag's next ordinal. The caller owes an entry with it in that window, and windows may
   * only rise.
   */
  public long next(long window, Hash tag) {
    tally.advanceTo(window);
    long last = last(tag);
    set(tag, last, last + 1);
    return last + 1;
  }

  /** How many tags of one bucket of the counts map have taken an ordinal. */
  public int tagsIn(int bucket) {
    return sizes.of(bucket);
  }

  /** Notes an ordinal that the open window already holds. */
  void taken(Hash tag, long ordinal) {
    set(tag, last(tag), ordinal);
  }

  private void set(Hash tag, long last, long ordinal) {
    if (last == 0) {
      sizes.addTo(CountsTree.bucketOf(tag));
    }
    tally.set(tag, ordinal, 0);
  }
}
