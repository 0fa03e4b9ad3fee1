package org.tallyway.watch.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.LackedEntries;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.WindowRecord;

/**
 * Keeps one lane's download off its leader, which is its busiest node. A node that has served many
 * entries is asked whether it leads. If so, it is asked for a window only once the others have had
 * a moment to give it, so a false answer costs no more than that moment. Any thread may use it.
 */
public final class LeaderLast {
  /** Followers learn of a seal well within this of each other. */
  private static final Duration HEAD_START = Duration.ofMillis(250);

  /** A quiet lane is seldom asked, and a full one a few times a second at most. */
  private static final int ENTRIES_BETWEEN_QUESTIONS = 16_384;

  /** The lead may have moved by then. */
  private static final Duration BELIEVED = Duration.ofMinutes(1);

  /** A download has fewer in hand. */
  private static final int MOST_WINDOWS = 512;

  private final LongSupplier nanoTime;
  private final Map<String, Integer> servedSinceAsked = new HashMap<>();
  private final SequencedMap<Long, Long> firstPutOffNanos = new LinkedHashMap<>();
  private @Nullable String leader;
  private long believedUntilNanos;

  public LeaderLast(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** A log node as a source. {@code leads} asks it, and never fails. */
  public ArchiveApi source(
      String node, ArchiveApi archive, Supplier<CompletableFuture<Boolean>> leads) {
    return new ArchiveApi() {
      @Override
      public CompletableFuture<Optional<EntryPage>> entries(
          WindowRecord window, int firstIndex, int limit) {
        if (isPutOff(node, window.window())) {
          return completedFuture(Optional.empty());
        }
        return archive
            .entries(window, firstIndex, limit)
            .thenApply(
                page -> {
                  if (page.isPresent() && isQuestionDue(node, page.get().bodies().size())) {
                    var _ = leads.get().thenAccept(does -> noteAnswer(node, does));
                  }
                  return page;
                });
      }

      @Override
      public CompletableFuture<Optional<LackedEntries>> lacking(
          WindowRecord window, int firstIndex, int limit) {
        return archive.lacking(window, firstIndex, limit);
      }

      @Override
      public CompletableFuture<Optional<CertifiedLeaves>> leaves(LeavesRequest request) {
        return archive.leaves(request);
      }

      @Override
      public CompletableFuture<Optional<StatementPage>> statement(
          Hash lookupToken, int lane, long firstOrdinal, int limit) {
        return archive.statement(lookupToken, lane, firstOrdinal, limit);
      }
    };
  }

  private synchronized boolean isPutOff(String node, long window) {
    long now = nanoTime.getAsLong();
    if (!node.equals(leader) || now - believedUntilNanos >= 0) {
      return false;
    }
    long since = firstPutOffNanos.computeIfAbsent(window, _ -> now);
    if (firstPutOffNanos.size() > MOST_WINDOWS) {
      firstPutOffNanos.pollFirstEntry();
    }
    return now - since < HEAD_START.toNanos();
  }

  private synchronized boolean isQuestionDue(String node, int entries) {
    return servedSinceAsked.merge(node, entries, Integer::sum) >= ENTRIES_BETWEEN_QUESTIONS
        && servedSinceAsked.remove(node) != null;
  }

  private synchronized void noteAnswer(String node, boolean leads) {
    if (leads) {
      leader = node;
      believedUntilNanos = nanoTime.getAsLong() + BELIEVED.toNanos();
    } else if (node.equals(leader)) {
      leader = null;
    }
  }
}
