package org.tallyway.archive.counts;

import org.tallyway.protocol.crypto.Hash;

/**
 * Tells whether a link leads to a tag's entry with a given ordinal.
 *
 * <p>No root covers links, so a borrowed one is only its lender's word. It is stored as its
 * complement, and checked when it is used: checking a whole bucket would take 190 reads.
 */
@FunctionalInterface
public interface Links {
  boolean leadsTo(long link, Hash tag, long ordinal);

  /** The same, for a map that has no other proof. It may need an object store. */
  default boolean isAcceptedWithoutSums(long link, Hash tag, long ordinal) {
    return leadsTo(link, tag, ordinal);
  }

  /** Whether it leads into entries that are lost. It may need an object store. */
  default boolean leadsIntoLoss(long link) {
    return false;
  }

  static boolean isUnchecked(long stored) {
    return stored < 0;
  }

  static long unchecked(long link) {
    return ~plain(link);
  }

  static long plain(long stored) {
    return isUnchecked(stored) ? ~stored : stored;
  }
}
