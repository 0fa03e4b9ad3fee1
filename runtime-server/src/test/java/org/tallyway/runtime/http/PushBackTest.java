package org.tallyway.runtime.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.TestDeployment;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.metrics.Metrics;

/** A flood at a route that finishes nothing until the test lets it, as a cold node does. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PushBackTest {
  private static final int FLOOD = 3000;
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Response DONE = Response.json(200, new byte[1]);

  private final Metrics metrics = new Metrics();
  private final EventLoops loops = new EventLoops();
  private final Address address = TestDeployment.freeAddress();
  private final BlockingQueue<Exchange> arrived = new LinkedBlockingQueue<>();
  private final BlockingQueue<Boolean> heldBack = new LinkedBlockingQueue<>();
  private final HttpClient http2 = open(HttpClient.Settings.DEFAULT.multiplexed().readingOnBeat());

  PushBackTest() {
    var server = new HttpServer(metrics, 1000, _ -> _ -> true);
    Consumer<Exchange> handler =
        call -> {
          heldBack.add(call.wasHeldBack());
          call.pushBack(!"bulk".equals(call.header(Request.PRIORITY_HEADER)));
          call.forgetBody();
          arrived.add(call);
        };
    server.routes().post("/pay", Routes.Access.TOKEN, handler);
    server.routes().post("/payouts", Routes.Access.PAY, handler);
    server.listen(address, null, List.of(loops.newLoop("server")));
  }

  @AfterEach
  void stop() {
    loops.close();
  }

  @Test
  void aFloodStaysWithItsSenderWhoKnowsThatItWasNotSent() {
    List<HttpResult> results =
        flood(http2, FLOOD, Duration.ofSeconds(2)).stream().map(CompletableFuture::join).toList();

    assertThat(arrived).hasSizeLessThan(FLOOD / 4);
    assertThat(results)
        .filteredOn(result -> result instanceof HttpResult.NotSent unsent && unsent.wasPushedBack())
        .hasSizeGreaterThan(FLOOD * 3 / 4);
  }

  @Test
  void aCallThatWasHeldBackUntilItsTimeIsNearlyOverStaysUnsent() {
    Request large = post(16 << 10, Duration.ofMillis(6130));
    IntStream.range(0, 100).forEach(_ -> http2.send(large, _ -> {}));
    List<CompletableFuture<HttpResult>> behind = flood(http2, 50, Duration.ofMillis(6230));

    assertThat(behind)
        .extracting(CompletableFuture::join)
        .allMatch(result -> result instanceof HttpResult.NotSent unsent && unsent.wasPushedBack());
  }

  @Test
  void aFloodLeavesInOrderAndItsSenderHearsWhenNoneOfItWaits() throws InterruptedException {
    Request old = post(1024, LONG).withHeader(Request.PRIORITY_HEADER, "instant");
    IntStream.range(0, FLOOD).forEach(_ -> http2.send(old, _ -> {}));
    assertThat(http2.send(post(1, Duration.ofMillis(2100))).join())
        .isInstanceOf(HttpResult.NotSent.class);
    var cleared = new CompletableFuture<Void>();
    Supplier<Boolean> backedUp =
        () -> http2.isBackedUp(address.url(), false, () -> cleared.complete(null));
    assertThat(CompletableFuture.supplyAsync(backedUp, http2.loop()).join()).isTrue();

    http2.send(old.withHeader("fresh", "1"), _ -> {});
    int before = 0;
    for (Exchange next = arrived.take(); next.header("fresh") == null; next = arrived.take()) {
      next.respond(DONE);
      before++;
    }

    assertThat(before).isGreaterThan(FLOOD / 2);
    assertThat(cleared.thenApplyAsync(_ -> backedUp.get(), http2.loop()).join()).isFalse();
  }

  @Test
  void aHandlerLearnsThatAFloodIsHeldBackThoughItsSenderDoesNotSaySo() throws InterruptedException {
    flood(http2, FLOOD, LONG);
    assertThat(heldBack.take()).isFalse();
    while (!heldBack.take()) {
      assertThat(arrived).hasSizeLessThan(FLOOD / 4);
    }
  }

  @Test
  void aHandlerHearsOfABacklogFromASenderThatSaysSo() throws InterruptedException {
    http2.send(post(1, LONG).withHeader(Request.BACKLOG_HEADER, "1"), _ -> {});

    assertThat(heldBack.take()).isTrue();
  }

  @Test
  void requestsThatOnlyWaitForABankTakeNoWindow() throws InterruptedException {
    List<CompletableFuture<HttpResult>> results = flood(http2, FLOOD, LONG);

    List<Exchange> atBanks = new ArrayList<>();
    while (atBanks.size() < FLOOD) {
      atBanks.add(arrived.take());
      atBanks.getLast().passedOn();
    }
    atBanks.forEach(call -> call.respond(DONE));

    assertThat(results).allMatch(result -> statusOf(result) == 200);
  }

  @Test
  void aRequestThatIsPassedOnKeepsNoHeadersAndIsStillAnswered() throws InterruptedException {
    CompletableFuture<HttpResult> result = http2.send(post(1, LONG));
    Exchange call = arrived.take();
    assertThat(call.header("authorization")).isEqualTo("Bearer any");

    CompletableFuture.runAsync(call::passedOn, call.loop()).join();

    assertThat(call.header("authorization")).isNull();
    call.respond(DONE);
    assertThat(statusOf(result)).isEqualTo(200);
  }

  @Test
  void requestsThatLaterOnesOvertakeDoNotClogTheWindow() throws InterruptedException {
    flood(http2, 1, LONG);
    Exchange stuck = arrived.take();
    Thread.sleep(InFlightLimit.NEAR_QUEUE.multipliedBy(2));
    assertThat(metrics.scrape()).contains("tallyway_http_instant_bytes 1024\n");

    flood(http2, 1, LONG);
    CompletableFuture.runAsync(arrived.take()::passedOn, stuck.loop()).join();

    assertThat(metrics.scrape()).contains("tallyway_http_instant_bytes 0\n");
  }

  @Test
  void aBodyFarLargerThanTheWindowArrivesAndBulkKeepsNoInstantRequestOut()
      throws InterruptedException {
    Request list = post(8 << 20, LONG).withHeader(Request.PRIORITY_HEADER, "bulk");
    var _ = http2.send(list);
    arrived.take().respond(DONE);
    var _ = http2.send(list);
    arrived.take();

    CompletableFuture<HttpResult> instant = http2.send(post(1, LONG));
    arrived.take().respond(DONE);

    assertThat(statusOf(instant)).isEqualTo(200);
  }

  @Test
  void aCallerWithoutAWindowIsRefusedOnlyWhileRequestsStayLong() throws InterruptedException {
    HttpClient http1 = open(HttpClient.Settings.DEFAULT);
    flood(http1, 200, LONG);
    List<Exchange> held = new ArrayList<>();
    while (held.size() < 200) {
      held.add(arrived.take());
    }
    Thread.sleep(InFlightLimit.NEAR_QUEUE.multipliedBy(2));
    held.removeFirst().respond(DONE);
    CompletableFuture.runAsync(() -> {}, held.getFirst().loop()).join();

    assertThat(statusOf(http1.send(post(1, LONG)))).isEqualTo(429);

    CompletableFuture.runAsync(() -> held.forEach(Exchange::passedOn), held.getFirst().loop())
        .join();
    CompletableFuture<HttpResult> later = http1.send(post(1, LONG));
    arrived.take().respond(DONE);
    assertThat(statusOf(later)).isEqualTo(200);
  }

  /** It sends each head at once, as most clients do. */
  @Test
  void aRequestWhoseBodyWaitsLongForTheWindowIsRefusedUnread() throws Exception {
    var token = List.of(Map.entry("authorization", "Bearer any"));
    try (var full = new Socket(address.host(), address.port());
        var slow = new Socket(address.host(), address.port())) {
      var onlySlow = new RawHttp2(slow);
      int unhurried = onlySlow.start("POST", "/payouts", token);
      var engine = new RawHttp2(full);
      for (int request = 0; request < 7; request++) {
        engine.lastData(engine.start("POST", "/payouts", token), new byte[15 << 10]);
        arrived.take();
        assertThat(engine.isServed()).isTrue();
      }
      int queued = engine.start("POST", "/payouts", token);
      engine.data(queued, new byte[10]);

      while (!engine.read().equals(new RawHttp2.Frame(Http2FrameTypes.HEADERS, queued))) {
        // Other frames are no answer.
      }
      engine.lastData(queued, new byte[1]);
      assertThat(engine.isServed()).isTrue();
      assertThat(metrics.scrape()).contains("tallyway_http_responses_total{code=\"429\"} 1\n");
      assertThat(arrived).isEmpty();

      onlySlow.lastData(unhurried, new byte[1]);
      arrived.take();
    }
  }

  @Test
  void aConnectionCanBeOpenedBeforeAnyRequestNeedsIt() throws IOException {
    try (var successor = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      URI url = URI.create("http://127.0.0.1:" + successor.getLocalPort());

      http2.loop().execute(() -> http2.prepare(url));

      try (Socket opened = successor.accept()) {
        assertThat(opened.getInputStream().readNBytes(3)).asString(US_ASCII).isEqualTo("PRI");
      }
    }
  }

  private List<CompletableFuture<HttpResult>> flood(
      HttpClient client, int count, Duration timeout) {
    return Stream.generate(() -> client.send(post(1024, timeout))).limit(count).toList();
  }

  private Request post(int bytes, Duration timeout) {
    return Request.post(address.url(), "/pay", new byte[bytes], timeout).withToken("any");
  }

  private static int statusOf(CompletableFuture<HttpResult> result) {
    return ((HttpResult.Answered) result.join()).response().status();
  }

  private HttpClient open(HttpClient.Settings settings) {
    return HttpClient.open(loops.newLoop("client"), settings);
  }
}
