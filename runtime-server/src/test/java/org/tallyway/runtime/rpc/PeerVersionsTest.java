package org.tallyway.runtime.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Role;

class PeerVersionsTest {
  /** Release 0.3.0 hangs up on any version above 3, and 0.4.0 on any above this. */
  private static final int OF_040 = 4;

  @Test
  void callsOfBoardNodesAndWatchesAreInAVersionThatOnlyReleasesFrom040Take() {
    for (Role other : new Role[] {Role.BOARD, Role.WATCH}) {
      assertThat(new PeerVersions(Role.LEDGER).with(other)).isEqualTo(OF_040);
      assertThat(new PeerVersions(other).with(Role.LEDGER)).isEqualTo(OF_040);
      assertThat(new PeerVersions(Role.LEDGER).worksWith(other, PeerVersions.FIRST)).isTrue();
    }
    assertThat(PeerVersions.answerTo(PeerVersions.FIRST)).isEqualTo(OF_040);
    assertThat(PeerVersions.answerTo(OF_040)).isEqualTo(OF_040);
  }

  @Test
  void aLedgerWorksWithTheNextReleasesGatewayAndNotWithThatOf040() {
    var ledger = new PeerVersions(Role.LEDGER);

    assertThat(ledger.worksWith(Role.GATEWAY, PeerVersions.NEXT)).isTrue();
    assertThat(PeerVersions.answerTo(PeerVersions.NEXT)).isEqualTo(PeerVersions.NEWEST);
    assertThat(ledger.worksWith(Role.GATEWAY, OF_040)).isFalse();
  }
}
