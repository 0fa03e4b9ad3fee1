package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.tallyway.ceremony.JvmOptions;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.sandbox.cluster.LocalNode;

/** Each limit of runtime/README.md, on a gateway with a 64 MB heap, which must pay afterwards. */
@SharedCluster
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SmallHeapTest {
  private static final int NEARLY_16_MIB = ListRequest.MAX_BYTES - 100;
  private static final String HEALTH = "GET /health HTTP/1.1\r\nHost: a\r\n\r\n";

  private final Cluster cluster;
  private final LocalNode gateway;
  private final Path options;
  private final String usualOptions;
  private int payments;

  SmallHeapTest(Cluster cluster) throws IOException {
    this.cluster = cluster;
    gateway = cluster.node("gateway-1");
    options = gateway.files().node("gateway-1").resolve("jvm.options");
    usualOptions = Files.readString(options);
  }

  @BeforeAll
  void shrink() throws Exception {
    restartWith(JvmOptions.of(Role.GATEWAY, 1, Collections.nCopies(300, Role.GATEWAY)));
    assertThat(Web.metric(gateway.node().url(), "tallyway_heap_max_bytes"))
        .isLessThanOrEqualTo(64 << 20);
  }

  @AfterAll
  void restore() throws Exception {
    restartWith(usualOptions);
  }

  @AfterEach
  void itStillPays() throws Exception {
    String receipt =
        cluster.payroll().decide(List.of("small-heap-" + payments++)).json().text("receipt");
    Web.until(
        "it pays",
        () -> {
          assertThat(gateway.running()).as(() -> contentOf(gateway.logFile().toFile())).isTrue();
          return pay('"' + receipt + '"').body().contains("executed");
        });
  }

  @Test
  void aHugeItemIsRefusedAlone() {
    List<String> items =
        List.of(
            '"' + "a".repeat(NEARLY_16_MIB) + '"',
            '"' + "é".repeat(NEARLY_16_MIB / 2) + '"',
            "[" + "0,".repeat(NEARLY_16_MIB / 2) + "0]",
            "[" + "{},".repeat(NEARLY_16_MIB / 3) + "0]",
            "[" + ('"' + "a".repeat(999_997) + "\",").repeat(16) + "0]");
    for (String item : items) {
      assertThat(pay(item + ", \"small\"").json().list("results", result -> result.text("reason")))
          .containsExactly("invalid_receipt", "invalid_receipt");
    }
  }

  @Test
  void aRequestOverALimitIsRefusedWhole() {
    assertThat(pay('"' + "a".repeat(ListRequest.MAX_BYTES) + '"').status()).isEqualTo(413);
    assertThat(pay("0,".repeat(NEARLY_16_MIB / 2) + "0").status()).isEqualTo(413);
    assertThat(pay("[".repeat(NEARLY_16_MIB)).status()).isEqualTo(400);
    assertThat(pay("9".repeat(NEARLY_16_MIB)).status()).isEqualTo(400);
    assertThat(pay("{\"" + "a".repeat(NEARLY_16_MIB) + "\": 0}").status()).isEqualTo(400);
    assertThat(Web.get(gateway.node().url(), "/" + "a".repeat(5000), "").status()).isEqualTo(400);
    assertThat(Web.get(gateway.node().url(), "/v1/banks", "a".repeat(9000)).status())
        .isEqualTo(400);
  }

  @Test
  void fullRequestsAtOnceAreAnsweredOrToldToWait() throws Exception {
    String full =
        String.join(
            ",", Collections.nCopies(ListRequest.MAX_ITEMS, "\"tw1." + "A".repeat(1600) + '"'));
    try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var status :
          callers.invokeAll(Collections.<Callable<Integer>>nCopies(8, () -> pay(full).status()))) {
        assertThat(status.get()).isIn(200, 429);
      }
    }
    assertThat(pay(full).status()).isEqualTo(200);
  }

  /** The longest of these deadlines is 75 s. */
  @Test
  @Tag("long")
  void everySlowClientIsCutOffHoweverItTrickles() throws Exception {
    Address http = gateway.node().httpAddress();
    Address peer = cluster.trust().nodes(Role.LEDGER).getFirst().peerAddress();
    String post =
        "POST /v1/payments HTTP/1.1\r\nHost: a\r\nContent-Length: 9999\r\nAuthorization: Bearer "
            + cluster.token(Token.GATEWAY)
            + "\r\n\r\n";
    List<Callable<Boolean>> clients =
        List.of(
            () -> awaitCut(http, "", ""),
            () -> awaitCut(http, "GET /health HTTP/1.1\r\nSlow: ", "a"),
            () -> awaitCut(http, post, " "),
            () -> awaitCut(http, HEALTH, ""),
            () -> awaitCut(http, HEALTH + "GET /health HTTP/1.1\r\nSlow: ", "a"),
            () -> awaitCut(peer, "TW", ""),
            this::askForMuchAndReadNothing,
            this::askWithoutEndAndReadNothing);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var client : threads.invokeAll(clients)) {
        assertThat(client.get()).isTrue();
      }
    }
  }

  private static boolean awaitCut(Address server, String opening, String drip) throws IOException {
    try (Socket socket = Web.connect(server)) {
      socket.getOutputStream().write(opening.getBytes(UTF_8));
      socket.setSoTimeout(1000);
      while (!Web.hasEnded(socket)) {
        socket.getOutputStream().write(drip.getBytes(UTF_8));
      }
      return true;
    }
  }

  /** The answer outgrows the sockets' buffers, so the node holds it until the deadline. */
  private boolean askForMuchAndReadNothing() throws IOException, InterruptedException {
    Node watch = cluster.trust().nodes(Role.WATCH).getFirst();
    String body =
        "{\"slots\": ["
            + String.join(
                ",", Collections.nCopies(ListRequest.MAX_ITEMS, "{\"lane\": 0, \"slot\": 0}"))
            + "]}";
    DoubleSupplier held = () -> Web.metric(watch.url(), "tallyway_http_bytes_in_hand");
    try (Socket socket = Web.connect(watch.httpAddress())) {
      socket
          .getOutputStream()
          .write(
              ("POST /v1/proofs HTTP/1.1\r\nHost: a\r\nContent-Length: "
                      + body.length()
                      + "\r\n\r\n"
                      + body)
                  .getBytes(UTF_8));
      Web.until("the answer is held", () -> held.getAsDouble() > 10 << 20);
      Web.until("the answer is dropped", () -> held.getAsDouble() < 1 << 20);
      return true;
    }
  }

  private boolean askWithoutEndAndReadNothing() throws IOException {
    byte[] requests = HEALTH.repeat(1000).getBytes(UTF_8);
    try (Socket socket = Web.connect(gateway.node().httpAddress())) {
      assertThatThrownBy(
              () -> {
                while (socket.isConnected()) {
                  socket.getOutputStream().write(requests);
                }
              })
          .isInstanceOf(SocketException.class);
      return true;
    }
  }

  private Web.Reply pay(String items) {
    return Web.post(
        gateway.node().url(),
        "/v1/payments",
        cluster.token(Token.GATEWAY),
        "{\"receipts\": [" + items + "]}");
  }

  private void restartWith(String javaOptions) throws IOException, InterruptedException {
    if (gateway.running()) {
      cluster.stop(gateway);
    }
    Files.writeString(options, javaOptions);
    cluster.start(gateway);
  }
}
