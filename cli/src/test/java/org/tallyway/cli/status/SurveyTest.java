package org.tallyway.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.Health;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.sandbox.cluster.Readiness;

class SurveyTest {
  @Test
  void aNodeFromBefore040IsNamedWhateverItsRole() {
    for (Role role : List.of(Role.LOG, Role.BOARD, Role.WATCH)) {
      Readiness old = ready(role, 0, 0);

      assertThat(Survey.health(old, List.of(old, ready(Role.GATEWAY, 5, 5))).concerns())
          .singleElement()
          .asString()
          .contains("before 0.4.0")
          .doesNotContainIgnoringCase("no payout passes");
    }
  }

  @Test
  void anOlderProgramIsAConcernOnlyOnceAnotherNodeHasFinished() {
    Readiness older = ready(Role.GATEWAY, 5, 5);
    Readiness rolled = ready(Role.LEDGER, 6, 5);

    assertThat(Survey.health(older, List.of(older, rolled)).concerns()).isEmpty();
    assertThat(Survey.health(rolled, List.of(older, rolled)).detail()).contains("upgrade finish");
    assertThat(Survey.health(older, List.of(older, ready(Role.LEDGER, 6, 6))).concerns())
        .singleElement()
        .asString()
        .contains("older release");
  }

  private static Readiness ready(Role role, long peerVersion, long activeVersion) {
    URI url = URI.create("http://127.0.0.1:1");
    var node =
        new Node("node", role, 0, "party", url, role.replicated() ? Address.of(url) : null, null);
    return new Readiness(
        node, true, new Health(true, false), List.of(), peerVersion, activeVersion);
  }
}
