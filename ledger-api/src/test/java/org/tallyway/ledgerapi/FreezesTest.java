package org.tallyway.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallyway.client.control.Freeze;

class FreezesTest {
  @Test
  void timeUnderSeveralFreezesCountsOnce() {
    Freezes all =
        Freezes.of(freeze("a", "east", 100).liftedAt(200))
            .with(Freezes.of(freeze("b", "", 150).liftedAt(300)))
            .with(Freezes.of(freeze("c", "west", 900)));

    assertThat(all.frozenMs("east", 0, 1000)).isEqualTo(200);
    assertThat(all.frozenMs("east", 250, 1000)).isEqualTo(50);
    assertThat(all.frozenMs("west", 0, 1000)).isEqualTo(250);
    assertThat(all.stop("east")).isFalse();
    assertThat(all.stop("west")).isTrue();
  }

  @Test
  void anOldCopyDoesNotBringALiftedFreezeBack() {
    Freeze freeze = freeze("a", "", 100);
    assertThat(Freezes.of(freeze.liftedAt(0)).with(Freezes.of(freeze)).standing()).isEmpty();
  }

  private static Freeze freeze(String id, String bank, long atMs) {
    return new Freeze(id, bank, "why", "ann", atMs, 0);
  }
}
