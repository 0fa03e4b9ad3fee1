package org.tallyway.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.Health;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.TestDeployment;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.NodeSettings;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.json.Json;

/** What the public can use up on a real node's port, and who is spared. */
@SuppressWarnings("NullAway.Init")
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PublicSharesTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final int LARGEST_BUDGET = 256 << 20;
  private static final byte[] MUCH = new byte[8 << 20];

  private final List<Socket> sockets = new ArrayList<>();
  private final BlockingQueue<Exchange> held = new LinkedBlockingQueue<>();
  private TestDeployment deployment;
  private NodeContext server;
  private Node node;

  @BeforeEach
  void start(@TempDir Path directory) {
    deployment = new TestDeployment(directory);
    serve(true);
  }

  private void serve(@Nullable Boolean behindProxy) {
    serve(behindProxy, Map.of());
  }

  private void serve(@Nullable Boolean behindProxy, Map<String, Long> limits) {
    NodeConfig config = deployment.config("board-0");
    NodeSettings old = config.settings();
    PrivateFiles.write(
        config.files().settings("board-0"),
        JsonFiles.text(
            new NodeSettings(
                old.version(),
                old.dataDir(),
                null,
                List.of(),
                List.of(),
                limits,
                null,
                behindProxy,
                null)));
    server = deployment.start("board-0");
    node = server.config().self();
    server.serveHttp(
        Token.ADMIN,
        () -> new Health(true, false, ""),
        routes -> {
          routes.post("/hold", Routes.Access.PUBLIC, held::add);
          routes.get("/keep", Routes.Access.PUBLIC, held::add);
          routes.get("/much", Routes.Access.PUBLIC, call -> call.respond(Response.json(200, MUCH)));
          routes.get(
              "/who",
              Routes.Access.PUBLIC,
              call ->
                  call.respond(
                      Response.json(out -> out.writeStringField("who", call.requester().name()))));
        });
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    deployment.close();
  }

  @Test
  void aCallerCanNameItselfOnlyToANodeThatIsToldOfAProxy() {
    assertThat(nameOfOneWhoClaims("192.0.2.1")).isEqualTo("192.0.2.1");

    deployment.close();
    serve(null);

    assertThat(nameOfOneWhoClaims("192.0.2.1")).isEqualTo("127.0.0.1");
  }

  @Test
  void behindAProxyOneCallerCannotUseUpTheRateOfAnother() {
    deployment.close();
    serve(true, Map.of("public_requests_per_s", 5L));
    HttpClient proxy = server.httpClient(server.loop());
    Function<String, Integer> statusOf =
        caller -> {
          var asked = Request.get(node.url(), "/who", LONG).withHeader("x-forwarded-for", caller);
          return ((HttpResult.Answered) proxy.send(asked).join()).response().status();
        };
    var refusals = new AtomicInteger();
    while (refusals.get() < 20) {
      if (statusOf.apply("192.0.2.1") == 429) {
        refusals.incrementAndGet();
        // One address in 16,000 shares the busy caller's place in the table of rates.
        assertThat(
                Stream.of("198.51.100.", "203.0.113.")
                    .map(net -> net + refusals.get())
                    .map(statusOf))
            .contains(200);
      }
    }
  }

  @Test
  void overHttp2AStrangerIsCutOffForGivingUpRequestsByTheHundred() throws IOException {
    var stranger = new RawHttp2(send(""));
    for (int i = 0; i < 150; i++) {
      stranger.reset(stranger.start("POST", "/hold", List.of()));
    }
    assertThat(stranger.isServed()).isTrue();

    assertCutOff(
        stranger,
        () -> {
          for (int i = 0; i < 150; i++) {
            stranger.reset(stranger.start("POST", "/hold", List.of()));
          }
        });
  }

  private String nameOfOneWhoClaims(String address) {
    var asked = Request.get(node.url(), "/who", LONG).withHeader("x-forwarded-for", address);
    var answer = (HttpResult.Answered) server.httpClient(server.loop()).send(asked).join();
    return Json.parse(answer.response().body()).text("who");
  }

  @Test
  void stalledUploadsOfGradedSizesKeepNobodyOut() throws IOException {
    for (int size = ListRequest.MAX_BYTES; size > 0; size /= 2) {
      for (int i = 0; i < (size == ListRequest.MAX_BYTES ? 17 : 2); i++) {
        send(post(size)).getOutputStream().write(new byte[size - 1]);
      }
    }

    assertThat(status(send(get("/who", "192.0.2.1")))).contains("200");
    assertThat(status(send(get("/health", "192.0.2.1")))).contains("200");
    assertThat(bytesInHand()).isLessThanOrEqualTo(LARGEST_BUDGET);
  }

  @Test
  void unreadAnswersAreBoundedAndMakeWay() throws IOException {
    for (int i = 0; i < 100; i++) {
      assertThat(status(send(get("/much", "192.0.2." + i)))).containsPattern("200|429");
      assertThat(bytesInHand()).isLessThanOrEqualTo(LARGEST_BUDGET);
    }

    assertThat(status(send(get("/who", "192.0.2.200")))).contains("200");
  }

  @Test
  void gatewaysAndProbesAreServedWhileThePublicHasNoRoomAtAll() throws IOException {
    NodeContext gateway = deployment.start("gateway-0");
    HttpClient own = gateway.httpClient(gateway.loop());
    awaitName(own, "payments/gateway");
    for (int size = ListRequest.MAX_BYTES; size > 0; ) {
      int before = held.size();
      Socket upload = send(post(size));
      upload.getOutputStream().write(new byte[size]);
      while (held.size() == before && upload.getInputStream().available() == 0) {
        LockSupport.parkNanos(100_000);
      }
      size = held.size() == before ? size / 2 : size;
    }

    assertThat(who(gateway.relayClient(gateway.loop())).status()).isEqualTo(429);
    assertThat(who(own).status()).isEqualTo(200);
    assertThat(status(send(get("/health", "192.0.2.1")))).contains("200");
  }

  @Test
  void aPassCountsOnlyFromAGatewayOrWatchAndAtTheNodeThatItNames() {
    Credentials watch = deployment.config("watch-0").credentials();
    Credentials gateway = deployment.config("gateway-0").credentials();
    assertThat(Pass.check(pass(watch, "board-0"), deployment.trust(), "board-0"))
        .hasValueSatisfying(pass -> assertThat(pass.holder().name()).isEqualTo("watch-0"));

    assertThat(
            List.of(
                pass(watch, "board-1"),
                pass(deployment.config("log-0-a").credentials(), "board-0"),
                pass(deployment.issue("operator", "gateway-0"), "board-0"),
                pass(new Credentials(watch.key(), gateway.chain()), "board-0"),
                "",
                ".",
                "AAAA.AAAA",
                "not base64.!"))
        .allSatisfy(bad -> assertThat(Pass.check(bad, deployment.trust(), "board-0")).isEmpty());
  }

  @Test
  void aStrangerMayPipelineALittleAndIsCutOffBeyondThat() throws IOException {
    var answers =
        new BufferedReader(
            new InputStreamReader(send(get("/who", "").repeat(16)).getInputStream(), UTF_8));
    assertThat(answers.lines().filter(line -> line.contains("200 OK")).limit(16)).hasSize(16);

    Socket endless = send(post(0) + get("/who", "").repeat(100));
    try {
      assertThat(endless.getInputStream().transferTo(OutputStream.nullOutputStream())).isZero();
    } catch (SocketException reset) {
      assertThat(reset).hasMessageContaining("reset");
    }
  }

  @Test
  void overHttp2AnUnreadAnswerMakesWayAndItsConnectionStays() throws IOException {
    var crowd = new RawHttp2(send(""));
    int resets = 0;
    for (int i = 0; i < 40; i++) {
      int stream = crowd.get("/much", i < 30 ? "192.0.2.1" : "192.0.2." + i);
      for (var frame = crowd.read(); frame.stream() != stream; frame = crowd.read()) {
        resets += frame.type() == Http2FrameTypes.RST_STREAM ? 1 : 0;
      }
      assertThat(bytesInHand()).isLessThanOrEqualTo(LARGEST_BUDGET);
    }

    assertThat(resets).isPositive();
    assertThat(status(send(get("/who", "192.0.2.200")))).contains("200");
    sockets.getFirst().close();
    while (bytesInHand() > 0) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/nowhere", "/health", "pings"})
  void overHttp2AStrangerIsCutOffForLeavingFreeAnswersUnread(String path) throws IOException {
    var stranger = new RawHttp2(send(""));
    assertThatIOException()
        .isThrownBy(
            () -> {
              for (int i = 0; i < 200; i++) {
                if (path.equals("pings")) {
                  stranger.ping();
                } else {
                  stranger.get(path, "192.0.2.1");
                }
              }
              sockets.getFirst().setSoTimeout(10_000);
              while (true) {
                stranger.read();
              }
            })
        .isNotInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void overHttp2AStrangerMayAskMuchAtOnceIfItReadsTheAnswers() {
    HttpClient reader =
        HttpClient.open(server.newLoop("reader"), HttpClient.Settings.DEFAULT.multiplexed());
    assertThat(
            IntStream.range(0, 1000)
                .mapToObj(
                    i ->
                        reader.send(Request.get(node.url(), i % 2 == 0 ? "/who" : "/health", LONG)))
                .toList())
        .allSatisfy(result -> assertThat(result.join()).isInstanceOf(HttpResult.Answered.class));
  }

  @Test
  void aPassThatWasCheckedEndsWithItsCertificate() {
    NodeContext gateway = deployment.start("gateway-0");
    HttpClient own = gateway.httpClient(gateway.loop());
    String party = gateway.config().self().party();
    awaitName(own, party + "/gateway");
    Trust retired =
        deployment
            .trust()
            .retiring(party, Credentials.startOf(gateway.config().credentials().certificate()) + 1);

    PrivateFiles.publish(server.config().files().trust(), JsonFiles.text(retired));
    while (!server.trust().equals(retired)) {
      LockSupport.parkNanos(1_000_000);
    }

    assertThat(IntStream.range(0, 500).mapToObj(_ -> Json.parse(who(own).body()).text("who")))
        .noneMatch(name -> name.contains("gateway"));
  }

  @Test
  void aPassLiftsNoLimitOnAnswersThatAreLeftUnread() throws IOException {
    NodeContext watch = deployment.start("watch-0");
    String pass = pass(watch.config().credentials(), "board-0");
    HttpClient plain = watch.relayClient(watch.loop());
    Request asked = Request.get(node.url(), "/who", LONG).withHeader(Pass.HEADER, pass);
    while (!Json.parse(((HttpResult.Answered) plain.send(asked).join()).response().body())
        .text("who")
        .endsWith("/watch")) {
      LockSupport.parkNanos(1_000_000);
    }
    var holder = new RawHttp2(send(""));
    holder.start("GET", "/who", List.of(Map.entry(Pass.HEADER, pass)));
    assertThat(holder.isServed()).isTrue();

    assertCutOff(
        holder,
        () -> {
          for (int i = 0; i < 200; i++) {
            holder.get("/health", "192.0.2.1");
          }
        });
  }

  /** Each connection keeps within its own limit. */
  @Test
  void unreadAnswersOnManyConnectionsShareOneBudget() throws IOException {
    var modest = new RawHttp2(send(""));
    modest.get("/health", "192.0.2.1");
    List<RawHttp2> crowd = new ArrayList<>();
    int unreadOnEach = 30;
    while (crowd.size() * unreadOnEach < LARGEST_BUDGET / HeadLimit.HEAP_BYTES) {
      var one = new RawHttp2(send(""));
      try {
        for (int i = 0; i < unreadOnEach; i++) {
          one.get("/health", "192.0.2.1");
        }
        one.isServed();
      } catch (SocketException cutOff) {
        // It is counted below.
      }
      crowd.add(one);
    }

    int served = 0;
    for (RawHttp2 one : crowd) {
      served += one.isServed() ? 1 : 0;
    }
    assertThat(served).isBetween(1, crowd.size() * 2 / 3);
    assertThat(modest.isServed()).isTrue();
    assertThat(status(send(get("/health", "192.0.2.1")))).contains("200");
  }

  /** A loop reads all its connections before it closes any, so their reads would add up. */
  @Test
  void overHttp2NothingIsDecodedAfterWhatCutAStrangerOff() throws IOException {
    Socket socket = send("");
    var stranger = new RawHttp2(socket);
    assertThat(stranger.isServed()).isTrue();
    var sent = new CompletableFuture<Void>();
    server.loop().execute(sent::join);
    stranger.start("GET", "/health", Collections.nCopies(300, Map.entry("x", "y")));
    for (int i = 0; i < 100; i++) {
      stranger.get("/keep", "192.0.2.1");
    }
    sent.complete(null);

    assertCutOff(stranger, () -> {});
    assertThat(held).hasSizeLessThan(25);
  }

  @Test
  void overHttp2AStrangerIsCutOffForTooManyHeaders() throws IOException {
    var stranger = new RawHttp2(send(""));
    stranger.start("GET", "/health", Collections.nCopies(90, Map.entry("x", "y")));
    assertThat(stranger.isServed()).isTrue();

    assertCutOff(
        stranger,
        () -> stranger.start("GET", "/health", Collections.nCopies(300, Map.entry("x", "y"))));
  }

  @Test
  void overHttp2AStrangerIsCutOffAtItsFirstBreachOfTheProtocol() throws IOException {
    var stranger = new RawHttp2(send(""));
    int stream = stranger.start("POST", "/hold", List.of(Map.entry("content-length", "1")));

    assertCutOff(stranger, () -> stranger.data(stream, new byte[2]));
  }

  private interface Sending {
    void run() throws IOException;
  }

  private void assertCutOff(RawHttp2 caller, Sending offence) {
    assertThatIOException()
        .isThrownBy(
            () -> {
              offence.run();
              sockets.getLast().setSoTimeout(10_000);
              while (true) {
                caller.read();
              }
            })
        .isNotInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void aConnectionIsNeverUpgraded() throws IOException {
    String upgrade =
        "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABk";
    assertThat(status(send(get("/who", "192.0.2.1\r\n" + upgrade)))).contains("200");
  }

  private String pass(Credentials holder, String server) {
    return Pass.issue(holder, deployment.trust(), server);
  }

  private void awaitName(HttpClient client, String name) {
    while (!Json.parse(who(client).body()).text("who").equals(name)) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  private Response who(HttpClient client) {
    return ((HttpResult.Answered) client.send(Request.get(node.url(), "/who", LONG)).join())
        .response();
  }

  private double bytesInHand() {
    return server
        .metrics()
        .scrape()
        .lines()
        .filter(line -> line.startsWith("tallyway_http_bytes_in_hand "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .findFirst()
        .orElseThrow();
  }

  private static String get(String path, String caller) {
    return "GET " + path + " HTTP/1.1\r\nHost: a\r\nX-Forwarded-For: " + caller + "\r\n\r\n";
  }

  /** Each from a caller of its own. */
  private String post(int bytes) {
    return "POST /hold HTTP/1.1\r\nHost: a\r\nX-Forwarded-For: 198.51.100.%d\r\nContent-Length: %d\r\n\r\n"
        .formatted(sockets.size(), bytes);
  }

  private Socket send(String text) throws IOException {
    var socket = new Socket(node.httpAddress().host(), node.httpAddress().port());
    sockets.add(socket);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String status(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
  }
}
