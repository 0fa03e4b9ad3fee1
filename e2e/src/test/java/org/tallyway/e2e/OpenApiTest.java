package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.archive.counts.Loan;
import org.tallyway.archive.counts.Page;
import org.tallyway.client.amend.Endorsement;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.ledgerapi.FrameAnswer;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;

/** Holds docs/openapi.yaml against running nodes. */
@SharedCluster
class OpenApiTest {
  private final Cluster cluster;

  OpenApiTest(Cluster cluster) {
    this.cluster = cluster;
  }

  @ParameterizedTest
  @EnumSource
  void aNodeServesExactlyTheRoutesListedForItsRole(Role role) {
    assertThat(
            Web.endpoints(cluster.url(role)).stream()
                .filter(endpoint -> !endpoint.startsWith("peer "))
                .map(OpenApi::withoutNames))
        .containsExactlyInAnyOrderElementsOf(
            OpenApi.operations(role).stream().flatMap(OpenApi.Operation::routes).toList());
  }

  @Test
  void everyOperationAnswersItsExampleAsDocumented() throws Exception {
    Receipt receipt =
        Receipt.parse(
            cluster
                .payroll()
                .decideLines(List.of(Payroll.decision("documented", "pay", "DOC1")))
                .json()
                .text("receipt"));
    long slot = receipt.publicPart().slot();
    String passbook =
        cluster.run("passbook", "--bank", "bank-3", "--account", "DOC1").out().strip();
    Hash token = Passbook.parse(passbook, cluster.trust().genesis()).lookupToken();
    Map<String, String> paths =
        Map.of(
            "/v1/entries",
            "/v1/entries?lane=0&slot=" + slot,
            "/v1/journal",
            "/v1/journal?lane=0&window=0",
            "/v1/objects",
            "/v1/objects?name=none&size=1&offset=0&length=1&hash=" + Hash.ZERO.hex());
    byte[] status = BoardCalls.STATUS.asked().toBytes(new BoardCall.Asked<>(0, true));
    cluster
        .run("amend", "propose", "retire-bank", "bank-13", "--out", "never-submitted.json")
        .expect(0);
    cluster.run("amend", "sign", "never-submitted.json").expect(0);
    JsonValue proposed = Json.parse(Files.readAllBytes(cluster.file("never-submitted.json")));
    String amendment = proposed.text("amendment");
    Map<String, String> headers =
        Map.of(
            Endorsement.COUNTERSIGNATURES,
            String.join(",", proposed.list("countersignatures", JsonValue::text)));
    Map<String, byte[]> bodies =
        Map.of(
            "/v1/endorsements",
            Json.object(out -> out.writeStringField("amendment", amendment)),
            "/v1/outcomes",
            "{\"token\": \"%s\", \"slots\": [%s]}".formatted(token.base64(), slot).getBytes(UTF_8),
            FrameAnswer.PATH,
            frameOf(receipt),
            "/v1/count-pages",
            new Loan.Request(0, List.of(new Page(0, 0))).toBytes(),
            "/v1/leaves",
            LeavesRequest.of(0, slot).toBytes(),
            "/v1/calls/{name}",
            status,
            "/board/v1/calls/{name}",
            status);

    assertThat(
            Web.post(
                    cluster.url(Role.BOARD),
                    Endorsement.PATH,
                    "",
                    "{\"amendment\": \"" + amendment + "\"}")
                .body())
        .as("an endorsement for what account keys alone have signed")
        .contains("offline authority");

    for (Role role : Role.values()) {
      for (OpenApi.Operation operation : OpenApi.operations(role)) {
        if (operation.toString().matches("(POST|DELETE) /v1/(tokens|freeze|stops).*")) {
          // CallersTest makes these calls, on a cluster of its own.
          continue;
        }
        String path = paths.getOrDefault(operation.path(), cluster.examplePath(operation));
        byte[] body =
            role == Role.LOG && operation.path().equals("/v1/cancellations")
                ? Json.list("ids", List.of("never-sent"), JsonGenerator::writeString)
                : bodies.getOrDefault(operation.path(), operation.exampleBody());
        Web.until(
            role + " answers " + operation,
            () -> {
              Web.Reply reply = call(cluster, role, operation, path, body, headers);
              if (operation.path().equals("/v1/objects")) {
                return reply.status() == 404 && reply.json().text("reason").equals("no_copy");
              }
              if (operation.path().startsWith("/v1/batches/{")) {
                // BatchesAndLimitsTest has a batch.
                return reply.status() == 404 && reply.json().text("reason").equals("no_such_batch");
              }
              if (operation.path().startsWith("/v1/write-off")) {
                // Only a leader answers 200, and it confirms only a survey that has ended.
                return Set.of(200, 409, 503).contains(reply.status());
              }
              assertThat(reply.status()).as("%s: %s", operation, reply).isIn(200, 503);
              if (operation.equals(new OpenApi.Operation("POST", "/v1/object-stores"))) {
                // Only a leader answers 200. ObjectStoresTest makes real changes.
                return true;
              }
              // No bank here takes files. PayrollTest has one.
              return reply.status()
                  == (operation.path().matches(".*/(fetch|files/).*") ? 503 : 200);
            });
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyOperationHasANameForGeneratedClients(Role role) {
    assertThat(OpenApi.operations(role))
        .allMatch(operation -> !operation.id().isEmpty())
        .extracting(OpenApi.Operation::id)
        .doesNotHaveDuplicates();
  }

  @Test
  void aWriteOffTakesEveryStepAndFindsNothingInASoundLog() throws Exception {
    assertThat(cluster.run("write-off").expect(0).out()).contains("No entry is lost.");
  }

  private static byte[] frameOf(Receipt alone) {
    var frame = new BatchFrame.Writer(alone.publicPart().batch(), 1);
    frame.pay(alone.publicPart().leaf(), alone.body());
    return frame.toBytes();
  }

  @Test
  void eachStageOfAPaymentIsAsDocumented() throws Exception {
    JsonValue issued =
        result(
            cluster,
            Role.LOG,
            "/v1/decisions",
            "decisions",
            Payroll.decision("staged", "pay", "STAGED1"),
            "issued");
    String receipt = '"' + issued.text("receipt") + '"';
    String demand =
        "{\"receipt\": \"" + Receipt.publicPartOf(issued.text("receipt")).format() + "\"}";
    String slot = "{\"lane\": 0, \"slot\": " + issued.number("slot") + "}";

    result(
        cluster,
        Role.LOG,
        "/v1/decisions",
        "decisions",
        Payroll.decision("staged", "hold", "STAGED1"),
        "refused");
    result(cluster, Role.GATEWAY, "/v1/payments", "receipts", receipt, "executed");
    result(cluster, Role.GATEWAY, "/v1/cancellations", "receipts", receipt, "already_spent");
    result(cluster, Role.WATCH, "/v1/proofs", "slots", slot, "sealed");
    result(
        cluster,
        Role.LOG,
        "/v1/proofs",
        "slots",
        "{\"lane\": 0, \"slot\": 9007199254740991}",
        "retry");
    result(cluster, Role.BOARD, "/v1/demands", "demands", demand, "answered");
    result(cluster, Role.WATCH, "/v1/demands", "demands", demand, "answered");
  }

  /** Sends a list of one item until its result has the wanted status, checking each exchange. */
  static JsonValue result(
      Cluster cluster, Role role, String path, String field, String item, String wanted)
      throws InterruptedException {
    byte[] body = ("{\"" + field + "\": [" + item + "]}").getBytes(UTF_8);
    List<JsonValue> results = new ArrayList<>();
    Web.until(
        path + " answers " + wanted,
        () -> {
          Web.Reply reply = call(cluster, role, new OpenApi.Operation("POST", path), path, body);
          return reply.status() == 200
              && results.addAll(reply.json().get("results").list())
              && results.getLast().text("status").equals(wanted);
        });
    return results.getLast();
  }

  /** Makes one call with the documented token, and checks the request and the reply. */
  static Web.Reply call(
      Cluster cluster, Role role, OpenApi.Operation operation, String path, byte[] body) {
    return call(cluster, role, operation, path, body, Map.of());
  }

  private static Web.Reply call(
      Cluster cluster,
      Role role,
      OpenApi.Operation operation,
      String path,
      byte[] body,
      Map<String, String> headers) {
    LocalNode node = cluster.nodes(role).getFirst();
    operation.checkRequest(body);
    String scheme = path.equals(FrameAnswer.PATH) ? SameRelease.scheme() : "";
    Web.Reply reply =
        Web.call(
            node.node().url(),
            operation.method(),
            path,
            scheme + operation.tokenOn(node),
            body,
            headers);
    operation.checkReply(reply);
    return reply;
  }
}
