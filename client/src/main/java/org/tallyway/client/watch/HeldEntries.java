package org.tallyway.client.watch;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.log.SlotRun;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;

/** Finds out which entries one watch can prove, by asking for them. Its calls block. */
record HeldEntries(ArchiveApi watch) {
  /** Whether it proves the leaves of these windows, and every entry that is not written off. */
  boolean areAllBut(List<SlotRun> writtenOff, int lane, List<Vouch.Span> windows) {
    return windows.stream()
        .flatMapToLong(span -> LongStream.rangeClosed(span.first(), span.last()))
        .allMatch(
            window ->
                watch
                    .leaves(new LeavesRequest(lane, window, List.of(0)))
                    .join()
                    .filter(proof -> areAllBut(writtenOff, proof.window()))
                    .isPresent());
  }

  boolean areAllBut(List<SlotRun> writtenOff, WindowRecord window) {
    var lost = new BitSet();
    for (SlotRun run : writtenOff) {
      if (run.window() == window.window()) {
        int first = Windows.indexOf(run.firstSlot());
        lost.set(first, first + Math.toIntExact(run.count()));
      }
    }
    for (int next = lost.nextClearBit(0); next < window.used(); ) {
      int end = lost.nextSetBit(next) < 0 ? window.used() : lost.nextSetBit(next);
      Optional<EntryPage> page =
          watch.entries(window, next, Math.min(end - next, EntryPage.MAX_ENTRIES)).join();
      if (page.isEmpty()) {
        return false;
      }
      next = lost.nextClearBit(next + page.get().bodies().size());
    }
    return true;
  }
}
