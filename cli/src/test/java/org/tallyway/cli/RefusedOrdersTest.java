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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusedOrdersTest {
  @ParameterizedTest
  @CsvSource({
    "403, own_payout, 1, --token-file",
    "400, bad_request, 2, the arguments",
    "500, internal, 3, run this again",
    "503, unknown, 3, run this again"
  })
  void aResumptionSaysWhatTheLogAnswered(
      int status, String reason, int exit, String advice, @TempDir Path dir) throws IOException {
    byte[] problem =
        "{\"status\": %s, \"reason\": \"%s\", \"detail\": \"The log says why.\"}"
            .formatted(status, reason)
            .getBytes(UTF_8);
    HttpServer log =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    log.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(status, problem.length);
          exchange.getResponseBody().write(problem);
          exchange.close();
        });
    log.start();
    try {
      String said =
          run(
              exit,
              "payout",
              "--resume",
              "--id=wage",
              "--dir=" + dir,
              "--log=http://127.0.0.1:" + log.getAddress().getPort(),
              "--token-file=" + Files.writeString(dir.resolve("token"), "t".repeat(43)));

      assertThat(said).contains("The log says why", advice).doesNotContain("no answer");
    } finally {
      log.stop(0);
    }
  }
}
