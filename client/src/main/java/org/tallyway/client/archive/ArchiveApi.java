package org.tallyway.client.archive;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.LackedEntries;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.statement.LaneHistory;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.WindowRecord;

/**
 * Sealed history, from any of a set of servers, none of which is trusted.
 *
 * <p>Every call is safe to repeat, and its future never fails. An empty result means that no server
 * gave a sound answer just now: the window is not sealed or mirrored yet, or the servers are down,
 * damaged or withholding it.
 */
public interface ArchiveApi {
  /** The leaves asked for. They have passed {@link CertifiedLeaves#verify}. */
  CompletableFuture<Optional<CertifiedLeaves>> leaves(LeavesRequest request);

  /**
   * From 1 to {@code limit} entries of a window whose record the caller has verified, starting at a
   * used slot. The page has passed {@link EntryPage#check}.
   */
  CompletableFuture<Optional<EntryPage>> entries(WindowRecord window, int firstIndex, int limit);

  /** Which of those entries a log node says that it lacks. No other server says. */
  default CompletableFuture<Optional<LackedEntries>> lacking(
      WindowRecord window, int firstIndex, int limit) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /**
   * An account's newest count, and its entries among the {@code limit} ordinals that start at
   * {@code firstOrdinal}. The page is not verified: that is the job of a {@link LaneHistory}.
   */
  CompletableFuture<Optional<StatementPage>> statement(
      Hash lookupToken, int lane, long firstOrdinal, int limit);
}
