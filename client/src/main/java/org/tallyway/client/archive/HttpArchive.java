package org.tallyway.client.archive;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.LackedEntries;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.http.Failover;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;

/**
 * {@link ArchiveApi} over HTTP. A call tries each server at most once, starting with the last one
 * that answered for that lane. Any thread may call; futures complete on the HTTP client's loop.
 */
public final class HttpArchive implements ArchiveApi {
  /** A payment may be waiting, so a silent server soon loses its turn. */
  private static final Duration LEAVES_PATIENCE = Duration.ofMillis(200);

  private static final Duration PAGE_PATIENCE = Duration.ofMillis(750);
  private static final Duration LEAVES_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(10);

  /** Whoever verifies a page sees its age in its certificate. */
  private static final String STATEMENTS_OF_ANY_AGE =
      ArchivePaths.STATEMENTS + "?" + ArchivePaths.ALLOW_STALE + "=1";

  private record Checked(Certificate certificate, Charter by) {}

  private final HttpClient http;
  private final Supplier<Charter> charter;
  private final IntFunction<List<URI>> serversOfLane;
  private final Map<Integer, AtomicInteger> lastAnswered = new ConcurrentHashMap<>();
  private volatile @Nullable Checked lastVerified;

  /** Asks the given servers for each lane, at first in the given order. */
  public HttpArchive(HttpClient http, Genesis genesis, IntFunction<List<URI>> serversOfLane) {
    this(http, Charter.of(genesis), serversOfLane);
  }

  /** The same, for a caller that has no status of the board to hold a proof against. */
  public HttpArchive(HttpClient http, Charter charter, IntFunction<List<URI>> serversOfLane) {
    this(http, () -> charter, serversOfLane);
  }

  /** The same, for a caller that outlives changes of the board's seats. */
  public HttpArchive(
      HttpClient http, Supplier<Charter> charter, IntFunction<List<URI>> serversOfLane) {
    this.http = http;
    this.charter = charter;
    this.serversOfLane = serversOfLane;
  }

  @Override
  public CompletableFuture<Optional<CertifiedLeaves>> leaves(LeavesRequest request) {
    byte[] body = request.toBytes();
    return ask(
        request.lane(),
        LEAVES_PATIENCE,
        server ->
            Request.post(server, ArchivePaths.LEAVES, body, LEAVES_TIMEOUT)
                .withHeader("content-type", ArchivePaths.BINARY),
        reply -> {
          CertifiedLeaves proof = Decoder.parse(reply, CertifiedLeaves::decode);
          request.checkAnsweredBy(proof.leaves());
          proof.leaves().verify(verified(proof.certificate()));
          return proof;
        });
  }

  @Override
  public CompletableFuture<Optional<EntryPage>> entries(
      WindowRecord window, int firstIndex, int limit) {
    String path = ArchivePaths.entries(window.lane(), window.firstSlot() + firstIndex, limit);
    return ask(
        window.lane(),
        PAGE_PATIENCE,
        server -> Request.get(server, path, PAGE_TIMEOUT),
        reply -> {
          EntryPage page = Decoder.parse(reply, EntryPage::decode);
          require(page.bodies().size() <= limit, "the page is longer than asked");
          page.check(window, firstIndex);
          return page;
        });
  }

  @Override
  public CompletableFuture<Optional<LackedEntries>> lacking(
      WindowRecord window, int firstIndex, int limit) {
    String path = ArchivePaths.lacking(window.lane(), window.firstSlot() + firstIndex, limit);
    return ask(
        window.lane(),
        PAGE_PATIENCE,
        server -> Request.get(server, path, PAGE_TIMEOUT),
        reply -> Decoder.parse(reply, LackedEntries::decode));
  }

  @Override
  public CompletableFuture<Optional<StatementPage>> statement(
      Hash lookupToken, int lane, long firstOrdinal, int limit) {
    byte[] body =
        Json.object(
            out -> {
              out.writeStringField("token", lookupToken.base64());
              out.writeNumberField("lane", lane);
              out.writeNumberField("from_ordinal", firstOrdinal);
              out.writeNumberField("limit", limit);
            });
    return ask(
        lane,
        PAGE_PATIENCE,
        server -> Request.post(server, STATEMENTS_OF_ANY_AGE, body, PAGE_TIMEOUT),
        reply -> {
          var page = Decoder.parse(Json.parse(reply).bytes("page"), StatementPage::decode);
          require(page.lane() == lane, "the page is for another lane");
          return page;
        });
  }

  /** Servers change their certificate about once a second, so most replies repeat the last. */
  private Status verified(Certificate certificate) {
    var wanted = new Checked(certificate, charter.get());
    if (!wanted.equals(lastVerified)) {
      wanted.by().verifyCurrent(certificate);
      lastVerified = wanted;
    }
    return certificate.status();
  }

  private <T> CompletableFuture<Optional<T>> ask(
      int lane, Duration patience, Function<URI, Request> request, Function<byte[], T> read) {
    return Failover.first(
        http,
        serversOfLane.apply(lane),
        lastAnswered.computeIfAbsent(lane, _ -> new AtomicInteger()),
        patience,
        request,
        response -> {
          try {
            return Optional.of(read.apply(response.body()));
          } catch (InvalidException | JsonException falseReply) {
            return Optional.empty();
          }
        });
  }
}
