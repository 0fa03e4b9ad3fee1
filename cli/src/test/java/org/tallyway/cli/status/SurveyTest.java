package org.tallyway.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.Health;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.sandbox.cluster.Readiness;

class SurveyTest {
  @Test
  void anOlderLogIsNotSaidToPayNothing() {
    Readiness log = ready(Role.LOG, 0);
    List<Readiness> all = List.of(log, ready(Role.GATEWAY, SameRelease.PEER_VERSION));

    assertThat(Survey.health(log, all).concerns())
        .singleElement()
        .asString()
        .contains("older release", "unless it is from before 0.2.1")
        .doesNotContainIgnoringCase("no payout passes");
  }

  private static Readiness ready(Role role, long peerVersion) {
    URI url = URI.create("http://127.0.0.1:1");
    var node =
        new Node("node", role, 0, "party", url, role.replicated() ? Address.of(url) : null, null);
    return new Readiness(node, true, new Health(true, false), List.of(), peerVersion);
  }
}
