package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.archive.Ordinals;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;

/**
 * Keeps each bucket of the counts map within what a count's proof can hold. Beyond that, a demand
 * about any of its accounts would have no answer, and cost the bond. Used on the replica's loop.
 */
final class NewAccounts {
  /**
   * The places of the tags that do not fit.
   *
   * @param rows the tags for which those that fit hold a row, until they are released
   * @param contested their bucket is full only if the decisions on their way get their slots, or it
   *     is under repair, and their command would hold up every later one
   * @param shutOut their bucket is full for good
   */
  record Sorted(List<Hash> rows, BitSet contested, BitSet shutOut) {}

  /** How many decisions each new tag has on their way to the quorum. */
  private final Map<Hash, Integer> decisions = new HashMap<>();

  private final Map<Integer, Integer> tagsByBucket = new HashMap<>();

  Sorted sort(List<Hash> tags, Ordinals applied) {
    var sorted = new Sorted(new ArrayList<>(), new BitSet(), new BitSet());
    for (int i = 0; i < tags.size(); i++) {
      Hash tag = tags.get(i);
      Optional<Ordinals.Standing> standing = applied.held(tag);
      if (!(standing.orElse(null) instanceof Ordinals.Standing.New(int neighbours))) {
        sorted.contested().set(i, standing.isEmpty());
        continue;
      }
      int bucket = CountsTree.bucketOf(tag);
      int free = CountsTree.MAX_BUCKET_ROWS - neighbours;
      if (free <= 0) {
        sorted.shutOut().set(i);
      } else if (!decisions.containsKey(tag) && free <= tagsByBucket.getOrDefault(bucket, 0)) {
        sorted.contested().set(i);
      } else {
        if (decisions.merge(tag, 1, Integer::sum) == 1) {
          tagsByBucket.merge(bucket, 1, Integer::sum);
        }
        sorted.rows().add(tag);
      }
    }
    return sorted;
  }

  /** Call it once the decisions' command has ended, or will not be sent. */
  void release(List<Hash> rows) {
    for (Hash tag : rows) {
      if (lower(decisions, tag)) {
        lower(tagsByBucket, CountsTree.bucketOf(tag));
      }
    }
  }

  /** Returns whether none is left. */
  private static <K> boolean lower(Map<K, Integer> counts, K key) {
    return counts.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1) == null;
  }
}
