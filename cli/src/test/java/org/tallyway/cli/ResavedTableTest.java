package org.tallyway.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.cli.MainTest.run;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResavedTableTest {
  private static final String WRAPPED =
      """
      {"ids": ["007"], "unchecked": [], "held_as": [{"id": "007", "as": "'007"}]}""";

  @ParameterizedTest
  @ValueSource(strings = {"decide", "payout"})
  void aTableIsLookedUpBeforeAnyOfItIsSent(String command, @TempDir Path dir) throws IOException {
    List<String> asked = new CopyOnWriteArrayList<>();
    HttpServer log =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    log.createContext(
        "/",
        exchange -> {
          asked.add(exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath());
          boolean respelt =
              exchange.getRequestURI().getPath().endsWith("/spellings")
                  && new String(exchange.getRequestBody().readAllBytes(), UTF_8).contains("007");
          byte[] answer = (respelt ? WRAPPED : "{\"ids\": []}").getBytes(UTF_8);
          exchange.sendResponseHeaders(
              exchange.getRequestMethod().equals("POST") ? 200 : 503, answer.length);
          exchange.getResponseBody().write(answer);
          exchange.close();
        });
    Path table =
        Files.writeString(
            dir.resolve("week.csv"),
            "id,worker,kind,amount,currency,bank,account\n007,w,pay,1.00,EUR,bank-0,A1\n");
    Path token = Files.writeString(dir.resolve("token"), "t".repeat(43));
    log.start();
    try {
      assertThat(
              run(
                  1,
                  command,
                  table.toString(),
                  "--exact-ids",
                  "--dir=" + dir,
                  "--log=http://127.0.0.1:" + log.getAddress().getPort(),
                  "--token-file=" + token,
                  "--timeout=0.3"))
          .contains("id_conflict", "'007");
    } finally {
      log.stop(0);
    }
    assertThat(asked)
        .containsOnly("POST /v1/payouts/spellings", "POST /v1/payouts/logged", "GET /v1/payouts");
  }
}
