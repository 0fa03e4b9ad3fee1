package org.tallyway.watch.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.InvalidException;

/** What two proofs of one tag's bucket, the operator's and the mirror's, show about their maps. */
sealed interface CountDifference {
  /** The operator's count for a tag is not the mirror's. */
  record Found(CountProof theirs, long ownCount) implements CountDifference {}

  /** The maps differ somewhere among the 2^level buckets around this tag's. */
  record Near(Hash tag, int level) implements CountDifference {}

  /** Nothing that a demand could pin down. */
  record None() implements CountDifference {}

  /**
   * Compares the buckets, and else picks one of the subtrees beside their path that differ. The
   * pick is random, so that a harmless difference cannot screen a harmful one for ever.
   *
   * @param belowLevel the level of the subtree that the search has narrowed to
   */
  static CountDifference between(
      CountProof theirs, CountProof own, int belowLevel, RandomGenerator random) {
    List<CountDifference> inBucket = inBucket(theirs, own);
    if (!inBucket.isEmpty()) {
      return inBucket.getFirst();
    }
    List<Near> beside = besidePath(theirs, own, belowLevel);
    return beside.isEmpty() ? new None() : beside.get(random.nextInt(beside.size()));
  }

  /**
   * One for each tag of the bucket that differs. Where the audit's own is crowded, and so only a
   * sample, those are the counts that are too low, of which there must be one.
   */
  static List<CountDifference> inBucket(CountProof theirs, CountProof own) {
    List<CountDifference> found = new ArrayList<>();
    for (Hash tag : Stream.concat(tagsIn(own), tagsIn(theirs)).distinct().toList()) {
      var theirCount = new CountProof(tag, theirs.rows(), theirs.path());
      long ownCount = new CountProof(tag, own.rows(), own.path()).count();
      try {
        if (own.isCrowded() ? theirCount.count() < ownCount : theirCount.count() != ownCount) {
          found.add(new Found(theirCount, ownCount));
        }
      } catch (InvalidException noCountToGive) {
        // The operator cannot answer a demand for this tag's count, so that is the one to file.
        found.add(new Near(tag, 0));
      }
    }
    return found;
  }

  /** One for each subtree beside the bucket's path, and below that level, that differs. */
  static List<Near> besidePath(CountProof theirs, CountProof own, int belowLevel) {
    return IntStream.range(0, belowLevel)
        .filter(level -> !theirs.path().get(level).equals(own.path().get(level)))
        .mapToObj(level -> new Near(across(theirs.tag(), level), level))
        .toList();
  }

  private static Hash across(Hash tag, int level) {
    long bit = 1L << (Long.SIZE - CountsTree.DEPTH + level);
    return new Hash(tag.w0() ^ bit, tag.w1(), tag.w2(), tag.w3());
  }

  /** The tags that a bucket's rows name and that belong in it. */
  private static Stream<Hash> tagsIn(CountProof proof) {
    return IntStream.range(0, proof.rows().length() / CountsTree.ROW_BYTES)
        .mapToObj(row -> Hash.read(proof.rows().array(), row * CountsTree.ROW_BYTES))
        .filter(tag -> CountsTree.bucketOf(tag) == CountsTree.bucketOf(proof.tag()));
  }
}
