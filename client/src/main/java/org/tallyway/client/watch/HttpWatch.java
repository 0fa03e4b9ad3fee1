package org.tallyway.client.watch;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Fork;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * A watch behind its public HTTP routes.
 *
 * @param processes how many of the watch's processes the caller follows. If that is all of them,
 *     each tells only of its own lanes.
 */
public record HttpWatch(HttpClient http, URI url, int processes) implements WatchApi {
  public static final String PROCESSES = "processes";
  public static final String AUDIT_PATH = "/v1/audit";
  public static final String CLEAR_PATH = "/v1/clear";

  /** The longest that a watch holds back an answer while it has no news. */
  public static final Duration LONG_POLL = Duration.ofSeconds(3);

  private static final Duration TIMEOUT = LONG_POLL.plusSeconds(2);

  public HttpWatch(HttpClient http, URI url) {
    this(http, url, 1);
  }

  /** Asks one process about the lanes that it holds, and not what it last heard of the others. */
  public static HttpWatch ofOwnLanes(HttpClient http, URI url) {
    return new HttpWatch(http, url, Genesis.MAX_LANES);
  }

  @Override
  public CompletableFuture<List<Signed<Vouch>>> vouches(long knownWindows) {
    return audit(knownWindows).thenApply(HttpWatch::readVouches);
  }

  /** The whole report, on the terms of {@link #vouches}. */
  public CompletableFuture<JsonValue> audit(long knownWindows) {
    String path = AUDIT_PATH + "?after=" + knownWindows + "&" + PROCESSES + "=" + processes;
    return http.send(Request.get(url, path, TIMEOUT)).thenApply(HttpWatch::bodyOf);
  }

  /** The vouch in one lane's part of a report, unchecked. */
  public static Optional<Signed<Vouch>> vouchIn(JsonValue lane) {
    return Optional.of(lane)
        .filter(its -> its.has("vouch"))
        .map(its -> its.get("vouch").bytes("signed"))
        .map(bytes -> Decoder.parse(bytes, in -> Signed.decode(in, Vouch::decode)));
  }

  /** Whether a watch may be unable to give some of a lane's entries by itself. */
  public static boolean lacksEntriesIn(JsonValue lane) {
    return lane.bool("lacks_entries");
  }

  /** Whether it is known to read all that it has copied without the log's help. */
  static boolean hasItsObjectsIn(JsonValue lane) {
    return lane.has("lacks_objects") && !lane.bool("lacks_objects");
  }

  /** The first seal under which a lane's past counts are held. */
  public static long countsFromIn(JsonValue lane) {
    return lane.number("counts_from");
  }

  /** Whether a lane's newest counts are not the sealed ones. */
  public static boolean countsDifferIn(JsonValue lane) {
    return lane.bool("counts_differ");
  }

  /** The JSON of a watch's 200. Anything else is thrown as a {@link Problem}. */
  public static JsonValue bodyOf(HttpResult result) {
    if (!(result instanceof HttpResult.Answered(var response))) {
      throw Problem.unavailable("The watch did not answer.");
    }
    if (response.status() != 200) {
      throw Problem.from(response);
    }
    return Json.parse(response.body());
  }

  private static List<Signed<Vouch>> readVouches(JsonValue body) {
    if (body.has("fork")) {
      throw new ForkReported(readFork(body.get("fork")));
    }
    return body.get("lanes").list().stream().flatMap(lane -> vouchIn(lane).stream()).toList();
  }

  private static Fork readFork(JsonValue fork) {
    List<Certificate> pair =
        fork.list("certificates", each -> Decoder.parse(each.bytes(), Certificate::decode));
    InvalidException.require(pair.size() == 2, "a fork has two certificates");
    return new Fork(
        pair.getFirst(),
        pair.getLast(),
        fork.has("records")
            ? fork.list("records", each -> Decoder.parse(each.bytes(), WindowRecord::decodeProven))
            : List.of());
  }
}
