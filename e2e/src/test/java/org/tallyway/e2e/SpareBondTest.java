package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;

/** Follows docs/operating/operator.md through a lane that stands still past its seal's deadline. */
class SpareBondTest {
  @Test
  void aFrozenLaneLosesOneBondAndPaysAgainWithNoCommandGiven() throws Exception {
    try (var cluster = Cluster.up("--gateways", "1", "--replicas", "1", "--seal-deadline", "15")) {
      cluster.run("bond", "post", "--spare", "small.json", "--amount", "1").expect(1);
      cluster.run("bond", "post", "--spare", "voided.json").expect(0);
      cluster.run("bond", "post", "--amount", "1").expect(0);
      assertThat(cluster.run("bond", "standby", "voided.json").expect(1).err()).contains("voided");
      cluster.run("bond", "post", "--spare", "spare.json").expect(0);
      Files.writeString(
          cluster.file("altered.json"),
          Files.readString(cluster.file("spare.json")).replaceFirst("(\"order\" ?: \").", "$1B"));
      cluster.run("bond", "standby", "altered.json").expect(2);
      long bond = funds(cluster).number("bond");

      Files.copy(cluster.dir().resolve("trust.json"), cluster.file("public.json"));
      Shell.Running standby =
          cluster.begin("bond", "standby", "spare.json", "--trust", "public.json", "--dir", "none");
      Payroll payroll = cluster.payroll();
      payroll.pay(payroll.decide(List.of("before")));
      assertThat(funds(cluster).number("bond")).isEqualTo(bond);
      LocalNode lane = cluster.node("log-0-0");
      cluster.signal(lane, "STOP");
      Web.until(
          "the bond is lost",
          () -> Web.get(cluster.url(Role.BOARD), "/v1/status", "").body().contains("suspended"));
      cluster.signal(lane, "CONT");

      assertThat(standby.await().expect(0).out()).contains("sign a new spare");
      payroll.pay(payroll.decide(List.of("after")));
      assertThat(cluster.paidIds()).containsExactly("before", "after");
      assertThat(funds(cluster).number("bond_number")).isEqualTo(2);
      assertThat(cluster.run("bond", "standby", "spare.json").expect(1).err()).contains("used");
    }
  }

  private static JsonValue funds(Cluster cluster) throws Exception {
    return cluster.run("bond", "show", "--json").expect(0).json();
  }
}
