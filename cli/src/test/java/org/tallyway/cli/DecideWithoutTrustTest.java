package org.tallyway.cli;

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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecideWithoutTrustTest {
  private static final String DECISION =
      """
      {"id": "1", "worker": "w", "kind": "pay", "amount_minor": 1, "currency": "EUR", "bank": "bank-0", "account": "1"}
      """;

  @Test
  void aLogOnAnotherMachineIsRefused(@TempDir Path dir) throws IOException {
    assertThat(decide(2, dir, "https://log.invalid:7100")).hasLineCount(1).contains("--trust FILE");
  }

  @ParameterizedTest
  @CsvSource({"404, 2, --trust FILE", "200, 2, --trust FILE", "401, 2, the token", "503, 3, retry"})
  void nothingIsSentToALocalLogThatGivesNoTrustFile(
      int status, int exit, String said, @TempDir Path dir) throws IOException {
    List<String> asked = new CopyOnWriteArrayList<>();
    HttpServer log =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    log.createContext(
        "/",
        exchange -> {
          asked.add(exchange.getRequestURI().getPath());
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
        });
    log.start();
    try {
      assertThat(decide(exit, dir, "http://127.0.0.1:" + log.getAddress().getPort()))
          .contains(said);
    } finally {
      log.stop(0);
    }
    assertThat(asked).containsOnly("/v1/trust");
  }

  private static String decide(int exit, Path dir, String log) throws IOException {
    Path file = Files.writeString(dir.resolve("one.jsonl"), DECISION);
    Path token = Files.writeString(dir.resolve("token"), "t".repeat(43));
    return run(
        exit,
        "decide",
        file.toString(),
        "--dir=" + dir,
        "--log=" + log,
        "--token-file=" + token,
        "--timeout=0.3");
  }
}
