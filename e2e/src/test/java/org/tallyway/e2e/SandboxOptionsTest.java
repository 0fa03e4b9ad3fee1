package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.BankSettings;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;

class SandboxOptionsTest {
  private static BankSettings payingOnly(BankSettings bank) {
    var options = new HashMap<>(bank.options());
    options.put("kinds", "pay");
    boolean keys = bank.name().equals("bank-1");
    options.put(keys ? "key_life_seconds" : "fences", keys ? "86400" : "false");
    return new BankSettings(bank.name(), keys ? "sandbox_keys" : "sandbox", false, options);
  }

  @Test
  void bothSandboxAdaptersObeyTheirOptions() throws Exception {
    try (Cluster cluster = Cluster.up("--replicas", "1", "--gateways", "1")) {
      LocalNode gateway = cluster.nodes(Role.GATEWAY).getFirst();
      cluster.changeBanks(gateway, SandboxOptionsTest::payingOnly);
      cluster.stop(gateway);
      cluster.start(gateway);

      List<JsonValue> banks =
          Web.get(gateway.node().url(), "/v1/banks", cluster.token(Token.GATEWAY))
              .json()
              .get("banks")
              .list();
      assertThat(banks)
          .hasSizeGreaterThan(1)
          .allSatisfy(
              bank -> {
                assertThat(bank.list("kinds", JsonValue::text)).containsExactly("pay");
                assertThat(bank.get("can_fence").bool()).isFalse();
              });
    }
  }
}
