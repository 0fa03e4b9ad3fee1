package org.tallyway.client.statement;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.statement.StatementPage;

/** Somewhere to get one account's history in one lane. Nothing that it gives is trusted. */
public interface HistorySource {
  /**
   * Some entries.
   *
   * @param windows how many of the lane's windows the source says that it holds
   */
  record Page(List<CertifiedEntry> entries, long windows) {}

  /** The newest count that the source can prove, if it answers. The future never fails. */
  CompletableFuture<Optional<CertifiedCount>> count();

  /**
   * What it has among the {@code limit} ordinals from {@code first} on, or empty if it does not
   * answer. The future never fails.
   */
  CompletableFuture<Optional<List<CertifiedEntry>>> entries(long first, int limit);

  /** The same. A source that can lag says how far it has got, or what it lacks becomes a gap. */
  default CompletableFuture<Optional<Page>> page(long first, int limit) {
    return entries(first, limit)
        .thenApply(reply -> reply.map(entries -> new Page(entries, Long.MAX_VALUE)));
  }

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
        return ask(1, 1)
            .thenApply(
                reply ->
                    reply.flatMap(
                        page ->
                            page.count().map(its -> new CertifiedCount(page.certificate(), its))));
      }

      @Override
      public CompletableFuture<Optional<List<CertifiedEntry>>> entries(long first, int limit) {
        return page(first, limit).thenApply(reply -> reply.map(Page::entries));
      }

      @Override
      public CompletableFuture<Optional<Page>> page(long first, int limit) {
        return ask(first, limit).thenApply(reply -> reply.map(HistorySource::pageOf));
      }

      @Override
      public int pageSize() {
        return PAGE_ENTRIES;
      }

      @Override
      public int pagesAtOnce() {
        return PAGES_AT_ONCE;
      }

      private CompletableFuture<Optional<StatementPage>> ask(long first, int limit) {
        return server.statement(passbook.lookupToken(), lane, first, limit);
      }
    };
  }

  /** A server that disputes the sealed count gives none, though it holds every window. */
  private static Page pageOf(StatementPage page) {
    Certificate certificate = page.certificate();
    return new Page(
        page.entries().stream().map(entry -> new CertifiedEntry(certificate, entry)).toList(),
        page.count()
            .map(count -> new CertifiedCount(certificate, count).windows())
            .orElseGet(() -> AccountHistory.sealedWindows(certificate.status(), page.lane())));
  }
}
