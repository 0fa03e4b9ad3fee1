package org.tallyway.archive.serve;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Bytes;

/**
 * What one node holds of a lane's history, for a lane that must rebuild its own. A future never
 * fails, and its list is empty if the node has nothing there. It has no list if no answer came.
 */
public interface HistoryApi {
  /**
   * Up to {@code limit} pieces of the journal, from the first that has this name or a later one.
   */
  CompletableFuture<Optional<List<JournalPiece>>> pieces(
      int lane, JournalPiece.Name from, int limit);

  /** Some stored entries from a slot on, unchecked, for an {@link EntryRefill}. */
  CompletableFuture<Optional<List<Bytes>>> records(int lane, long slot);

  /** From 1 to {@code limit} entries of a window, which have been proven under its root. */
  CompletableFuture<Optional<List<RawEntry>>> entries(
      WindowRecord window, int firstIndex, int limit);

  /** The 20 proven hashes from a used slot to its window's root, leaf first. */
  CompletableFuture<Optional<List<Hash>>> path(WindowRecord window, int index);
}
