package org.tallyway.client.records;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.tallyway.client.gateway.InTurn;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;

/**
 * Asks the log's index, through each log node in turn. Calls block, so make them on no loop. Each
 * throws a {@link Problem} if it is refused, with the status 503 if no complete answer can be had.
 */
public final class RecordQueries {
  public static final String TOTALS_PATH = "/v1/totals";
  public static final String EXPORT_PATH = "/v1/export";
  public static final String BATCHES_PATH = "/v1/totals/batches";

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

  private record Fetched(byte[] page, Optional<CompletableFuture<byte[]>> next) {}

  private final InTurn logs;

  public RecordQueries(HttpClient http, List<URI> logs, String token) {
    this.logs = new InTurn(http, logs, token);
  }

  public SearchPage search(PayoutSearch search, Optional<String> after) {
    return SearchPage.read(
        Json.parse(get(search.query().with("after", after.orElse(null)), "application/json")));
  }

  /** A page of up to 1,000 items, as the list stood just before a time, or else as it does now. */
  public OpenPage open(OpenList list, Optional<Instant> asOf, Optional<String> after, int limit) {
    Query query =
        new Query(list.path())
            .with("as_of", asOf.orElse(null))
            .with("limit", limit)
            .with("after", after.orElse(null));
    return OpenPage.read(Json.parse(get(query, "application/json")));
  }

  /** The batches that began from one time up to but not another. */
  public BatchPage batches(Instant from, Optional<Instant> to, Optional<String> after) {
    Query query =
        new Query(BATCHES_PATH)
            .with("from", from)
            .with("to", to.orElse(null))
            .with("after", after.orElse(null));
    return BatchPage.read(Json.parse(get(query, "application/json")));
  }

  /** From one time up to but not another. */
  public PeriodTotals totals(Instant from, Instant to) {
    return PeriodTotals.read(
        Json.parse(
            get(new Query(TOTALS_PATH).with("from", from).with("to", to), "application/json")));
  }

  /**
   * The rows of a period, without those before the cursor. If the period has not ended, they end at
   * the time of this call. Each page is fetched while the one before is read.
   */
  public Stream<ExportPage> export(Instant from, Instant to, Optional<String> after) {
    logs.startWithFollower();
    Query period = new Query(EXPORT_PATH).with("from", from);
    byte[] bytes = get(period.with("to", to).with("after", after.orElse(null)), ExportPage.BYTES);
    Coverage coverage = Decoder.parse(bytes, ExportPage::decode).coverage();
    Query rest = period.with("to", coverage.until());
    return Stream.iterate(
            Optional.of(withNext(bytes, rest)),
            Optional::isPresent,
            last -> last.flatMap(Fetched::next).map(next -> withNext(await(next), rest)))
        .map(fetched -> Decoder.parse(fetched.orElseThrow().page(), ExportPage::decode))
        .map(page -> new ExportPage(page.rows(), page.next(), page.more(), coverage));
  }

  private Fetched withNext(byte[] page, Query period) {
    return new Fetched(
        page,
        ExportPage.goesOnAt(page)
            .map(
                cursor ->
                    CompletableFuture.supplyAsync(
                        () -> getPatiently(period.with("after", cursor)),
                        Thread::startVirtualThread)));
  }

  private static byte[] await(CompletableFuture<byte[]> page) {
    try {
      return page.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof Problem problem ? problem : failure;
    }
  }

  /** A long export should outlast a restart of the index. */
  private byte[] getPatiently(Query query) {
    for (long began = System.nanoTime(); ; LockSupport.parkNanos(RETRY_PAUSE.toNanos())) {
      try {
        return get(query, ExportPage.BYTES);
      } catch (Problem problem) {
        if ((problem.status() != 503 && problem.status() != 429)
            || System.nanoTime() - began > TIMEOUT.toNanos()) {
          throw problem;
        }
      }
    }
  }

  private byte[] get(Query query, String type) {
    return logs.askForBytes(
        log -> Request.get(log, query.text(), TIMEOUT).withHeader("accept", type),
        "No log node answers.");
  }
}
