package org.tallyway.watch.audit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * The mirror's counts with one bond's gaps counted in, worked out from a proof of each bucket that
 * has a gap. It remembers what each of the mirror's subtrees came to. So a window costs proofs only
 * where it changed something, and work that was broken off is not done again.
 */
final class RaisedCounts {
  /** About 25 MB. */
  private static final int MAX_REMEMBERED = 1 << 17;

  private record Subtree(int level, int index, Hash own) {}

  private final ClaimedGaps gaps;
  private final SequencedMap<Subtree, Hash> remembered = new LinkedHashMap<>(16, 0.75f, true);
  private long version;
  private Optional<Integer> crowded = Optional.empty();

  RaisedCounts(ClaimedGaps gaps) {
    this.gaps = gaps;
  }

  ClaimedGaps gaps() {
    return gaps;
  }

  /** A bucket that a root was found to crowd, with the gaps' rows counted in. */
  Optional<Integer> crowded() {
    return crowded;
  }

  /** Empty if {@code proofs}, which gives those under {@code ownRoot}, has refused one. */
  Optional<Hash> root(Hash ownRoot, Function<Hash, Optional<CountProof>> proofs) {
    return raise(new Subtree(CountsTree.DEPTH, 0, ownRoot), proofs);
  }

  /** Turns a proof under the mirror's root into one under {@link #root}. */
  Optional<CountProof> prove(CountProof own, Function<Hash, Optional<CountProof>> proofs) {
    return path(own, CountsTree.DEPTH, proofs)
        .map(path -> new CountProof(own.tag(), rows(own), path));
  }

  private Optional<Hash> raise(Subtree subtree, Function<Hash, Optional<CountProof>> proofs) {
    int bucket = gaps.nextClaimed(subtree.index() << subtree.level());
    if (bucket >> subtree.level() != subtree.index()) {
      return Optional.of(subtree.own());
    }
    if (version != gaps.version()) {
      version = gaps.version();
      remembered.clear();
    }
    Hash known = remembered.get(subtree);
    if (known != null) {
      return Optional.of(known);
    }
    Optional<Hash> raised =
        proofs
            .apply(CountsTree.firstTagOf(bucket))
            .flatMap(own -> path(own, subtree.level(), proofs).map(path -> above(own, path)));
    raised.ifPresent(hash -> remembered.put(subtree, hash));
    if (remembered.size() > MAX_REMEMBERED) {
      remembered.pollFirstEntry();
    }
    return raised;
  }

  /** The highest comes first, so that work which is taken up again skips most at the least cost. */
  private Optional<List<Hash>> path(
      CountProof own, int levels, Function<Hash, Optional<CountProof>> proofs) {
    int bucket = CountsTree.bucketOf(own.tag());
    var path = new ArrayList<Hash>();
    for (int level = levels - 1; level >= 0; level--) {
      Optional<Hash> beside =
          raise(new Subtree(level, (bucket >> level) ^ 1, own.path().get(level)), proofs);
      if (beside.isEmpty()) {
        return Optional.empty();
      }
      path.addFirst(beside.get());
    }
    return Optional.of(path);
  }

  private Hash above(CountProof own, List<Hash> path) {
    Bytes rows = rows(own);
    if (CountsTree.isCrowded(rows.length() / CountsTree.ROW_BYTES)) {
      crowded = Optional.of(CountsTree.bucketOf(own.tag()));
    }
    int leaves = 1 << path.size();
    return Merkle.rootFromPath(
        CountsTree.bucketHash(rows.array(), 0, rows.length()),
        CountsTree.bucketOf(own.tag()) % leaves,
        leaves,
        path);
  }

  private Bytes rows(CountProof own) {
    var counts = new TreeMap<Hash, Long>();
    for (var in = new Decoder(own.rows().array()); in.remaining() > 0; ) {
      counts.put(Hash.decode(in), in.i64());
    }
    for (Gap gap : gaps.in(CountsTree.bucketOf(own.tag())).gaps()) {
      counts.merge(gap.tag(), gap.last(), Math::max);
    }
    var out = new Encoder();
    counts.forEach((tag, count) -> out.put(tag).i64(count));
    return Bytes.wrap(out.toArray());
  }
}
