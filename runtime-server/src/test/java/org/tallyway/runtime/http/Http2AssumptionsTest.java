package org.tallyway.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.Http2Settings;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.TestDeployment;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.metrics.Metrics;

/** What the client takes for granted of HTTP/2's flow control, and of streams that end early. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Http2AssumptionsTest {
  private static final int LONG_BODY_BYTES = 8 << 20;
  private static final int BODIES_IN_WINDOW =
      StreamConnection.CONNECTION_WINDOW_BYTES / LONG_BODY_BYTES;

  private final EventLoops loops = new EventLoops();
  private final Address address = TestDeployment.freeAddress();
  private final BlockingQueue<ForeignServer.Arrival> arrived = new LinkedBlockingQueue<>();
  private final HttpClient client =
      HttpClient.open(loops.newLoop("client"), HttpClient.Settings.DEFAULT.multiplexed());

  @AfterEach
  void stop() {
    loops.close();
  }

  @Test
  void aRefusedStreamIsUnknownAndIsNotSentAgain() {
    serveForeign(
        new Http2Settings(),
        request -> {
          if (arrived.size() == 1) {
            request.refuse();
          } else {
            request.answer();
          }
        });

    assertThat(post(1).join()).isInstanceOf(HttpResult.Unknown.class);
    assertThat(post(1).join()).isInstanceOf(HttpResult.Answered.class);
    assertThat(arrived).hasSize(2);
  }

  @Test
  void manyRefusedStreamsEndNoOtherCall() throws InterruptedException {
    serveForeign(new Http2Settings(), _ -> {});
    CompletableFuture<HttpResult> slow = post(1);
    ForeignServer.Arrival kept = arrived.take();

    for (int i = 0; i < 300; i++) {
      CompletableFuture<HttpResult> refused = post(1);
      arrived.take().refuse();
      assertThat(refused.join()).isInstanceOf(HttpResult.Unknown.class);
    }
    kept.answer();

    assertThat(slow.join()).isInstanceOf(HttpResult.Answered.class);
  }

  @Test
  void aGoAwayEndsOnlyLaterStreamsAndNewCallsTakeAnotherConnection() throws InterruptedException {
    serveForeign(new Http2Settings(), _ -> {});
    CompletableFuture<HttpResult> earlier = post(1);
    ForeignServer.Arrival kept = arrived.take();
    CompletableFuture<HttpResult> later = post(1);
    assertThat(arrived.take().connection()).isSameAs(kept.connection());

    kept.goAwayAfterIt();
    assertThat(later.join()).isInstanceOf(HttpResult.Unknown.class);
    kept.answer();
    assertThat(earlier.join()).isInstanceOf(HttpResult.Answered.class);

    CompletableFuture<HttpResult> next = post(2);
    ForeignServer.Arrival fresh = arrived.take();
    assertThat(fresh.connection()).isNotSameAs(kept.connection());
    fresh.answer();
    assertThat(next.join()).isInstanceOf(HttpResult.Answered.class);
    assertThat(arrived).isEmpty();
  }

  @Test
  void aServerWithOneStreamAndSmallWindowsGetsEveryRequestWhole() {
    serveForeign(
        new Http2Settings().maxConcurrentStreams(1).initialWindowSize(1024),
        ForeignServer.Arrival::answer);

    List<CompletableFuture<HttpResult>> results =
        IntStream.range(0, 20).mapToObj(_ -> post(100_000)).toList();

    results.forEach(result -> assertThat(responseIn(result).body()).hasSize(100_000));
    assertThat(arrived).hasSize(20);
  }

  @Test
  void aConnectionsWindowsAreRefilledInBothDirections() {
    serveOwn(true);

    for (int i = 0; i < BODIES_IN_WINDOW + 2; i++) {
      assertThat(responseIn(post(LONG_BODY_BYTES)).body().length).isEqualTo(LONG_BODY_BYTES);
    }
  }

  @Test
  void bodiesThatAreRefusedUnreadUseUpNoWindow() {
    serveOwn(false);

    for (int i = 0; i < BODIES_IN_WINDOW + 2; i++) {
      assertThat(responseIn(post(LONG_BODY_BYTES)).status()).isEqualTo(401);
    }
  }

  @Test
  void requestsThatWaitForAFullTlsConnectionAllLeave(@TempDir Path directory) {
    var deployment = new TestDeployment(directory);
    Node node = deployment.trust().node("gateway-0").orElseThrow();
    echo(true)
        .listen(
            node.httpAddress(),
            deployment.config("gateway-0").credentials(),
            List.of(loops.newLoop("server")));
    HttpClient http =
        HttpClient.open(
            loops.newLoop("tls"), HttpClient.Settings.forNodes(deployment::trust).multiplexed());

    for (int bytes = 1000; bytes < 1_000_000; bytes *= 5) {
      Request request = echoOf(TestDeployment.https(node), bytes);
      IntStream.range(0, 10_000_000 / (bytes + 10_000))
          .mapToObj(_ -> http.send(request))
          .toList()
          .forEach(result -> assertThat(responseIn(result).body()).isEqualTo(request.body()));
    }
  }

  private void serveOwn(boolean takesToken) {
    echo(takesToken).listen(address, null, List.of(loops.newLoop("server")));
  }

  private static HttpServer echo(boolean takesToken) {
    var server = new HttpServer(new Metrics(), 1000, _ -> _ -> takesToken);
    server
        .routes()
        .post("/echo", Routes.Access.TOKEN, call -> call.respond(Response.json(200, call.body())));
    return server;
  }

  private void serveForeign(Http2Settings settings, Consumer<ForeignServer.Arrival> handler) {
    ForeignServer.listen(
        loops.newLoop("foreign"),
        address,
        settings,
        request -> {
          arrived.add(request);
          handler.accept(request);
        });
  }

  private CompletableFuture<HttpResult> post(int bytes) {
    return client.send(echoOf(address.url(), bytes));
  }

  private static Request echoOf(URI server, int bytes) {
    return Request.post(server, "/echo", new byte[bytes], Duration.ofSeconds(60))
        .withToken("token");
  }

  private static Response responseIn(CompletableFuture<HttpResult> result) {
    assertThat(result.join()).isInstanceOf(HttpResult.Answered.class);
    return ((HttpResult.Answered) result.join()).response();
  }
}
