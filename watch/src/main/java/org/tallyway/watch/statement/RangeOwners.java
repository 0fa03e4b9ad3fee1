package org.tallyway.watch.statement;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.tallyway.archive.Prover;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.watch.Watch;

/** Says whose entries a range of slots holds. It reads the disk. */
public interface RangeOwners {
  /** Empty if that is not known now. */
  Optional<List<Hash>> of(Demand.Range range);

  /** Knows the windows that this process has mirrored and has on its own disk. */
  static RangeOwners inMirrorsOf(Watch watch) {
    return range -> {
      try {
        return watch
            .lane(range.lane())
            .flatMap(lane -> lane.read(mirror -> mirror.prove(prover -> tagsIn(range, prover))))
            .flatMap(tags -> tags);
      } catch (NotFetched notWorthAWait) {
        return Optional.empty();
      }
    };
  }

  /** A slot with no sound leaf may be anyone's. */
  private static Optional<List<Hash>> tagsIn(Demand.Range range, Prover prover) {
    if (Windows.windowOf(range.firstSlot()) >= prover.provableWindows()) {
      return Optional.empty();
    }
    List<Hash> tags =
        LongStream.range(range.firstSlot(), range.firstSlot() + range.count())
            .boxed()
            .flatMap(
                slot -> prover.heldLeaf(slot).flatMap(leaf -> Leaf.wellFormed(leaf, slot)).stream())
            .map(Leaf::tag)
            .toList();
    return Optional.of(tags).filter(found -> found.size() == range.count());
  }
}
