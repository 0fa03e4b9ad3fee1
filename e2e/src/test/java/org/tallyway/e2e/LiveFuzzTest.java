package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.net.Socket;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.e2e.formats.Mutator;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.sandbox.cluster.LocalNode;

/** Changed requests and frames, sent to running nodes, which must answer and stay up. */
@SharedCluster
@Tag("long")
class LiveFuzzTest {
  private static final int REQUESTS_FOR_ROUTE = 100;
  private static final int CONNECTIONS = 40;
  private static final int MAX_FRAME_BYTES = 32 << 20;
  private static final int FRAME_KINDS = 6;
  private static final List<String> NUMBERS =
      List.of(
          "0",
          "1",
          "-1",
          "x",
          "%20",
          "1048576",
          "2147483648",
          "4294967296",
          "9007199253692416",
          "9007199254740991",
          "9223372036854775807",
          "99999999999999999999");

  private final Cluster cluster;
  private final Mutator mutator = new Mutator();

  LiveFuzzTest(Cluster cluster) {
    this.cluster = cluster;
  }

  @AfterEach
  void everyNodeIsStillUp() {
    for (LocalNode node : cluster.nodes()) {
      assertThat(node.running()).as(() -> contentOf(node.logFile().toFile())).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyRouteGivesADocumentedAnswerToAnyRequest(Role role) throws Exception {
    LocalNode node = cluster.nodes(role).getFirst();
    String receipt = cluster.payroll().decide(List.of("fuzzed")).json().text("receipt");
    for (OpenApi.Operation operation : OpenApi.operations(role)) {
      byte[] example =
          new String(operation.exampleBody(), UTF_8)
              .replace("tw1.PUBLIC.PRIVATE", receipt)
              .replace("tw1.PUBLIC", Receipt.publicPartOf(receipt).format())
              .getBytes(UTF_8);
      boolean binary = operation.path().matches(".*/(leaves|count-pages|calls/.*)");
      int requests =
          example.length > 0 || binary || operation.examplePath().matches(".*[/=]\\d.*")
              ? REQUESTS_FOR_ROUTE
              : 0;
      for (int i = 0; i < requests; i++) {
        String path =
            Pattern.compile("(?<=[/=])\\d+")
                .matcher(operation.examplePath())
                .replaceAll(_ -> mutator.pick(NUMBERS));
        byte[] body =
            binary
                ? new Encoder()
                    .u8(Wire.VERSION)
                    .u8(0)
                    .raw(mutator.noise(mutator.below(5)))
                    .toArray()
                : example.length > 0 ? mutator.json(example) : example;
        Web.Reply reply =
            Web.call(node.node().url(), operation.method(), path, operation.tokenOn(node), body);

        assertThat(reply.status())
            .as("%s with %s", path, new String(body, UTF_8))
            .isIn(operation.statuses());
        operation.checkReply(reply);
        if (reply.status() == 200 && operation.toString().equals("PUT /v1/limits")) {
          byte[] none = "{\"limits\": [], \"lift\": [\"all\"]}".getBytes(UTF_8);
          assertThat(
                  Web.call(node.node().url(), "PUT", path, operation.tokenOn(node), none).status())
              .isEqualTo(200);
        }
        if (reply.status() == 200 && operation.toString().matches("POST /v1/(freezes|tokens)")) {
          // Other tests share this cluster, and a freeze would stop their payments.
          String made = reply.json().text(reply.json().has("id") ? "id" : "name");
          assertThat(
                  Web.call(
                          node.node().url(),
                          "DELETE",
                          path + "/" + made,
                          operation.tokenOn(node),
                          new byte[0])
                      .status())
              .isEqualTo(200);
        }
      }
    }
  }

  /** A gateway may call nothing on a board or log node, so no frame can be obeyed. */
  @ParameterizedTest
  @EnumSource(names = {"BOARD", "LOG"})
  void aPeerPortSkipsOddFramesAndHangsUpOnAMalformedOne(Role role) throws Exception {
    Node node = cluster.trust().nodes(role).getFirst();
    var own = Credentials.read(cluster.node("gateway-0").files().credentials("gateway-0"));
    for (int i = 0; i < CONNECTIONS; i++) {
      try (Socket socket = PeerSocket.secure(node, cluster.trust(), own)) {
        var frames = new Encoder();
        for (int frame = mutator.below(50); frame > 0; frame--) {
          byte[] body = mutator.noise(mutator.below(2000));
          frames
              .i32(body.length)
              .u8(mutator.below(FRAME_KINDS))
              .raw(mutator.noise(Long.BYTES))
              .raw(body);
        }
        int length =
            mutator.pick(List.of(-1, Integer.MIN_VALUE, MAX_FRAME_BYTES + 1, Integer.MAX_VALUE, 0));
        socket
            .getOutputStream()
            .write(frames.i32(length).u8(length == 0 ? FRAME_KINDS : 1).i64(0).toArray());

        assertThat(Web.hasEnded(socket)).isTrue();
      }
    }
  }

  @Test
  void aPeerBeyondTheNextVersionIsRefusedAndLogged() throws Exception {
    LocalNode node = cluster.nodes(Role.LEDGER).getFirst();
    try (Socket socket = PeerSocket.greet(node.node(), PeerSocket.VERSION + 2)) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    Web.until(
        "it is logged",
        () ->
            contentOf(node.logFile().toFile())
                .contains("speaks version " + (PeerSocket.VERSION + 2) + " of the peer protocol"));
  }
}
