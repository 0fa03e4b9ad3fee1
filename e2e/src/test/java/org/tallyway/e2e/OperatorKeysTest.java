package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;

/**
 * The operator's keys sign receipts and orders. {@link AccessTest} shows that they cannot spend.
 */
@SharedCluster
class OperatorKeysTest {
  private static final int POLLS_FOR_KEY = 3;

  private final Cluster cluster;
  private final Genesis genesis;
  private final List<SigningKey> keys = new ArrayList<>();

  OperatorKeysTest(Cluster cluster) {
    this.cluster = cluster;
    genesis = cluster.trust().genesis();
    PartyDirectory operator = PartyDirectory.within(cluster.dir(), Rehearsal.OPERATOR);
    keys.addAll(KeyFiles.signingKeys(operator));
    keys.add(KeyFiles.signingKey(operator.operatorKey()));
  }

  @Test
  void theyCannotSignAsTheBoard() {
    Status status =
        Decoder.parse(
                Web.get(cluster.url(Role.BOARD), "/v1/status", "").json().bytes("certificate"),
                Certificate::decode)
            .verify(genesis);
    List<PartySignature> three =
        IntStream.range(0, 3)
            .mapToObj(party -> sign(status, party, nodeKey("board-" + party)))
            .toList();
    Function<SigningKey, Certificate> completedBy =
        key ->
            new Certificate(
                status, Stream.concat(three.stream(), Stream.of(sign(status, 3, key))).toList());

    assertThat(completedBy.apply(nodeKey("board-3")).verify(genesis)).isEqualTo(status);
    for (SigningKey key : keys) {
      assertThatThrownBy(() -> completedBy.apply(key).verify(genesis))
          .isInstanceOf(InvalidException.class);
    }
  }

  @Test
  void theyCannotVouchEvenFromAWatchsAddress() throws Exception {
    for (LocalNode watch : cluster.nodes(Role.WATCH)) {
      cluster.stop(watch);
    }
    var served = new AtomicReference<byte[]>(new byte[0]);
    var polls = new AtomicInteger();
    HttpServer impostor =
        HttpServer.create(
            new InetSocketAddress(
                InetAddress.getLoopbackAddress(), cluster.url(Role.WATCH).getPort()),
            0);
    impostor.createContext(
        "/v1/audit",
        call -> {
          byte[] body = Objects.requireNonNull(served.get());
          call.sendResponseHeaders(200, body.length);
          call.getResponseBody().write(body);
          call.close();
          polls.incrementAndGet();
        });
    impostor.start();
    try {
      JsonValue issued =
          cluster
              .payroll()
              .decideLines(List.of(Payroll.decision("unvouched", "clawback", "V1")))
              .json();
      Vouch vouch = vouchFor(issued.number("window"));
      for (SigningKey key : keys) {
        served.set(audit(Signed.sign(vouch, genesis, key)));
        polls.set(0);
        Web.until(
            "the gateways read the vouch",
            () -> polls.get() > POLLS_FOR_KEY * cluster.nodes(Role.GATEWAY).size());
        assertThat(pay(issued).text("reason")).isEqualTo("awaiting_audit");
      }

      served.set(audit(Signed.sign(vouch, genesis, nodeKey("watch-0"))));
      Web.until(
          "the watch's own key lets it through",
          () -> pay(issued).text("status").equals("executed"));
    } finally {
      impostor.stop(0);
      cluster.run("up").expect(0);
    }
  }

  private Vouch vouchFor(long window) throws InterruptedException {
    Supplier<JsonValue> record =
        () -> Web.get(cluster.url(Role.BOARD), "/v1/windows/0/" + window, "").json();
    Web.until("the window is sealed", () -> record.get().has("root"));
    JsonValue sealed = record.get();
    return new Vouch(
        0, window, Hash.of(sealed.bytes("root")), Hash.of(sealed.bytes("counts_root")), List.of());
  }

  private static byte[] audit(Signed<Vouch> vouch) {
    return ("{\"lanes\": [{\"vouch\": {\"signed\": \""
            + Bytes.wrap(vouch.toBytes()).base64()
            + "\"}}]}")
        .getBytes(UTF_8);
  }

  private JsonValue pay(JsonValue issued) {
    String body = "{\"receipts\": [\"" + issued.text("receipt") + "\"]}";
    return Web.post(cluster.url(Role.GATEWAY), "/v1/payments", cluster.token(Token.GATEWAY), body)
        .json()
        .get("results")
        .list()
        .getFirst();
  }

  private SigningKey nodeKey(String node) {
    return KeyFiles.signingKey(cluster.node(node).files().nodeKey(node));
  }

  private PartySignature sign(Status status, int party, SigningKey key) {
    return new PartySignature(party, key.sign(status.signedBytes(genesis)));
  }
}
