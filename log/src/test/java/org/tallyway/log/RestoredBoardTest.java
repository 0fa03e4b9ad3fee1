package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.DecisionResult.Retry;

/** The board comes back from a backup, and has forgotten windows that the lane has sealed. */
class RestoredBoardTest {
  private final Rig rig = new Rig(1, 1);

  @Test
  void aLaneThatCouldProveNothingIssuesNothingAndSaysWhy() {
    assertThat(rig.decide(Rig.decision("before"))).isInstanceOf(Issued.class);
    rig.run(5);
    rig.pause();
    rig.board.forgetFrom(2);

    rig.order(rig.node(0), Control.Order.RESUME);

    assertIssuesNothing();
    assertThat(rig.node(0).core.concerns()).singleElement().asString().contains("another history");
  }

  @Test
  void noReceiptNamesAWindowThatTheBoardHasForgotten() {
    rig.run(10);
    rig.board.forgetFrom(2);
    rig.run(0.5);

    assertIssuesNothing();
  }

  private void assertIssuesNothing() {
    for (int step = 0; step < 200; step++) {
      assertThat(rig.decide(Rig.decision("after-" + step))).isInstanceOf(Retry.class);
      rig.run(0.05);
    }
  }
}
