package org.tallyway.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.json.Json;
import org.tallyway.testkit.SimulatedClock;

class KnownStatusTest {
  @Test
  void aReceiptIsNotFailedForWantOfAFirstStatusThatIsMerelySlow() throws Exception {
    var clock = new SimulatedClock();
    var first = new CompletableFuture<Certified<List<String>>>();
    var board =
        (BoardApi)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BoardApi.class},
                (_, _, asked) -> asked[0].equals(0L) ? first : new CompletableFuture<>());
    var known =
        new KnownStatus(
            Optional.empty(),
            Optional.of(new StatusFeed(board, clock.newLoop(), StatusFeed.Pace.LIGHT)));

    CompletableFuture<Boolean> afterAFailedCheck = known.refresh();
    clock.runFor(Duration.ofMillis(1));
    assertThat(known.firstRead().join()).as("deciding does not wait for it").isFalse();
    Thread.sleep(Duration.ofMillis(500));
    byte[] vectors =
        Files.readAllBytes(Path.of(System.getProperty("tallyway.root"), "docs", "vectors.json"));
    byte[] certificate = Base64.getDecoder().decode(Json.parse(vectors).text("certificate"));
    first.complete(new Certified<>(Decoder.parse(certificate, Certificate::decode), List.of()));
    clock.runFor(Duration.ofMillis(1));

    assertThat(afterAFailedCheck).isCompletedWithValue(true);
  }
}
