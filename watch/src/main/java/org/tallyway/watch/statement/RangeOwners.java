package org.tallyway.watch.statement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.Prover;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.board.BoardApi;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.watch.Watch;

/** Says whose entries a range of slots holds. It reads the disk. */
public interface RangeOwners {
  /**
   * One for each used slot of a range within a window, or for the first few of them. The list is
   * empty if none is used. The result is empty if that is not known now.
   */
  CompletableFuture<Optional<List<Hash>>> of(Demand.Range range);

  /** Knows the windows that this process has mirrored. It fetches those that are in a store. */
  static RangeOwners inMirrorsOf(Watch watch, Executor readers) {
    return range ->
        ColdRead.OWN.run(
            () ->
                watch
                    .lane(range.lane())
                    .flatMap(
                        lane ->
                            lane.read(
                                mirror -> mirror.prove(prover -> tagsIn(range, mirror, prover))))
                    .flatMap(tags -> tags),
            readers);
  }

  /** Knows what a server can prove under the board's seals. */
  static RangeOwners askedOf(ArchiveApi server, BoardApi board) {
    return range ->
        board
            .windows(range.lane(), Windows.windowOf(range.firstSlot()), 1)
            .thenCompose(
                page ->
                    page.value().isEmpty()
                        ? completedFuture(Optional.empty())
                        : tagsAt(server, page.value().getFirst().item(), range));
  }

  private static CompletableFuture<Optional<List<Hash>>> tagsAt(
      ArchiveApi server, WindowRecord sealed, Demand.Range range) {
    int count = usedIn(range, sealed.used());
    return count == 0
        ? completedFuture(Optional.of(List.of()))
        : server
            .entries(sealed, Windows.indexOf(range.firstSlot()), count)
            .thenApply(
                page -> page.flatMap(its -> tagsOf(its.entries(), range, its.bodies().size())));
  }

  private static Optional<List<Hash>> tagsIn(Demand.Range range, Archive mirror, Prover prover) {
    long window = Windows.windowOf(range.firstSlot());
    if (window >= prover.provableWindows()) {
      return Optional.empty();
    }
    int count = usedIn(range, mirror.sealed(window).used());
    return tagsOf(mirror.entries(range.firstSlot(), count), range, count);
  }

  private static int usedIn(Demand.Range range, int usedInWindow) {
    return Math.clamp(usedInWindow - Windows.indexOf(range.firstSlot()), 0, range.count());
  }

  /** A slot with no sound leaf may be anyone's. */
  private static Optional<List<Hash>> tagsOf(List<RawEntry> held, Demand.Range range, int count) {
    long first = range.firstSlot();
    List<Hash> tags =
        IntStream.range(0, held.size())
            .boxed()
            .flatMap(i -> Leaf.wellFormed(held.get(i).leaf(), first + i).stream())
            .map(Leaf::tag)
            .toList();
    return Optional.of(tags).filter(found -> found.size() == count);
  }
}
