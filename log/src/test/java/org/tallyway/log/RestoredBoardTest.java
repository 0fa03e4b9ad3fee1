package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.DecisionResult.Retry;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Receipt;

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

  /** Expected to fail: a forgotten window is reserved anew, under another block. */
  @Test
  void anHonestReceiptOfAForgottenWindowConvictsNobody() {
    rig.run(5);
    var issued = (Issued) rig.decide(Rig.decision("before"));
    BatchHeader header = Receipt.parse(issued.receipt()).publicPart().header();
    rig.run(5);
    rig.pause();
    rig.board.forgetFrom(2);

    rig.order(rig.node(0), Control.Order.RESUME);
    rig.run(10);

    var again = rig.board.lanes.getFirst().reserved.get((int) issued.window());
    assertThatThrownBy(() -> assertThat(header.isWithin(again)).isTrue())
        .isInstanceOf(AssertionError.class);
  }

  private void assertIssuesNothing() {
    for (int step = 0; step < 200; step++) {
      assertThat(rig.decide(Rig.decision("after-" + step))).isInstanceOf(Retry.class);
      rig.run(0.05);
    }
  }
}
