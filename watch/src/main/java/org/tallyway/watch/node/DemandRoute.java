package org.tallyway.watch.node;

import java.net.InetAddress;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.json.CertifiedJson;
import org.tallyway.client.board.json.DemandJson;
import org.tallyway.client.demand.DemandOutcome;
import org.tallyway.client.demand.WatchedDemands;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.watch.board.DemandDesk;

/** {@code POST /v1/demands}: the board's request, with no credential needed. */
final class DemandRoute {
  private static final ListRequest.Form<Demand, Progress> FORM =
      new ListRequest.Form<>(
          "demands",
          DemandRoute::read,
          (_, detail) -> new Progress.Refused(detail),
          (out, progress) -> {
            out.writeStartObject();
            DemandOutcome.writeFields(out, progress);
            out.writeEndObject();
          });

  /** Room for a thousand receipts, which is far more than one caller may have waiting. */
  private static final int MAX_BODY_BYTES = 1 << 20;

  /** The groups of an IPv6 address that name one subscriber. */
  private static final int IPV6_PREFIX_GROUPS = 4;

  private final Optional<DemandDesk> desk;
  private final Loop loop;

  DemandRoute(Optional<DemandDesk> desk, Loop loop) {
    this.desk = desk;
    this.loop = loop;
  }

  void addTo(Routes routes) {
    routes.post(WatchedDemands.PATH, Routes.Access.PUBLIC, this::file);
  }

  private static Demand read(JsonValue item) {
    // A number that the byte format cannot hold is this item's fault alone.
    return Decoder.parse(DemandJson.demand(item).toBytes(), Demand::decode);
  }

  /**
   * Behind a proxy on loopback, whom the proxy says that it heard from, which is the last address
   * in its header. Otherwise one of its callers could fill the places of all.
   */
  static String callerOf(String peer, @Nullable String forwardedFor) {
    InetAddress caller = InetAddress.ofLiteral(peer);
    if (forwardedFor != null && caller.isLoopbackAddress()) {
      try {
        caller =
            InetAddress.ofLiteral(
                forwardedFor.substring(forwardedFor.lastIndexOf(',') + 1).strip());
      } catch (IllegalArgumentException noAddress) {
        // It counts as the proxy's own request.
      }
    }
    return Arrays.stream(caller.getHostAddress().split(":", -1))
        .limit(IPV6_PREFIX_GROUPS)
        .collect(Collectors.joining(":"));
  }

  private void file(Exchange exchange) {
    DemandDesk open =
        desk.orElseThrow(
            () -> new Problem(403, "no_account", "This watch has no board account. Ask another."));
    if (exchange.body().length > MAX_BODY_BYTES) {
      throw Problem.tooLarge("Send a request of over 1 MiB to a board node itself.");
    }
    ListRequest<Demand, Progress> request = FORM.read(exchange);
    String caller = callerOf(exchange.remoteAddress(), exchange.header("x-forwarded-for"));
    var _ =
        CompletableFuture.supplyAsync(() -> open.submit(caller, request.items()), loop)
            .thenCompose(results -> results)
            .whenCompleteAsync(
                (results, _) ->
                    exchange.respond(
                        results == null
                            ? Problem.unavailable("This watch cannot reach the board.").response()
                            : Response.json(200, CertifiedJson.results(FORM, request, results))),
                exchange.loop());
  }
}
