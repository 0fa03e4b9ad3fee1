package org.tallyway.gateway.bank.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A server on loopback with Stripe's published rules for transfers. The rate limit, the secret key
 * and the parameters are checked before the idempotency key. Whatever comes after that is kept
 * under the key and replayed, errors included.
 */
final class StripeStandIn implements AutoCloseable {
  static final String SECRET = "made-up";

  private record Reply(int status, String body) {}

  private record Kept(String request, Reply reply) {}

  /** The form of each transfer that was made. */
  final List<Map<String, String>> transfers = new CopyOnWriteArrayList<>();

  /** A transfer as it stands now. */
  static final class Made {
    final int number;
    final String group;
    final String attempt;
    volatile long reversedMinor;

    /** Those made through the API, as JSON, newest first. */
    final List<String> reversals = new CopyOnWriteArrayList<>();

    Made(int number, String group, String attempt) {
      this.number = number;
      this.group = group;
      this.attempt = attempt;
    }
  }

  /** Oldest first, like the next. */
  final List<Made> made = new CopyOnWriteArrayList<>();

  /** The transfer of each event that Stripe still lists. */
  final List<Made> events = new CopyOnWriteArrayList<>();

  final AtomicInteger requests = new AtomicInteger();
  volatile boolean funded = true;
  volatile boolean live = true;
  volatile boolean limited;
  volatile boolean forbidden;
  volatile boolean dropsReplies;

  /** Answers each transfer with this, before its key is looked at. */
  private volatile @Nullable Reply refusal;

  volatile boolean failsAfterPaying;

  private final Map<String, Kept> keys = new HashMap<>();
  private final HttpServer server;

  StripeStandIn() {
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.createContext("/", this::serve);
    server.start();
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  /** Adds a transfer as anyone with the key can. */
  Made add(String group, String attempt) {
    made.add(new Made(made.size(), group, attempt));
    return made.getLast();
  }

  void reverse(Made transfer, long minor) {
    transfer.reversedMinor = minor;
    events.add(transfer);
  }

  /** Change the JSON of each transfer in a list, and of each event. */
  volatile UnaryOperator<String> listedAs = UnaryOperator.identity();

  volatile UnaryOperator<String> announcedAs = UnaryOperator.identity();

  void refuse(int status, String type, String code) {
    refusal = error(status, type, code);
  }

  void refuseInWords(String message) {
    refusal =
        new Reply(
            400,
            "{'error': {'type': 'invalid_request_error', 'message': '%s'}}".formatted(message));
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void serve(HttpExchange call) throws IOException {
    try (call) {
      requests.incrementAndGet();
      Reply reply = answer(call, new String(call.getRequestBody().readAllBytes(), UTF_8));
      if (!dropsReplies) {
        byte[] body = reply.body().replace('\'', '"').getBytes(UTF_8);
        call.sendResponseHeaders(reply.status(), body.length);
        call.getResponseBody().write(body);
      }
    }
  }

  private Reply answer(HttpExchange call, String body) {
    if (forbidden) {
      return error(403, "invalid_request_error", "more_permissions_required");
    }
    if (limited) {
      call.getResponseHeaders().set("Stripe-Should-Retry", "true");
      return error(429, "invalid_request_error", "rate_limit");
    }
    if (!("Bearer " + SECRET).equals(call.getRequestHeaders().getFirst("Authorization"))) {
      return error(401, "invalid_request_error", "api_key_expired");
    }
    String path = call.getRequestURI().getPath();
    Made reversed =
        path.endsWith("/reversals")
            ? made.get(Integer.parseInt(path.replaceAll(".*tr_|/reversals", "")))
            : null;
    if (reversed != null && call.getRequestMethod().equals("GET")) {
      return list(reversed.reversals.stream(), false);
    }
    if (call.getRequestMethod().equals("GET")) {
      Map<String, String> query = form(call.getRequestURI().getRawQuery());
      return call.getRequestURI().getPath().equals("/v1/events") ? events(query) : find(query);
    }
    Reply given = refusal;
    if (given != null) {
      return given;
    }
    if ("acct_missing".equals(form(body).get("destination"))) {
      return error(400, "invalid_request_error", "resource_missing");
    }
    String key = call.getRequestHeaders().getFirst("Idempotency-Key");
    Kept kept = keys.get(key);
    if (kept == null) {
      Reply reply = reversed == null ? create(form(body)) : createReversal(reversed, form(body));
      keys.put(key, new Kept(body, reply));
      return reply;
    }
    if (!kept.request().equals(body)) {
      return error(400, "idempotency_error", "");
    }
    call.getResponseHeaders().set("Idempotent-Replayed", "true");
    return kept.reply();
  }

  private Reply create(Map<String, String> form) {
    if (!funded) {
      return error(400, "invalid_request_error", "balance_insufficient");
    }
    transfers.add(form);
    Made transfer =
        add(
            String.valueOf(form.get("transfer_group")),
            String.valueOf(form.get("metadata[attempt]")));
    return failsAfterPaying ? error(500, "api_error", "") : new Reply(200, json(transfer));
  }

  private Reply createReversal(Made transfer, Map<String, String> form) {
    if (!funded) {
      return error(400, "invalid_request_error", "balance_insufficient");
    }
    long minor = Long.parseLong(form.get("amount"));
    transfer.reversals.addFirst(
        "{'id': 'trr_%s', 'object': 'transfer_reversal', 'amount': %s, 'metadata': {'clawback': '%s'}}"
            .formatted(events.size(), minor, form.get("metadata[clawback]")));
    reverse(transfer, transfer.reversedMinor + minor);
    return failsAfterPaying
        ? error(500, "api_error", "")
        : new Reply(200, transfer.reversals.getFirst());
  }

  private Reply find(Map<String, String> query) {
    int before =
        Integer.parseInt(query.getOrDefault("starting_after", "tr_" + made.size()).substring(3));
    int limit = Integer.parseInt(query.getOrDefault("limit", "10"));
    List<Made> found =
        made.reversed().stream()
            .filter(each -> each.number < before)
            .filter(each -> each.group.equals(query.getOrDefault("transfer_group", each.group)))
            .toList();
    return list(found.stream().limit(limit).map(this::json).map(listedAs), found.size() > limit);
  }

  /** The event with index N happened at minute 10 N. */
  private Reply events(Map<String, String> query) {
    long since = Long.parseLong(query.getOrDefault("created[gte]", "0"));
    int before =
        Integer.parseInt(query.getOrDefault("starting_after", "evt_" + events.size()).substring(4));
    int limit = Integer.parseInt(query.getOrDefault("limit", "10"));
    List<Integer> found =
        IntStream.range(0, before).filter(i -> 600L * i >= since).boxed().toList().reversed();
    return list(
        found.stream()
            .limit(limit)
            .map(
                i ->
                    "{'id': 'evt_%s', 'object': 'event', 'api_version': '2020-08-27', 'created': %s, 'type': 'transfer.reversed', 'data': {'object': %s}}"
                        .formatted(i, 600L * i, json(events.get(i))))
            .map(announcedAs),
        found.size() > limit);
  }

  private String json(Made transfer) {
    return "{'id': 'tr_%s', 'object': 'transfer', 'transfer_group': '%s', 'amount': 1250, 'amount_reversed': %s, 'livemode': %s, 'reversed': %s, 'metadata': {'attempt': '%s'}, 'reversals': %s}"
        .formatted(
            transfer.number,
            transfer.group,
            transfer.reversedMinor,
            live,
            transfer.reversedMinor == 1250,
            transfer.attempt,
            list(transfer.reversals.stream().limit(10), transfer.reversals.size() > 10).body());
  }

  private static Reply list(Stream<String> items, boolean more) {
    return new Reply(
        200,
        "{'object': 'list', 'has_more': %s, 'data': [%s]}"
            .formatted(more, items.collect(Collectors.joining(","))));
  }

  private static Reply error(int status, String type, String code) {
    return new Reply(
        status,
        "{'error': {'type': '%s', 'code': '%s', 'message': 'It cannot be done.'}}"
            .formatted(type, code));
  }

  private static Map<String, String> form(String encoded) {
    return Stream.of(encoded.split("&", -1))
        .map(pair -> pair.split("=", 2))
        .collect(
            Collectors.toMap(
                pair -> URLDecoder.decode(pair[0], UTF_8),
                pair -> URLDecoder.decode(pair[1], UTF_8)));
  }
}
