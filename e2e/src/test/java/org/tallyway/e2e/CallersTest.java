package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.client.control.Freeze;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.ledgerapi.FreezeOrder;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.Json;
import org.tallyway.sandbox.cluster.Shell;

/** An engine is stopped and started again by people who each have a token of their own. */
class CallersTest {
  @Test
  void aFreezeStopsTheMoneyThroughARestartAndOnlyAnApproverLiftsIt() throws Exception {
    try (Cluster cluster = Cluster.up("--gateways", "1", "--replicas", "1")) {
      String engine = token(cluster, "engine", "pay,read");
      token(cluster, "ann", "freeze,cancel");
      token(cluster, "bob", "approve");
      Shell.Output receiptsOut = cluster.payroll().decide(List.of("out"));

      String id =
          cluster
              .run("freeze", "--reason", "too much", "--json", "--token-file", "ann")
              .expect(0)
              .json()
              .text("id");
      for (String payout : List.of("kept", "wrong")) {
        String body = "{\"decisions\": [" + Payroll.decision(payout, "pay", "A1") + "]}";
        assertThat(Web.post(cluster.url(Role.LOG), "/v1/payouts", engine, body).body())
            .contains("pending");
      }
      cluster.run("down").expect(0);
      cluster.run("up").expect(0);
      String receipts = "{\"receipts\": [\"" + receiptsOut.json().text("receipt") + "\"]}";
      Web.until(
          "the gateway says so",
          () ->
              Web.post(
                      cluster.url(Role.GATEWAY),
                      "/v1/payments",
                      cluster.token(Token.GATEWAY),
                      receipts)
                  .body()
                  .contains("frozen"));
      cluster
          .run(
              "payout", "--id", "wrong", "--cancel", "--reason", "100 times", "--token-file", "ann")
          .expect(0);
      for (String caller : List.of("engine", "ann")) {
        assertThat(cluster.run("unfreeze", id, "--token-file", caller).expect(2).err())
            .contains("'approve'");
      }
      assertThat(liftAtGateway(cluster, id).status()).isEqualTo(403);
      assertThat(Web.post(cluster.url(Role.GATEWAY), "/v1/doubts/0/0", engine, "{}").status())
          .isEqualTo(401);
      try (var client =
          new TallywayClient(Endpoints.of(cluster.trust(), cluster.token(Token.LOG)))) {
        assertThat(client.controls().freezes()).extracting(Freeze::id).containsExactly(id);
        assertThat(client.brakes().limits().each()).isEmpty();
      }
      assertThat(cluster.run("freeze", "--list").expect(0).out()).contains(id, "ann", "too much");
      assertThat(cluster.paidIds()).isEmpty();

      cluster.run("unfreeze", id, "--token-file", "bob").expect(0);
      Web.until(
          "it is paid",
          () ->
              Web.get(cluster.url(Role.LOG), "/v1/payouts?id=kept", engine)
                  .body()
                  .contains("\"paid\""));
      assertThat(cluster.paidIds()).containsExactly("kept");
      cluster
          .run(
              "returned",
              cluster.run("payout", "--id", "kept").json().text("reference"),
              "--reason",
              "closed & gone")
          .expect(0);
      Files.writeString(cluster.file("out.jsonl"), receiptsOut.out());
      cluster.run("cancel", "out.jsonl", "--reason", "by hand").expect(0);
      cluster.run("token", "revoke", "engine").expect(0);
      assertThat(Web.get(cluster.url(Role.LOG), "/v1/payouts?id=kept", engine).status())
          .isEqualTo(401);
      assertThat(cluster.run("token", "list").expect(0).out())
          .containsPattern("engine .* revoked")
          .doesNotContain(engine);
      assertThat(
              cluster
                  .run("audit-events")
                  .expect(0)
                  .out()
                  .lines()
                  .map(line -> Json.parse(line.getBytes(UTF_8)))
                  .map(
                      act ->
                          (act.text("caller") + " " + act.text("action") + " " + act.text("reason"))
                              .strip())
                  .filter(act -> !act.matches("operator (resume|begin_shutdown)")))
          .containsExactly(
              "operator create_token",
              "operator create_token",
              "operator create_token",
              "ann freeze too much",
              "ann cancel 100 times",
              "bob unfreeze",
              "payment-side:admin record_return closed & gone",
              "payment-side:gateway cancel by hand",
              "operator revoke_token");

      asDocumented(cluster, "/v1/tokens", "name");
      asDocumented(cluster, "/v1/freezes", "id");
      asDocumented(cluster, "/v1/stops", "id");
      stopOneAccount(cluster);
    }
  }

  private static void stopOneAccount(Cluster cluster) throws Exception {
    String id =
        cluster
            .run("stop", "--account", "stolen 1", "--expires", "1h", "--json")
            .expect(0)
            .json()
            .text("id");
    assertThat(cluster.run("stop", "--list").expect(0).out())
        .contains(id, "account stolen 1", "until");
    Files.writeString(
        cluster.file("two.jsonl"),
        Payroll.decision("to-thief", "pay", "STOLEN1")
            + "\n"
            + Payroll.decision("to-other", "pay", "A1")
            + "\n");

    assertThat(Payroll.field(cluster.run("payout", "two.jsonl"), "status"))
        .containsExactly("pending", "executed");

    cluster.run("unstop", id).expect(0);
    assertThat(cluster.run("stop", "--list").expect(0).out()).isEmpty();
    assertThat(cluster.paidIds()).doesNotContain("to-thief");
  }

  private static String token(Cluster cluster, String name, String scopes) throws Exception {
    String printed =
        cluster.run("token", "create", name, "--scopes", scopes, "--expires", "1h").expect(0).out();
    assertThat(printed).hasLineCount(1);
    Files.writeString(cluster.file(name), printed);
    return printed.strip();
  }

  /** An engine that makes two calls has the gateways' token, and not the operator's key. */
  private static Web.Reply liftAtGateway(Cluster cluster, String id) {
    var order =
        FreezeOrder.sign(
            Freezes.of(new Freeze(id, "", "", "", 1, 2)),
            "",
            cluster.trust().genesis(),
            new SigningKey(Hash.ZERO));
    return Web.call(
        cluster.url(Role.GATEWAY),
        "POST",
        FreezeOrder.PATH,
        cluster.token(Token.GATEWAY),
        order.toBytes());
  }

  /** {@link OpenApiTest} leaves these out, since other tests share its cluster. */
  private static void asDocumented(Cluster cluster, String path, String key) {
    var making = new OpenApi.Operation("POST", path);
    String made =
        OpenApiTest.call(cluster, Role.LOG, making, path, making.exampleBody()).json().text(key);
    assertThat(
            OpenApiTest.call(
                    cluster, Role.LOG, new OpenApi.Operation("GET", path), path, new byte[0])
                .body())
        .contains(made);
    var ending = new OpenApi.Operation("DELETE", path + "/{" + key + "}");
    assertThat(OpenApiTest.call(cluster, Role.LOG, ending, path + "/" + made, new byte[0]).status())
        .isEqualTo(200);
  }
}
