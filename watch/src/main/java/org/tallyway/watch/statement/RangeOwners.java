package org.tallyway.watch.statement;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.Prover;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.watch.Watch;

/** Says whose entries a range of slots holds. It reads the disk. */
public interface RangeOwners {
  /** One for each used slot of a range within a window. Empty if that is not known now. */
  Optional<List<Hash>> of(Demand.Range range);

  /** Knows the windows that this process has mirrored and has on its own disk. */
  static RangeOwners inMirrorsOf(Watch watch) {
    return range -> {
      try {
        return watch
            .lane(range.lane())
            .flatMap(
                lane -> lane.read(mirror -> mirror.prove(prover -> tagsIn(range, mirror, prover))))
            .flatMap(tags -> tags);
      } catch (NotFetched notWorthAWait) {
        return Optional.empty();
      }
    };
  }

  /** A slot with no sound leaf may be anyone's. */
  private static Optional<List<Hash>> tagsIn(Demand.Range range, Archive mirror, Prover prover) {
    if (Windows.windowOf(range.firstSlot()) >= prover.provableWindows()) {
      return Optional.empty();
    }
    long first = range.firstSlot();
    int used = mirror.sealed(Windows.windowOf(first)).used();
    int count = Math.clamp(used - Windows.indexOf(first), 0, range.count());
    List<RawEntry> held = mirror.entries(first, count);
    List<Hash> tags =
        IntStream.range(0, held.size())
            .boxed()
            .flatMap(i -> Leaf.wellFormed(held.get(i).leaf(), first + i).stream())
            .map(Leaf::tag)
            .toList();
    return Optional.of(tags).filter(found -> found.size() == count);
  }
}
