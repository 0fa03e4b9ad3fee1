package org.tallyway.archive.serve;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.tallyway.client.archive.HttpArchive;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.http.Failover;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Request;

/**
 * {@link HistoryApi} over HTTP. Any thread may call; futures complete on the HTTP client's loop.
 */
public record HttpHistory(HttpClient http, Genesis genesis, URI server) implements HistoryApi {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_RECORD_BYTES = 2 << 10;

  /** One for each node. */
  public static List<HistoryApi> of(HttpClient http, Genesis genesis, List<Node> nodes) {
    return nodes.stream()
        .<HistoryApi>map(node -> new HttpHistory(http, genesis, node.url()))
        .toList();
  }

  @Override
  public CompletableFuture<Optional<List<JournalPiece>>> pieces(
      int lane, JournalPiece.Name from, int limit) {
    return get(
        ArchivePaths.JOURNAL
            + "?lane="
            + lane
            + "&window="
            + from.window()
            + "&part="
            + from.part()
            + "&limit="
            + limit,
        in -> in.list(limit, JournalPiece::decode));
  }

  @Override
  public CompletableFuture<Optional<List<Bytes>>> records(int lane, long slot) {
    return get(
        ArchivePaths.RECORDS + "?lane=" + lane + "&slot=" + slot,
        in -> in.list(EntryPage.MAX_ENTRIES, each -> each.bytes(MAX_RECORD_BYTES)));
  }

  @Override
  public CompletableFuture<Optional<List<RawEntry>>> entries(
      WindowRecord window, int firstIndex, int limit) {
    return page(window, firstIndex, limit).thenApply(page -> page.map(EntryPage::entries));
  }

  @Override
  public CompletableFuture<Optional<List<Hash>>> path(WindowRecord window, int index) {
    return page(window, index, 1)
        .thenApply(page -> page.map(its -> its.proof().fullPath(index, window.used())));
  }

  private CompletableFuture<Optional<EntryPage>> page(WindowRecord window, int first, int limit) {
    return new HttpArchive(http, genesis, _ -> List.of(server)).entries(window, first, limit);
  }

  private <T> CompletableFuture<Optional<T>> get(String path, Function<Decoder, T> read) {
    return Failover.first(
        http,
        List.of(server),
        new AtomicInteger(),
        TIMEOUT,
        uri -> Request.get(uri, path, TIMEOUT),
        response -> {
          try {
            return Optional.of(Decoder.parse(response.body(), read));
          } catch (InvalidException garbled) {
            return Optional.empty();
          }
        });
  }
}
