package org.tallyway.client.records;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.InTurn;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;

/**
 * Asks the log's index, through each log node in turn. Calls block, so make them on no loop. Each
 * throws a {@link Problem} if it is refused, with the status 503 if no complete answer can be had.
 */
public final class RecordQueries {
  public static final String TOTALS_PATH = "/v1/totals";
  public static final String EXPORT_PATH = "/v1/export";

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final InTurn logs;

  public RecordQueries(HttpClient http, List<URI> logs, String token) {
    this.logs = new InTurn(http, logs, token);
  }

  public SearchPage search(PayoutSearch search, Optional<String> after) {
    return SearchPage.read(
        Json.parse(get(search.query().with("after", after.orElse(null)), "application/json")));
  }

  /** From one time up to but not another. */
  public PeriodTotals totals(Instant from, Instant to) {
    return PeriodTotals.read(
        Json.parse(
            get(new Query(TOTALS_PATH).with("from", from).with("to", to), "application/json")));
  }

  /**
   * The rows of a period, without those before the cursor. The first page is fetched now, and each
   * other when the stream reaches it. If the period has not ended, they end at the time of this
   * call.
   */
  public Stream<ExportPage> export(Instant from, Instant to, Optional<String> after) {
    logs.startWithFollower();
    ExportPage first = exportPage(from, to, after.orElse(null));
    return Stream.iterate(
            Optional.of(first),
            Optional::isPresent,
            last ->
                last.filter(ExportPage::more)
                    .map(page -> exportPage(from, first.coverage().until(), page.next())))
        .map(Optional::orElseThrow)
        .map(page -> new ExportPage(page.rows(), page.next(), page.more(), first.coverage()));
  }

  private ExportPage exportPage(Instant from, Instant to, @Nullable String after) {
    Query query = new Query(EXPORT_PATH).with("from", from).with("to", to).with("after", after);
    return Decoder.parse(get(query, ExportPage.BYTES), ExportPage::decode);
  }

  private byte[] get(Query query, String type) {
    return logs.askForBytes(
        log -> Request.get(log, query.text(), TIMEOUT).withHeader("accept", type),
        "No log node answers.");
  }
}
