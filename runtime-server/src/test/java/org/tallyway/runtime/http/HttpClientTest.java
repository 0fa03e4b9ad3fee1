package org.tallyway.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.TestDeployment;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Authority;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.IndexSettings;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.tls.NodeTrustManager;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpClientTest {
  private static final Duration LONG = Duration.ofMinutes(5);
  private static final Response OK = Response.json(_ -> {});

  private final EventLoops serverLoops = new EventLoops();
  private final EventLoops loops = new EventLoops();
  private final Address address = TestDeployment.freeAddress();
  private final BlockingQueue<Exchange> arrived = new LinkedBlockingQueue<>();
  private final HttpClient client = open(HttpClient.Settings.DEFAULT.withConnections(1));

  @AfterEach
  void stop() {
    loops.close();
    serverLoops.close();
  }

  @Test
  void aRefusedConnectionIsNotSent() {
    assertThat(client.send(transfer(1, LONG)).join()).isInstanceOf(HttpResult.NotSent.class);
  }

  @Test
  void plainHttpIsForLoopbackOnly() {
    var anyInterface = URI.create("http://0.0.0.0:" + address.port());
    assertThat(client.send(Request.get(anyInterface, "/", LONG)).join().toString())
        .contains("NotSent", "loopback only");
  }

  @Test
  void aLostAnswerIsUnknownAndTheRequestIsNotRepeated() throws InterruptedException {
    serve(address, null);
    CompletableFuture<HttpResult> result = client.send(transfer(1, LONG));
    arrived.take();
    serverLoops.close();

    assertThat(result.join()).isInstanceOf(HttpResult.Unknown.class);
    assertThat(arrived).isEmpty();
  }

  @Test
  void aRequestThatIsGivenUpIsResetAndNotLeftToTheKernel() throws Exception {
    HttpClient resetting = open(HttpClient.Settings.DEFAULT.resettingOnClose());
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var url = new Address("127.0.0.1", silent.getLocalPort()).url();
      CompletableFuture<HttpResult> result = resetting.send(Request.get(url, "/", LONG));
      try (Socket accepted = silent.accept()) {
        assertThat(accepted.getInputStream().read()).isEqualTo('G');
        resetting.close();
        assertThat(result.join()).isInstanceOf(HttpResult.Unknown.class);
        assertThatThrownBy(accepted.getInputStream()::readAllBytes).hasMessageContaining("reset");
      }
    }
  }

  @Test
  void oneServersUnfinishedAnswersAreBoundedAndKeepNoOtherOut() throws Exception {
    var piece = new byte[1 << 20];
    int pieces = 40;
    long calls = Runtime.getRuntime().maxMemory() / 2 / pieces / piece.length;
    HttpClient many = open(HttpClient.Settings.DEFAULT);
    List<CompletableFuture<HttpResult>> results = new ArrayList<>();
    List<Socket> held = new ArrayList<>();
    try (var endless = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var url = new Address("127.0.0.1", endless.getLocalPort()).url();
      while (results.size() < calls) {
        results.add(many.send(Request.get(url, "/", LONG)));
        held.add(endless.accept());
        try {
          held.getLast().getInputStream().read();
          var out = held.getLast().getOutputStream();
          out.write("HTTP/1.1 200 OK\r\nContent-Length: 60000000\r\n\r\n".getBytes(UTF_8));
          for (int i = 0; i < pieces; i++) {
            out.write(piece);
          }
        } catch (IOException cutOff) {
          assertThat(results.getLast().join().toString()).contains("Unknown", "too much memory");
        }
      }
      assertThat(results).filteredOn(CompletableFuture::isDone).hasSizeGreaterThan((int) calls / 3);

      serve(address, null);
      CompletableFuture<HttpResult> other = many.send(transfer(1, LONG));
      arrived.take().respond(Response.json(200, new byte[pieces * piece.length]));
      assertThat(other.join()).isInstanceOf(HttpResult.Answered.class);
    } finally {
      for (Socket socket : held) {
        socket.close();
      }
      results.forEach(CompletableFuture::join);
    }
  }

  @Test
  void aRedirectIsHandedBackAndNotFollowed() throws InterruptedException {
    serve(address, null);
    CompletableFuture<HttpResult> result = client.send(transfer(1, LONG));
    arrived.take().respond(new Response(307, Map.of("location", "/transfers"), new byte[0]));

    assertThat(((HttpResult.Answered) result.join()).response().status()).isEqualTo(307);
  }

  @Test
  void aRequestThatTimedOutWaitingForAConnectionNeverGoes() throws InterruptedException {
    serve(address, null);
    client.send(transfer(1, LONG));
    Exchange first = arrived.take();

    HttpResult second = client.send(transfer(2, Duration.ofMillis(1))).join();
    client.send(transfer(3, LONG));
    first.respond(OK);

    assertThat(second).isInstanceOf(HttpResult.NotSent.class);
    assertThat(arrived.take().body()).hasSize(3);
  }

  @Test
  void aRequestThatIsNoLongerWantedWhenItsTurnComesNeverGoes() throws InterruptedException {
    serve(address, null);
    client.send(transfer(1, LONG));
    Exchange first = arrived.take();
    var wanted = new AtomicBoolean(true);
    var second = new CompletableFuture<HttpResult>();
    client.send(transfer(2, LONG), wanted::get, second::complete);
    client.send(transfer(3, LONG));

    wanted.set(false);
    first.respond(OK);

    assertThat(second.join()).isInstanceOf(HttpResult.NotSent.class);
    assertThat(arrived.take().body()).hasSize(3);
  }

  @Test
  void practiceGoesOverTlsWithoutCallingTheNodesOwnAddress(@TempDir Path directory) {
    var deployment = new TestDeployment(directory);
    Node gateway = deployment.trust().node("gateway-0").orElseThrow();
    Credentials credentials = deployment.config("gateway-0").credentials();
    serve(gateway.httpAddress(), credentials);
    var bytes = new AtomicInteger();
    var practice =
        new Practice(
            "/transfers",
            List.of(new byte[1], new byte[2]),
            call -> {
              bytes.addAndGet(call.body().length);
              call.respond(OK);
            });
    URI url = TestDeployment.https(gateway);
    var settings = HttpClient.Settings.forNodes(deployment::trust);

    assertThat(practice.run(20, () -> true, url, credentials, settings)).isEqualTo(20);
    assertThat(
            practice.run(20, () -> true, url, deployment.config("log-0-a").credentials(), settings))
        .isZero();
    assertThat(bytes).hasValue(30);
    assertThat(practice.run(1000, () -> false, url, credentials, settings)).isBetween(1L, 999L);
    assertThat(arrived).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP/1.1 200 OK|content-length: 9||abc, Unknown",
    "HTTP/1.1 200 OK|transfer-encoding: chunked||3|abc|, Unknown",
    "nonsense||, Unknown",
    "HTTP/1.1 200 OK|transfer-encoding: chunked||1|a|1|b|1|c|0||, abc",
    "HTTP/1.1 103 Early Hints||HTTP/1.1 200 OK|content-length: 3||abc, abc",
    "HTTP/1.0 200 OK||abc, abc"
  })
  void onlyAWholeAnswerCounts(String lines, String expected) throws IOException {
    try (var port = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<HttpResult> result = client.send(transfer(1, LONG));
      try (Socket socket = port.accept()) {
        assertThat(socket.getInputStream().read()).isEqualTo('P');
        socket.getOutputStream().write(lines.replace("|", "\r\n").getBytes(UTF_8));
        socket.shutdownOutput();

        assertThat(
                result.join() instanceof HttpResult.Answered(Response response)
                    ? new String(response.body(), UTF_8)
                    : result.join().getClass().getSimpleName())
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void textCannotBreakOutOfAHeaderOrAPath() {
    serve(address, null);

    assertThat(client.send(transfer(1, LONG).withToken("a\r\nx: y")).join())
        .isInstanceOf(HttpResult.NotSent.class);
    assertThat(client.send(Request.get(address.url(), "/a HTTP/1.1\r\nx: y", LONG)).join())
        .isInstanceOf(HttpResult.NotSent.class);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "false, true"})
  void aRetiredCertificateServesNeitherAnOpenConnectionNorAResumedSession(
      boolean ofIndex, boolean multiplexed, @TempDir Path directory) {
    var deployment = new TestDeployment(directory);
    Node log = deployment.trust().node("log-0-a").orElseThrow();
    var authority =
        new Authority(Credentials.read(deployment.config("log-0-a").files().authority()));
    Credentials shown = ofIndex ? authority.issueToIndex(log.httpAddress()) : authority.issue(log);
    serve(log.httpAddress(), shown);
    var trust = new AtomicReference<>(deployment.trust());
    var nodes = new NodeTrustManager(() -> Objects.requireNonNull(trust.get()));
    var settings =
        HttpClient.Settings.DEFAULT.trusting(ofIndex ? nodes.only(IndexSettings.NAME) : nodes);
    HttpClient believer = open(multiplexed ? settings.multiplexed() : settings);
    Request request = Request.get(TestDeployment.https(log), "/nothing", LONG);
    long start = Credentials.startOf(shown.certificate());
    assertThat(believer.send(request).join()).isInstanceOf(HttpResult.Answered.class);
    trust.set(deployment.trust().retiring(log.party(), start));
    assertThat(believer.send(request).join()).isInstanceOf(HttpResult.Answered.class);

    trust.set(deployment.trust().retiring(log.party(), start + 1));

    for (int tries = 0; tries < 3; tries++) {
      assertThat(believer.send(request).join()).isNotInstanceOf(HttpResult.Answered.class);
    }
  }

  @Test
  void overTlsOnlyTheListedNodeIsBelieved(@TempDir Path directory) throws InterruptedException {
    var deployment = new TestDeployment(directory);
    Node gateway = deployment.trust().node("gateway-0").orElseThrow();
    HttpServer server = serve(gateway.httpAddress(), deployment.config("log-0-a").credentials());
    HttpClient believer = open(HttpClient.Settings.forNodes(deployment::trust));
    Request request = Request.post(TestDeployment.https(gateway), "/transfers", new byte[1], LONG);

    assertThat(believer.send(request).join().toString()).contains("NotSent", "in place of");

    server.present(deployment.config("gateway-0").credentials());
    CompletableFuture<HttpResult> result = believer.send(request);
    while (arrived.isEmpty()) {
      result = result.isDone() ? believer.send(request) : result;
    }
    arrived.take().respond(OK);
    assertThat(result.join()).isInstanceOf(HttpResult.Answered.class);
    assertThat(client.send(request).join()).isInstanceOf(HttpResult.NotSent.class);
  }

  @Test
  void aServerThatIsNoLongerBelievedCannotResumeItsSession(@TempDir Path directory) {
    var deployment = new TestDeployment(directory);
    Node gateway = deployment.trust().node("gateway-0").orElseThrow();
    var server = new HttpServer(new Metrics(), 1000, _ -> _ -> true);
    server.routes().get("/", Routes.Access.PUBLIC, call -> call.respond(OK));
    server.listen(
        gateway.httpAddress(),
        deployment.config("gateway-0").credentials(),
        List.of(serverLoops.newLoop("server")));
    var trust = new AtomicReference<>(deployment.trust());
    HttpClient believer = open(HttpClient.Settings.forNodes(trust::get));
    Request request =
        Request.get(TestDeployment.https(gateway), "/", LONG).withHeader("connection", "close");
    assertThat(believer.send(request).join()).isInstanceOf(HttpResult.Answered.class);
    assertThat(believer.send(request).join()).isInstanceOf(HttpResult.Answered.class);

    trust.set(new TestDeployment(directory.resolve("other")).trust());

    assertThat(believer.send(request).join()).isInstanceOf(HttpResult.NotSent.class);
  }

  @Test
  void atASharedAddressOnlyTheNodeThatWasMeantIsBelieved(@TempDir Path directory)
      throws InterruptedException {
    var deployment = new TestDeployment(directory);
    Node log = deployment.trust().node("log-0-a").orElseThrow();
    URI shared = TestDeployment.https(log);
    Trust trust =
        deployment
            .trust()
            .withNodes(
                deployment.trust().nodes().stream()
                    .map(
                        node ->
                            node.equals(log) || node.role() == Role.WATCH
                                ? new Node(
                                    node.name(),
                                    node.role(),
                                    0,
                                    node.party(),
                                    shared,
                                    node.peer(),
                                    node.key())
                                : node)
                    .toList());
    serve(log.httpAddress(), deployment.config("watch-0").credentials());
    HttpClient believer = open(HttpClient.Settings.forNodes(() -> trust));

    for (URI forTheLog : List.of(trust.node("log-0-a").orElseThrow().url(), shared)) {
      assertThat(
              believer
                  .send(Request.post(forTheLog, "/transfers", new byte[1], LONG))
                  .join()
                  .toString())
          .contains("NotSent", "watch-0 answered in place of log-0-a");
    }

    URI forTheWatch = trust.node("watch-0").orElseThrow().url();
    var result = believer.send(Request.post(forTheWatch, "/transfers", new byte[1], LONG));
    arrived.take().respond(OK);
    assertThat(result.join()).isInstanceOf(HttpResult.Answered.class);
  }

  private HttpClient open(HttpClient.Settings settings) {
    return HttpClient.open(loops.newLoop("client"), settings);
  }

  private HttpServer serve(Address at, @Nullable Credentials credentials) {
    var server = new HttpServer(new Metrics(), 1000, _ -> _ -> true);
    server.routes().post("/transfers", Routes.Access.PUBLIC, arrived::add);
    server.listen(at, credentials, List.of(serverLoops.newLoop("server")));
    return server;
  }

  private Request transfer(int bytes, Duration timeout) {
    return Request.post(address.url(), "/transfers", new byte[bytes], timeout);
  }
}
