package org.tallyway.client.statement;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.statement.StatementPage;

/** Somewhere to get one account's history in one lane. Nothing that it gives is trusted. */
public interface HistorySource {
  /** The newest count that the source can prove, if it answers. The future never fails. */
  CompletableFuture<Optional<CertifiedCount>> count();

  /**
   * What it has among the {@code limit} ordinals from {@code first} on, or empty if it does not
   * answer. The future never fails.
   */
  CompletableFuture<Optional<List<CertifiedEntry>>> entries(long first, int limit);

  /** The most that one call of {@link #entries} should ask for. */
  int pageSize();

  /** How many pages may be asked for at once, before it is known that the later are needed. */
  default int pagesAtOnce() {
    return 1;
  }

  /** A log node or a watch. */
  static HistorySource of(ArchiveApi server, Passbook passbook, int lane) {
    return new HistorySource() {
      // Small pages let the server's reading, the decoding and the checking go on side by side.
      private static final int PAGE_ENTRIES = 256;
      private static final int PAGES_AT_ONCE = 4;

      @Override
      public CompletableFuture<Optional<CertifiedCount>> count() {
        return page(1, 1)
            .thenApply(
                reply ->
                    reply.flatMap(
                        page ->
                            page.count().map(its -> new CertifiedCount(page.certificate(), its))));
      }

      @Override
      public CompletableFuture<Optional<List<CertifiedEntry>>> entries(long first, int limit) {
        return page(first, limit).thenApply(reply -> reply.map(HistorySource::entriesOf));
      }

      @Override
      public int pageSize() {
        return PAGE_ENTRIES;
      }

      @Override
      public int pagesAtOnce() {
        return PAGES_AT_ONCE;
      }

      private CompletableFuture<Optional<StatementPage>> page(long first, int limit) {
        return server.statement(passbook.lookupToken(), lane, first, limit);
      }
    };
  }

  private static List<CertifiedEntry> entriesOf(StatementPage page) {
    return page.entries().stream()
        .map(entry -> new CertifiedEntry(page.certificate(), entry))
        .toList();
  }
}
