package org.tallyway.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.config.WatchTeam;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.runtime.store.ObjectSource;

/** Another node's copies, read through its {@link ObjectRoute}. */
public final class HttpPeer implements ObjectSource {
  private static final Duration PATIENCE = Duration.ofSeconds(7);
  private static final Pattern LANE = Pattern.compile("lane-(\\d{1,4})/.*");

  private final HttpClient http;
  private final Node peer;
  private final boolean fromItsStoresToo;

  private HttpPeer(HttpClient http, Node peer, boolean fromItsStoresToo) {
    this.http = http;
    this.peer = peer;
    this.fromItsStoresToo = fromItsStoresToo;
  }

  /**
   * The others who may hold an object, going by its name: its lane's replicas and, for history, the
   * lane's watches. A replica has the same stores as its peers, so it asks only for their own
   * copies.
   */
  public static Function<ObjectId, List<ObjectSource>> allOf(
      Node self, Supplier<Trust> trust, HttpClient http) {
    return id ->
        holders(id, trust.get())
            .filter(other -> !other.name().equals(self.name()))
            .<ObjectSource>map(
                other ->
                    new HttpPeer(http, other, self.role() != Role.LOG || other.role() != Role.LOG))
            .toList();
  }

  private static Stream<Node> holders(ObjectId id, Trust trust) {
    Matcher name = LANE.matcher(id.name());
    if (!name.matches()) {
      return Stream.empty();
    }
    int lane = Integer.parseInt(name.group(1));
    return Stream.concat(
        trust.group(Role.LOG, lane).stream(),
        id.name().contains("/history/") ? WatchTeam.holders(lane, trust).stream() : Stream.empty());
  }

  boolean isWatch() {
    return peer.role() == Role.WATCH;
  }

  @Override
  public String name() {
    return peer.name() + " at " + peer.url();
  }

  @Override
  public CompletableFuture<ObjectRead<byte[]>> get(ObjectId id, long offset, int length) {
    return length <= WholeRead.PIECE_BYTES
        ? getPiece(id, offset, length)
        : getRest(id, offset, length, new Encoder(length));
  }

  private CompletableFuture<ObjectRead<byte[]>> getRest(
      ObjectId id, long offset, int whole, Encoder into) {
    int length = Math.min(whole - into.size(), WholeRead.PIECE_BYTES);
    if (length == 0) {
      return completedFuture(new ObjectRead.Found<>(into.toArray()));
    }
    return getPiece(id, offset + into.size(), length)
        .thenCompose(
            read ->
                read instanceof ObjectRead.Found<byte[]>(var bytes) && bytes.length == length
                    ? getRest(id, offset, whole, into.raw(bytes))
                    : completedFuture(read));
  }

  private CompletableFuture<ObjectRead<byte[]>> getPiece(ObjectId id, long offset, int length) {
    String path =
        ObjectRoute.PATH
            + ("?name=" + id.name() + "&size=" + id.size() + "&hash=" + id.hash().hex())
            + ("&offset=" + offset + "&length=" + length + (fromItsStoresToo ? "&stores=1" : ""));
    return http.send(Request.get(peer.url(), path, PATIENCE)).thenApply(HttpPeer::read);
  }

  private static ObjectRead<byte[]> read(HttpResult result) {
    return switch (result) {
      case HttpResult.Answered(Response response) when response.status() == 200 ->
          new ObjectRead.Found<>(response.body());
      case HttpResult.Answered(Response response) ->
          Problem.from(response).reason().equals(ObjectRoute.NO_COPY)
              ? new ObjectRead.Missing<>()
              : new ObjectRead.Unavailable<>("status " + response.status());
      case HttpResult.NotSent(String why) -> new ObjectRead.Unavailable<>(why);
      case HttpResult.Unknown(String why) -> new ObjectRead.Unavailable<>(why);
    };
  }
}
