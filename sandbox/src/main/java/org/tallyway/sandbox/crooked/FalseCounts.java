package org.tallyway.sandbox.crooked;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.wire.Bytes;

/** A second counts map: the archive's, with the victim's count one lower. */
record FalseCounts(Archive archive, Plot.Deed deed) {
  /** The root to seal, if the window is one that the lie covers. */
  Optional<Hash> root(long window) {
    return lowered(window).map(victim -> subtreeOver(victim, CountsTree.DEPTH));
  }

  /** Any tag's count under that root. */
  Optional<CountProof> proof(Hash tag, long window) {
    return lowered(window)
        .flatMap(victim -> archive.countProof(tag, window).map(honest -> beside(victim, honest)));
  }

  private Optional<CountProof> lowered(long window) {
    return window < deed.window()
        ? Optional.empty()
        : archive.countProof(deed.tag(), window).map(FalseCounts::lowered);
  }

  private static CountProof lowered(CountProof proof) {
    byte[] rows = proof.rows().array().clone();
    for (int row = 0; row < rows.length; row += CountsTree.ROW_BYTES) {
      if (Hash.read(rows, row).equals(proof.tag())) {
        ByteBuffer.wrap(rows).putLong(row + Hash.BYTES, proof.count() - 1);
      }
    }
    return new CountProof(proof.tag(), Bytes.wrap(rows), proof.path());
  }

  /** An honest proof changes in one place: where its path meets the victim's. */
  private static CountProof beside(CountProof victim, CountProof honest) {
    int apart = CountsTree.bucketOf(victim.tag()) ^ CountsTree.bucketOf(honest.tag());
    if (apart == 0) {
      return new CountProof(honest.tag(), victim.rows(), honest.path());
    }
    int level = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(apart);
    List<Hash> path = new ArrayList<>(honest.path());
    path.set(level, subtreeOver(victim, level));
    return new CountProof(honest.tag(), honest.rows(), path);
  }

  private static Hash subtreeOver(CountProof proof, int level) {
    Hash bucket = CountsTree.bucketHash(proof.rows().array(), 0, proof.rows().length());
    int buckets = 1 << level;
    return Merkle.rootFromPath(
        bucket,
        CountsTree.bucketOf(proof.tag()) % buckets,
        buckets,
        proof.path().subList(0, level));
  }
}
