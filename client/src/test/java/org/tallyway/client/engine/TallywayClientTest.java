package org.tallyway.client.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tallyway.runtime.http.Problem;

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

  @Test
  void aCallWithAnEndlessLimitIsSent() throws IOException {
    try (var server = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());
        var client = clientOf(server)) {
      var call = client.pay(List.of("r"), ChronoUnit.FOREVER.getDuration());

      server.setSoTimeout(30_000);
      boolean sent = false;
      while (!sent) {
        try (var connection = server.accept()) {
          sent = connection.getInputStream().read() == 'P';
          connection
              .getOutputStream()
              .write("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}".getBytes(US_ASCII));
        }
      }
      assertThat(call).isNotCompletedExceptionally();
    }
  }

  @Test
  void aCallEndsThoughItsCallbackThrowsOrItsLimitIsMissing() throws IOException {
    var gone = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    gone.close();
    try (var client = clientOf(gone)) {
      var throwing =
          client.pay(
              List.of("r"),
              Duration.ZERO,
              () -> {
                throw new IllegalStateException("the caller's own fault");
              });
      @SuppressWarnings("NullAway")
      var limitless = client.pay(List.of("r"), null);

      assertThat(throwing).succeedsWithin(Duration.ofSeconds(30));
      assertThat(limitless)
          .failsWithin(Duration.ofSeconds(30))
          .withThrowableThat()
          .withCauseInstanceOf(NullPointerException.class);
    }
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aQueryOfAClosedClientIsCancelled() throws IOException {
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var client = clientOf(silent);
      var brakes = client.brakes();
      client.close();

      assertThatThrownBy(brakes::limits).isInstanceOf(CancellationException.class);
    }
  }

  @Test
  void closingInACallbackEndsEveryOtherCall() throws Exception {
    try (var silent = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress())) {
      var client = clientOf(silent);
      var other = client.pay(List.of("r"), Duration.ofHours(1));
      var _ = client.pay(List.of("r"), Duration.ZERO, client::close);

      assertThatThrownBy(() -> other.get(30, TimeUnit.SECONDS))
          .isInstanceOf(CancellationException.class);
    }
  }

  @Test
  void aCallThatCannotBeMadeFails() throws Exception {
    try (var silent = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());
        var client = clientOf(silent)) {
      @SuppressWarnings("NullAway")
      var odd = client.payNoting(List.of("r"), null, Duration.ofHours(1), () -> {}, _ -> {});

      assertThatThrownBy(() -> odd.get(30, TimeUnit.SECONDS)).hasCauseInstanceOf(Problem.class);
    }
  }

  private static TallywayClient clientOf(ServerSocket server) {
    var service =
        new Endpoints.Service(
            List.of(URI.create("http://127.0.0.1:" + server.getLocalPort())), "t");
    return new TallywayClient(new Endpoints(Optional.empty(), service, service));
  }
}
