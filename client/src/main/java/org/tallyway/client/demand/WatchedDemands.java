package org.tallyway.client.demand;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.ReplyChecks;
import org.tallyway.client.watch.HttpWatch;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * Has watches file demands in their own turns, for a worker who has no receipt to file with, or who
 * cannot get through a flood. Each reply is checked against the board's certificate.
 */
public final class WatchedDemands {
  public static final String PATH = "/v1/demands";
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  /** Replies in a row that show nothing filed, before the next watch is tried. */
  private static final int MAX_IDLE_REPLIES = 20;

  private final HttpClient http;
  private final Charter charter;
  private final List<URI> watches;
  private int current;
  private int idleReplies;

  private WatchedDemands(HttpClient http, Charter charter, List<URI> watches) {
    this.http = http;
    this.charter = charter;
    this.watches = watches;
  }

  /** {@code http} must run on {@code loop}, and there must be at least one watch. */
  public static BoardSubmitter<Demand> through(
      List<URI> watches, Charter charter, HttpClient http, Loop loop) {
    return new BoardSubmitter<>(loop, new WatchedDemands(http, charter, watches)::file);
  }

  private CompletableFuture<Certified<List<Progress>>> file(List<Demand> demands) {
    byte[] body =
        Json.list(
            "demands",
            demands,
            (out, demand) -> {
              out.writeStartObject();
              out.writeBinaryField("demand", demand.toBytes());
              out.writeEndObject();
            });
    return http.send(Request.post(watches.get(current), PATH, body, TIMEOUT))
        .thenApply(result -> verified(demands, HttpWatch.bodyOf(result)))
        .whenComplete((reply, _) -> moveOnUnlessServed(reply));
  }

  private Certified<List<Progress>> verified(List<Demand> demands, JsonValue reply) {
    Certificate certificate = Decoder.parse(reply.bytes("certificate"), Certificate::decode);
    Status status = charter.verifyCurrent(certificate);
    List<Progress> results =
        reply.list(
            ListRequest.RESULTS, each -> Decoder.parse(each.bytes("progress"), Progress::decode));
    require(results.size() == demands.size(), "the results do not match the demands");
    for (int i = 0; i < demands.size(); i++) {
      ReplyChecks.demand(demands.get(i), results.get(i), status, charter.genesis());
      // Nothing proves a refusal, so one watch's must not end the errand.
      require(!(results.get(i) instanceof Progress.Refused), "the watch refused");
    }
    return new Certified<>(certificate, results);
  }

  private void moveOnUnlessServed(@Nullable Certified<List<Progress>> reply) {
    boolean filed =
        reply != null
            && reply.value().stream()
                .anyMatch(each -> !each.isPending() || each instanceof Progress.Open);
    idleReplies = filed ? 0 : idleReplies + 1;
    if (reply == null || idleReplies > MAX_IDLE_REPLIES) {
      idleReplies = 0;
      current = (current + 1) % watches.size();
    }
  }
}
