package org.tallyway.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.TestDeployment;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.metrics.Metrics;

/** The corners of HTTP/1.1 that other people's clients and proxies use. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Http1Test {
  private static final String POST = "POST /echo HTTP/1.1\r\nAuthorization: Bearer right\r\n";
  private static final String LAST = "GET /word?is=last HTTP/1.1\r\nConnection: close\r\n\r\n";

  private static final byte[] LONG = "0123456".repeat(9 << 20).getBytes(UTF_8);

  private final EventLoops loops = new EventLoops();
  private final Socket socket;

  Http1Test() throws IOException {
    Address address = TestDeployment.freeAddress();
    var server = new HttpServer(new Metrics(), 1000, _ -> "right"::equals);
    Routes routes = server.routes();
    routes
        .on(loops.newLoop("elsewhere"))
        .post("/echo", Routes.Access.TOKEN, call -> call.respond(Response.json(200, call.body())));
    routes.get(
        "/word",
        Routes.Access.PUBLIC,
        call ->
            call.respond(Response.json(200, ("<" + call.parameter("is") + ">").getBytes(UTF_8))));
    routes.get("/long", Routes.Access.PUBLIC, call -> call.respond(Response.json(200, LONG)));
    server.listen(address, null, List.of(loops.newLoop("server")));
    socket = new Socket(address.host(), address.port());
  }

  @AfterEach
  void stop() throws IOException {
    socket.close();
    loops.close();
  }

  @Test
  void anAnswerToHeadHasItsLengthAndNoBody() throws IOException {
    assertThat(ask("HEAD /word?is=unseen HTTP/1.1\r\n\r\n" + LAST))
        .contains("content-length: 8")
        .doesNotContain("unseen")
        .endsWith("<last>");
  }

  @Test
  void aLongAnswerIsCopiedOnlyAsItsCallerReadsIt() throws IOException {
    var buffers = ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric();
    long before = buffers.usedDirectMemory();
    send("GET /long HTTP/1.1\r\n\r\n");
    assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");

    assertThat(buffers.usedDirectMemory() - before).isLessThan(LONG.length / 2);
    assertThat(ask(LAST).contains(new String(LONG, UTF_8) + "HTTP/1.1 200")).isTrue();
  }

  @Test
  void aWholeUrlInHttp10IsAnsweredAndThenClosed() throws IOException {
    assertThat(ask("GET http://here:1/word?is=a%20b HTTP/1.0\r\n\r\n"))
        .startsWith("HTTP/1.0 200")
        .endsWith("<a b>");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pay;17", "Zoë"})
  void aQueryKeepsTextThatItsSenderDidNotEscape(String word) throws IOException {
    assertThat(ask("GET /word?is=" + word + " HTTP/1.0\r\n\r\n")).endsWith("<" + word + ">");
  }

  @ParameterizedTest
  @ValueSource(strings = {"m%FCller", "m%C3", "%ED%A0%80"})
  void aQueryThatIsNotUtf8IsRefused(String word) throws IOException {
    assertThat(ask("GET /word?is=" + word + " HTTP/1.0\r\n\r\n"))
        .startsWith("HTTP/1.0 400")
        .contains("UTF-8");
  }

  @Test
  void nothingAfterAHashSignInAQueryIsDropped() throws IOException {
    assertThat(ask("GET /word?is=wk#2 HTTP/1.0\r\n\r\n"))
        .startsWith("HTTP/1.0 400")
        .contains("%23");
  }

  @Test
  void aCallerThatExpectsLeaveToSendItsBodyGetsIt() throws IOException {
    send(POST + "Expect: 100-continue\r\nContent-Length: 3\r\n\r\n");
    assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");

    assertThat(ask("<a>" + LAST)).containsSubsequence("200 OK", "<a>", "<last>");
  }

  @Test
  void nothingIsReadAsARequestAfterARefusedExpectation() throws IOException {
    send("POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\n");
    assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 401");

    assertThat(ask("abc" + LAST)).contains("connection: close").doesNotContain("<last>");
  }

  @Test
  void aTokenHolderMayPipelineWithoutLimitAndIsAnsweredInOrder() throws IOException {
    List<String> words = IntStream.range(100, 400).mapToObj(i -> "<" + i + ">").toList();
    String requests =
        words.stream()
            .map(word -> POST + "Transfer-Encoding: chunked\r\n\r\n5\r\n" + word + "\r\n0\r\n\r\n")
            .collect(Collectors.joining());

    assertThat(ask(requests + LAST)).containsSubsequence(words).endsWith("<last>");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: x\r\n\r\n",
        "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab",
        "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\nzz\r\n"
      })
  void aBodyWhoseEndIsInDoubtIsRefusedAndEndsItsConnection(String rest) throws IOException {
    assertThat(ask(POST + rest + LAST)).startsWith("HTTP/1.1 400").doesNotContain("200 OK");
  }

  private void send(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  private String ask(String requests) throws IOException {
    send(requests);
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
