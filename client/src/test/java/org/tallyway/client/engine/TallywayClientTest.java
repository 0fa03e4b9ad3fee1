package org.tallyway.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TallywayClientTest {
  @Test
  void aFullClientRefusesAtOnceAndTakesMoreOnceItsItemsHaveEnded() throws IOException {
    try (var silent = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());
        var client = clientOf(silent)) {
      List<String> many = Collections.nCopies(TallywayClient.MAX_UNFINISHED_ITEMS + 1, "r");
      var waiting = client.pay(many, Duration.ofSeconds(1));

      assertThat(client.pay("one more"))
          .isCompletedWithValueMatching(outcome -> outcome instanceof Outcome.NotSent);

      assertThat(waiting.join()).hasSameSizeAs(many);
      assertThat(client.pay("one more")).isNotDone();
    }
  }

  @Test
  void withNoTrustFileReceiptsMustBeAskedForAsUnchecked() throws IOException {
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var client = clientOf(silent)) {
      assertThatIllegalStateException()
          .isThrownBy(() -> client.decide(List.of(), Duration.ZERO))
          .withMessageContaining("decideUnchecked");
    }
  }

  private static TallywayClient clientOf(ServerSocket server) {
    var service =
        new Endpoints.Service(
            List.of(URI.create("http://127.0.0.1:" + server.getLocalPort())), "t");
    return new TallywayClient(new Endpoints(Optional.empty(), service, service));
  }
}
