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

class AuditEventsTest {
  /** The last page is empty, and so says nothing of a gap that an earlier one showed. */
  @ParameterizedTest
  @CsvSource({
    "pause, false, true, 0, Go on with --after c1",
    "pause, false, false, 3, gave no answer",
    "resume_shard, false, true, 3, was rolled back",
    "pause, true, true, 3, old signing key"
  })
  void aFeedThatMayLackAnythingExitsWith3(
      String action,
      boolean keyMissing,
      boolean complete,
      int exit,
      String words,
      @TempDir Path dir)
      throws IOException {
    String act =
        "{\"caller\": \"ana\", \"action\": \"%s\", \"at_ms\": 1, \"reason\": \"\"%s}"
            .formatted(action, keyMissing ? ", \"key_missing\": true" : "");
    HttpServer log =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    log.createContext(
        "/",
        exchange -> {
          boolean last = exchange.getRequestURI().toString().contains("c1");
          byte[] page =
              "{\"events\": [%s], \"next\": \"c1\", \"complete\": %s}"
                  .formatted(last ? "" : act, complete)
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(200, page.length);
          exchange.getResponseBody().write(page);
          exchange.close();
        });
    log.start();
    try {
      String said =
          run(
              exit,
              "audit-events",
              "--dir=" + dir,
              "--log=http://127.0.0.1:" + log.getAddress().getPort(),
              "--token-file=" + Files.writeString(dir.resolve("token"), "t".repeat(43)));
      assertThat(said).contains(words);
    } finally {
      log.stop(0);
    }
  }
}
