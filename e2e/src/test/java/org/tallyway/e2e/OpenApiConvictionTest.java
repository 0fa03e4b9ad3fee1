package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.JsonValue;

/** The parts of docs/openapi.yaml that an honest cluster never shows. */
@Tag("long")
class OpenApiConvictionTest {
  @Test
  void aCheatAndItsConvictionAreAsDocumented() throws Exception {
    try (var cluster = Cluster.up("--crooked", "--gateways", "1", "--replicas", "1")) {
      var faults = new OpenApi.Operation("POST", "/v1/faults");
      byte[] cheat = "{\"cheat\": \"double_receipt\", \"id\": \"twice\"}".getBytes(UTF_8);
      assertThat(
              Web.call(
                      cluster.url(Role.LOG), "POST", faults.path(), cluster.token(Token.LOG), cheat)
                  .status())
          .isEqualTo(401);
      assertThat(OpenApiTest.call(cluster, Role.LOG, faults, faults.path(), cheat).status())
          .isEqualTo(200);

      JsonValue issued =
          OpenApiTest.result(
              cluster,
              Role.LOG,
              "/v1/decisions",
              "decisions",
              Payroll.decision("twice", "pay", "A1"),
              "issued");
      String evidence =
          "{\"offence\": \"double_receipt\", \"receipts\": [\"%s\", \"%s\"]}"
              .formatted(
                  Receipt.publicPartOf(issued.text("receipt")).format(),
                  Receipt.publicPartOf(issued.text("second_receipt")).format());
      OpenApiTest.result(cluster, Role.BOARD, "/v1/evidence", "evidence", evidence, "convicted");

      var convictions = new OpenApi.Operation("GET", "/v1/convictions");
      assertThat(
              OpenApiTest.call(cluster, Role.BOARD, convictions, convictions.path(), new byte[0])
                  .json()
                  .number("total"))
          .isPositive();
    }
  }
}
