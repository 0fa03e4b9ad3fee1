package org.tallyway.sandbox.crooked;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.archive.Archive;
import org.tallyway.log.store.Bookkeeper;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.wire.Bytes;

/** Keeps the lane's books, with a reused ordinal or a second set of counts where the plot says. */
final class CookedBooks implements Bookkeeper {
  private final Archive archive;
  private final Plot plot;

  /** The last ordinal of each account that was cheated, for which the archive's is one too high. */
  private final Map<Hash, Long> renumbered = new HashMap<>();

  CookedBooks(Archive archive, Plot plot) {
    this.archive = archive;
    this.plot = plot;
  }

  Archive archive() {
    return archive;
  }

  @Override
  public long ordinal(long window, Hash tag, Hash commitment) {
    Long last = renumbered.get(tag);
    long ordinal = last == null ? archive.ordinals().next(window, tag) : last + 1;
    boolean reuse = plot.entered(window, tag, commitment).equals(Optional.of(Cheat.REUSE_ORDINAL));
    if (reuse) {
      ordinal--;
    }
    if (reuse || last != null) {
      renumbered.put(tag, ordinal);
    }
    return ordinal;
  }

  @Override
  public void append(List<RawEntry> entries) {
    archive.append(entries);
  }

  /** The victim's count after a window, less one, if that window's count is to be false. */
  Optional<CountProof> falseCount(long window) {
    return plot.deed(Cheat.UNDERCOUNT, Cheat.HIDE_ENTRY)
        .filter(deed -> window >= deed.window())
        .flatMap(deed -> archive.countProof(deed.tag(), window))
        .map(CookedBooks::lowered);
  }

  /** The counts root under which the proof holds. */
  static Hash rootOf(CountProof proof) {
    Hash bucket = CountsTree.bucketHash(proof.rows().array(), 0, proof.rows().length());
    return Merkle.rootFromPath(
        bucket, CountsTree.bucketOf(proof.tag()), CountsTree.BUCKETS, proof.path());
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
}
