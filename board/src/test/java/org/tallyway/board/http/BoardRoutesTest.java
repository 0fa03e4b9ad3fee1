package org.tallyway.board.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallyway.board.BoardRig;
import org.tallyway.board.Cast;
import org.tallyway.board.RigNode;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Checkpoint;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Requester;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

class BoardRoutesTest {
  private final BoardRig rig = new BoardRig(11, Timing.scaled(2_000, 3_000));
  private final Map<String, Consumer<Exchange>> handlers = new HashMap<>();
  private final ReservedWindow reserved = rig.reserve(0);
  private final Cast.Filled window = rig.cast.fill(reserved, 5);
  private Requester requester = new Requester("127.0.0.1", false);

  @BeforeEach
  void sealAWindow() {
    serveFromAFollower();
    rig.seal(window.seal());
  }

  private void serveFromAFollower() {
    new BoardRoutes(rig.nodes.get(3).core().service(), rig.cast.genesis)
        .addTo(
            (method, path, _, handler) -> handlers.put(method + " " + Routes.bare(path), handler));
  }

  @Test
  void theStatusAndItsRecordsVerifyUnderTheirCertificate() {
    JsonValue status = json("GET /v1/status", "", Map.of());
    Status certified = certified(status);
    String note = status.get("lanes").list().getFirst().text("checkpoint");
    assertThat(Checkpoint.verify(note, 0, rig.cast.genesis).log())
        .isEqualTo(certified.lane(0).log());

    JsonValue sealed =
        json("GET /v1/windows/{lane}/{window}", "", Map.of("lane", "0", "window", "0"));
    assertThat(
            certified(sealed)
                .sealed(Decoder.parse(sealed.bytes("proof"), WindowRecord::decodeProven))
                .root()
                .base64())
        .isEqualTo(sealed.text("root"));
    assertThat(
            send("GET /v1/windows/{lane}/{window}", "", Map.of("lane", "0", "window", "1"))
                .status())
        .isEqualTo(404);

    JsonValue blocks = json("GET /v1/blocks", "", Map.of("from", "0"));
    assertThat(blocks.get("blocks").list().getLast().text("hash"))
        .isEqualTo(certified(blocks).blockHash().base64());
  }

  @Test
  void aBadDemandHarmsNoNeighbourAndAnAnswerCarriesTheWholePath() {
    String body =
        "{\"demands\": [7, {\"receipt\": \"tw1.x\"}, %s, {\"lane\": 0, \"first_slot\": -1, \"count\": 1}]}"
            .formatted(item(window.receipt(2)));
    assertThat(statuses("POST /v1/demands", body))
        .containsExactly("refused", "refused", "queued", "refused");
    assertThat(statuses("POST /v1/demands", body).get(2)).isEqualTo("open");
    rig.await(rig.client.answer(List.of(window.answer(window.demand(2).demand()))));
    rig.clock.runFor(Duration.ofMillis(200));

    JsonValue answered = json("POST /v1/demands", body, Map.of()).get("results").list().get(2);
    List<Hash> path = answered.list("path", hash -> Hash.of(hash.bytes()));
    assertThat(Merkle.rootFromPath(Merkle.leaf(answered.bytes("leaf")), 2, Windows.SIZE, path))
        .isEqualTo(window.seal().message().root());

    PublicPart real = window.receipt(2);
    PublicPart forged =
        PublicPart.of(
            Signed.sign(real.header(), rig.cast.genesis, rig.cast.union),
            2,
            real.leafBytes(),
            real.path());
    assertThat(statuses("POST /v1/demands", "{\"demands\": [%s]}".formatted(item(forged))))
        .containsExactly("refused");
  }

  @Test
  void followingAnIgnoredDemandEndsInAConviction() {
    String body = "{\"demands\": [%s]}".formatted(item(window.receipt(2)));
    statuses("POST /v1/demands", body);
    rig.clock.runFor(Duration.ofSeconds(4));
    assertThat(statuses("POST /v1/demands", body)).containsExactly("open");
    assertThat(statuses("POST /v1/demands", body)).containsExactly("convicted");
  }

  @Test
  void onlyGroundedEvidenceConvictsEvenWhereItsCaseIsKnown() {
    String pair = "{\"offence\": \"double_receipt\", \"receipts\": [\"%s\", \"%s\"]}";
    String body =
        "{\"reporter\": \"union\", \"evidence\": [%s, %s, {\"offence\": \"missed_seal\", \"lane\": 9, \"window\": 0}]}"
            .formatted(
                pair.formatted(window.receipt(0), rig.cast.fill(reserved, 1).receipt(0)),
                pair.formatted(window.receipt(0), window.receipt(0)));
    assertThat(statuses("POST /v1/evidence", body))
        .containsExactly("convicted", "refused", "refused");
    assertThat(statuses("POST /v1/evidence", body))
        .containsExactly("convicted", "refused", "refused");
    assertThat(
            json("GET /v1/convictions", "", Map.of())
                .list("convictions", each -> each.number("forfeited")))
        .containsExactly(Cast.BOND);
    assertThat(send("POST /v1/evidence", body.replace("union", "nobody"), Map.of()).status())
        .isEqualTo(400);
  }

  @Test
  void withoutALeaderOnlyALocalReadIsAnsweredAndThePublicCannotWriteWindows() {
    rig.silence(3, 4, 5, 6);
    assertThat(send("GET /v1/status", "", Map.of()).status()).isEqualTo(503);
    assertThat(send("GET /v1/status", "", Map.of("local", "1")).status()).isEqualTo(200);
    assertThat(handlers)
        .doesNotContainKey("POST " + BoardCalls.WRITE.path())
        .containsKey("POST " + BoardCalls.ANSWER.path());
  }

  @Test
  void aFollowerRelaysAWatchsDemandApartFromThePublics() {
    rig.nodes.get(3).transport = rpc -> RigNode.neverCalling(rpc, "board.offer-public");
    rig.crash(3);
    rig.clock.runFor(Duration.ofSeconds(5));
    serveFromAFollower();
    requester = new Requester("union/watch", true);
    String body = "{\"demands\": [%s]}".formatted(item(window.receipt(2)));

    assertThat(statuses("POST /v1/demands", body)).containsExactly("queued");
    assertThat(statuses("POST /v1/demands", body)).containsExactly("open");
  }

  private static String item(PublicPart part) {
    return "{\"receipt\": \"" + part + "\"}";
  }

  private Status certified(JsonValue reply) {
    return Decoder.parse(reply.bytes("certificate"), Certificate::decode).verify(rig.cast.genesis);
  }

  private List<String> statuses(String route, String body) {
    List<String> statuses =
        json(route, body, Map.of()).list("results", result -> result.text("status"));
    rig.clock.runFor(Duration.ofMillis(200));
    return statuses;
  }

  private JsonValue json(String route, String body, Map<String, String> parameters) {
    Response response = send(route, body, parameters);
    assertThat(response.status()).isEqualTo(200);
    return Json.parse(response.body());
  }

  private Response send(String route, String body, Map<String, String> parameters) {
    var exchange =
        new Call(rig.loop, requester, body.getBytes(UTF_8), parameters, new CompletableFuture<>());
    requireNonNull(handlers.get(route)).accept(exchange);
    return rig.clock.await(exchange.response());
  }

  private record Call(
      Loop loop,
      Requester requester,
      byte[] body,
      Map<String, String> parameters,
      CompletableFuture<Response> response)
      implements Exchange {
    @Override
    public @Nullable String parameter(String name) {
      return parameters.get(name);
    }

    @Override
    public @Nullable String header(String name) {
      return null;
    }

    @Override
    public String remoteAddress() {
      return "127.0.0.1";
    }

    @Override
    public void respond(Response sent) {
      response.complete(sent);
    }
  }
}
