package org.tallyway.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.TestDeployment;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.metrics.Metrics;

/** Many requests on few connections, and results that return as they finish. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Http2Test {
  private static final Duration LONG = Duration.ofMinutes(5);
  private static final ListRequest.Form<String, String> WORDS =
      new ListRequest.Form<>(
          "words", JsonValue::text, (_, _) -> "refused", JsonGenerator::writeString);

  /** With HTTP/1.1, this would allow one request at a time. */
  private static final HttpClient.Settings ONE = HttpClient.Settings.DEFAULT.withConnections(1);

  private final EventLoops serverLoops = new EventLoops();
  private final EventLoops loops = new EventLoops();
  private final Loop serverLoop = serverLoops.newLoop("server");
  private final Address address = TestDeployment.freeAddress();
  private final BlockingQueue<Exchange> arrived = new LinkedBlockingQueue<>();
  private final HttpClient client = open(ONE.multiplexed());

  @AfterEach
  void stop() {
    loops.close();
    serverLoops.close();
  }

  @Test
  void thousandsOfRequestsWaitAtOnceAndEachGetsItsOwnAnswer() throws InterruptedException {
    serve(address, null);
    waitTogether(client, address.url(), 5000);
  }

  @Test
  void aConnectionHoldsFewEnoughRequestsThatHangingUpOnThemIsCheap() throws IOException {
    serve(address, null);
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      socket
          .getOutputStream()
          .write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0".getBytes(UTF_8));
      int length = ByteBuffer.wrap(socket.getInputStream().readNBytes(9)).getInt() >>> 8;
      ByteBuffer settings = ByteBuffer.wrap(socket.getInputStream().readNBytes(length));
      Map<Character, Integer> values = new HashMap<>();
      while (settings.hasRemaining()) {
        values.put(settings.getChar(), settings.getInt());
      }
      assertThat(values).containsEntry(Http2CodecUtil.SETTINGS_MAX_CONCURRENT_STREAMS, 4096);
    }
  }

  @Test
  void aTokenHolderMayGiveUpAnyNumberOfRequestsAndKeepItsOthers() throws IOException {
    serve(address, null);
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      var engine = new RawHttp2(socket);
      for (int i = 0; i < 1000; i++) {
        engine.reset(
            engine.start("POST", "/words", List.of(Map.entry("authorization", "Bearer token"))));
      }
      assertThat(engine.isServed()).isTrue();
    }
  }

  @Test
  void resultsThatComeAsTheyFinishAskAProxyNotToHoldThem() throws InterruptedException {
    serve(address, null);
    var answer =
        open(ONE).send(post("{\"words\": [\"a\"]}", LONG).withHeader("accept", ResultStream.TYPE));
    ResultSink<String> sink = sinkOf(arrived.take());
    serverLoop.execute(() -> sink.put(0, "A"));

    assertThat(((HttpResult.Answered) answer.join()).response().headers())
        .containsEntry("x-accel-buffering", "no");
  }

  @Test
  void aClientOpensAsManyConnectionsAsItsWaitingRequestsFill() throws InterruptedException {
    serve(address, null);
    List<CompletableFuture<HttpResult>> results =
        IntStream.range(0, 5 * HttpServer.MAX_STREAMS + 1)
            .mapToObj(_ -> client.send(post("", LONG)))
            .toList();
    var waiting = new ArrayList<Exchange>();
    while (waiting.size() < results.size()) {
      waiting.add(arrived.take());
    }
    waiting.forEach(call -> call.respond(Response.json(200, new byte[1])));

    assertThat(results).allMatch(result -> result.join() instanceof HttpResult.Answered);
  }

  @Test
  void theSameGoesOverTls(@TempDir Path directory) throws InterruptedException {
    var deployment = new TestDeployment(directory);
    Node gateway = deployment.trust().node("gateway-0").orElseThrow();
    serve(gateway.httpAddress(), deployment.config("gateway-0").credentials());
    var settings = HttpClient.Settings.forNodes(deployment::trust).withConnections(1);
    waitTogether(open(settings.multiplexed()), TestDeployment.https(gateway), 100);
  }

  @Test
  void answersThatWaitForAFullTlsConnectionAreAllSent(@TempDir Path directory)
      throws InterruptedException {
    var deployment = new TestDeployment(directory);
    Node gateway = deployment.trust().node("gateway-0").orElseThrow();
    serve(gateway.httpAddress(), deployment.config("gateway-0").credentials());
    HttpClient http =
        open(HttpClient.Settings.forNodes(deployment::trust).withConnections(1).multiplexed());
    Request request = post(TestDeployment.https(gateway), new byte[0], Duration.ofSeconds(30));

    for (int bytes = 1000; bytes < 100_000; bytes *= 3) {
      Response answer = Response.json(200, new byte[bytes]);
      List<CompletableFuture<HttpResult>> results =
          IntStream.range(0, 1000).mapToObj(_ -> http.send(request)).toList();
      var burst = new ArrayList<Exchange>();
      while (burst.size() < results.size()) {
        burst.add(arrived.take());
      }
      serverLoop.execute(() -> burst.forEach(call -> call.respond(answer)));

      assertThat(
              results.stream()
                  .map(CompletableFuture::join)
                  .filter(HttpResult.Answered.class::isInstance)
                  .count())
          .isEqualTo(results.size());
    }
  }

  private void waitTogether(HttpClient http, URI server, int count) throws InterruptedException {
    List<CompletableFuture<HttpResult>> results =
        IntStream.range(0, count)
            .mapToObj(size -> http.send(post(server, new byte[size], LONG)))
            .toList();
    var waiting = new ArrayList<Exchange>();
    while (waiting.size() < count) {
      waiting.add(arrived.take());
    }
    waiting.reversed().forEach(call -> call.respond(Response.json(200, call.body())));
    for (int size = 0; size < count; size++) {
      assertThat(bodyOf(results.get(size).join())).hasSize(size);
    }
  }

  @Test
  void aFloodOfTimeOutsCostsOtherRequestsNothing() throws InterruptedException {
    serve(address, null);
    CompletableFuture<HttpResult> patient = client.send(post("", LONG));
    Exchange first = arrived.take();

    IntStream.range(0, 2000)
        .mapToObj(_ -> client.send(post("", Duration.ofMillis(300))))
        .toList()
        .forEach(result -> assertThat(result.join()).isNotInstanceOf(HttpResult.Answered.class));
    arrived.forEach(late -> late.respond(Response.json(200, new byte[1])));
    first.respond(Response.json(200, new byte[2]));

    assertThat(bodyOf(patient.join())).hasSize(2);
  }

  @Test
  void aLostAnswerIsUnknownAndWhatNeverLeftIsNotSent() throws InterruptedException {
    assertThat(client.send(post("", LONG)).join()).isInstanceOf(HttpResult.NotSent.class);
    serve(address, null);
    var withdrawn = new CompletableFuture<HttpResult>();
    client.send(post("", LONG), () -> false, withdrawn::complete);
    assertThat(withdrawn.join()).isInstanceOf(HttpResult.NotSent.class);
    assertThat(client.send(post("", LONG).withToken("a\r\nx: y")).join())
        .isInstanceOf(HttpResult.NotSent.class);

    CompletableFuture<HttpResult> result = client.send(post("", LONG));
    arrived.take();
    serverLoops.close();

    assertThat(result.join()).isInstanceOf(HttpResult.Unknown.class);
    assertThat(arrived).isEmpty();
  }

  @Test
  void nothingIsSentToAServerThatAcceptsAndSaysNothing() throws IOException {
    try (var _ = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
      assertThat(client.send(post("", Duration.ofMillis(200))).join())
          .isInstanceOf(HttpResult.NotSent.class);
    }
  }

  @Test
  void aServerWithoutHttp2GetsEachRequestOnce() throws IOException {
    var bodies = new LinkedBlockingQueue<String>();
    var old =
        com.sun.net.httpserver.HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), address.port()),
            0,
            "/",
            request -> {
              byte[] body = request.getRequestBody().readAllBytes();
              bodies.add(new String(body, UTF_8));
              request.sendResponseHeaders(200, body.length);
              request.getResponseBody().write(body);
              request.close();
            });
    old.start();
    try {
      assertThat(bodyOf(client.send(post("a", LONG)).join())).asString().isEqualTo("a");
      assertThat(bodyOf(client.send(post("b", LONG)).join())).asString().isEqualTo("b");
      assertThat(bodies).containsExactly("a", "b");
    } finally {
      old.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResultComesWithoutWaitingForItsList(boolean http2) throws InterruptedException {
    var heard = new LinkedBlockingQueue<String>();
    CompletableFuture<HttpResult> ended = sendWords(http2, heard);
    ResultSink<String> sink = sinkOf(arrived.take());
    assertThat(heard.take()).isEqualTo("1 refused");

    serverLoop.execute(() -> sink.put(1, "C"));
    assertThat(heard.take()).isEqualTo("2 C");
    assertThat(ended).isNotDone();

    serverLoop.execute(() -> sink.put(0, "A"));
    assertThat(ended.join()).isInstanceOf(HttpResult.Answered.class);
    assertThat(heard).containsExactly("0 A");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListThatFailsHalfWayIsUnknown(boolean http2) throws InterruptedException {
    var heard = new LinkedBlockingQueue<String>();
    CompletableFuture<HttpResult> ended = sendWords(http2, heard);
    Exchange call = arrived.take();
    sinkOf(call);
    heard.take();

    call.respond(Problem.unavailable("Stopping.").response());

    assertThat(ended.join()).isInstanceOf(HttpResult.Unknown.class);
  }

  @Test
  void aCallerThatDoesNotAskForLinesGetsOneDocument() throws InterruptedException {
    serve(address, null);
    CompletableFuture<HttpResult> result = client.send(post("{\"words\": [\"a\", 1]}", LONG));
    ResultSink<String> sink = sinkOf(arrived.take());
    serverLoop.execute(() -> sink.put(0, "A"));

    assertThat(bodyOf(result.join())).asString().isEqualTo("{\"results\":[\"A\",\"refused\"]}");
  }

  @Test
  void linesMayBeCutAnywhereButNotRepeatedOrLeftOut() {
    String first = "{\"index\":1,\"result\":\"é\"}\n";
    String second = "{\"taken\":true}\n{\"index\":0,\"result\":\"a\"}\n";
    assertThat(readBytewise(first + second)).containsExactly("1 é", "0 a", "Answered");
    assertThat(readBytewise(first)).containsExactly("1 é", "Unknown");
    assertThat(readBytewise(first + first + second)).containsExactly("1 é", "Unknown");
  }

  private static List<String> readBytewise(String lines) {
    var heard = new ArrayList<String>();
    var answer =
        new ListAnswer<>(2, JsonValue::text, (index, word) -> heard.add(index + " " + word));
    for (byte each : lines.getBytes(UTF_8)) {
      answer.part(Response.of(200, ResultStream.TYPE, new byte[] {each}));
    }
    var rest = new HttpResult.Answered(Response.of(200, ResultStream.TYPE, new byte[0]));
    heard.add(answer.end(rest).getClass().getSimpleName());
    return heard;
  }

  private CompletableFuture<HttpResult> sendWords(boolean http2, BlockingQueue<String> heard) {
    serve(address, null);
    var ended = new CompletableFuture<HttpResult>();
    ListAnswer.send(
        http2 ? client : open(ONE),
        post("{\"words\": [\"a\", 1, \"c\"]}", LONG),
        3,
        JsonValue::text,
        (index, word) -> heard.add(index + " " + word),
        ended::complete);
    return ended;
  }

  private ResultSink<String> sinkOf(Exchange call) {
    return CompletableFuture.supplyAsync(() -> WORDS.read(call).sink(serverLoop), serverLoop)
        .join();
  }

  private static byte[] bodyOf(HttpResult result) {
    return ((HttpResult.Answered) result).response().body();
  }

  private HttpClient open(HttpClient.Settings settings) {
    return HttpClient.open(loops.newLoop("client"), settings);
  }

  private void serve(Address at, @Nullable Credentials credentials) {
    var server = new HttpServer(new Metrics(), 1000, _ -> _ -> true);
    server.routes().post("/words", Routes.Access.TOKEN, this::keep);
    server.listen(at, credentials, List.of(serverLoop));
  }

  private Request post(String body, Duration timeout) {
    return post(address.url(), body.getBytes(UTF_8), timeout);
  }

  private static Request post(URI server, byte[] body, Duration timeout) {
    return Request.post(server, "/words", body, timeout).withToken("token");
  }

  /** As a payment route does, which has its own bound. */
  private void keep(Exchange call) {
    call.leaveDoor();
    arrived.add(call);
  }
}
