package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallyway.client.payout.Particulars;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.records.LanePage;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.log.payout.LookUps;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;

/** What look-ups, events and the index are told of decisions and their times. */
class RecordsFeedTest {
  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(2));
  private final LookUps lookUps = new LookUps(rig.node(2).core.payouts());

  @Test
  void aLookUpAndItsEventCarryTheDecisionAndTheSameTimes() {
    engine.pay(Rig.decision("a"));
    rig.run(5);
    Particulars found = rig.clock.await(lookUps.lookUp("a")).orElseThrow().particulars();

    assertThat(found.decision()).contains(Rig.decision("a"));
    assertThat(found.loggedAtMs()).isPositive();
    assertThat(found.outcomeAtMs()).isPositive();
    assertThat(engine.events()).extracting(PayoutEvent::particulars).containsExactly(found);
  }

  @Test
  void everyReplicaGivesTheSamePageAndTheNextFitsIt() {
    engine.pay(Rig.decision("a"));
    rig.run(5);
    LanePage first = page(1, 0, 0, false);
    engine.pay(Rig.decision("b"));
    rig.run(5);
    LanePage second = page(2, first.end().slot(), first.end().events(), false);
    LanePage whole = page(0, 0, 0, false);

    assertThat(whole.decisions())
        .extracting(LoggedDecision::decision)
        .containsExactly(Rig.decision("a"), Rig.decision("b"));
    assertThat(whole.changes())
        .containsExactly(first.changes().getFirst(), second.changes().getFirst());
    assertThat(second.startCheck()).isEqualTo(first.end().check());
    assertThat(second.end()).isEqualTo(whole.end());
    assertThat(page(1, whole.end().slot(), whole.end().events() + 1, false).startCheck())
        .isNotEqualTo(whole.end().check());
  }

  @Test
  void anIdleLaneMovesItsTimeOnOnlyWhenAsked() {
    long asked = page(1, 0, 0, true).closedBeforeMs().orElseThrow();
    rig.run(10);

    assertThat(page(1, 0, 0, false).closedBeforeMs()).contains(asked);
    assertThat(page(1, 0, 0, true).closedBeforeMs().orElseThrow())
        .isGreaterThanOrEqualTo(asked + 10_000);
  }

  @Test
  void oneWrongClockClosesNoFuturePeriodWhileAReplicaIsDown() {
    long before = page(1, 0, 0, true).closedBeforeMs().orElseThrow();
    rig.nodes.forEach(RigNode::crash);
    rig.node(1).wallClockError = Duration.ofDays(365);
    rig.node(0).restart();
    rig.node(1).restart();
    rig.node(0).lead();
    rig.run(40);

    assertThat(page(0, 0, 0, true).closedBeforeMs().orElseThrow() - before)
        .isBetween(40_000L, 60_000L);
  }

  @Test
  void aReplicaThatLacksABanksKeyGivesNoPage() {
    engine.pay(Rig.decision("a"));
    rig.run(5);
    rig.node(1).operator.updateBanks(Map.of());

    assertThat(rig.clock.await(rig.node(1).core.payouts().pages().page(0, 0, false))).isEmpty();
  }

  @Test
  void aLaneThatLacksItsHistoryGivesNoPage() {
    engine.pay(Rig.decision("a"));
    rig.pause();
    rig.reinstall();
    rig.run(5);

    assertThat(rig.clock.await(rig.node(1).core.payouts().pages().page(0, 0, false))).isEmpty();
  }

  /** Reads a replica to its end, as the index does. */
  static List<String> idsForIndex(Rig rig, RigNode node) {
    List<String> ids = new ArrayList<>();
    for (var at = new LanePage.Place(0, 0, Hash.ZERO); ; ) {
      LanePage page =
          rig.clock
              .await(node.core.payouts().pages().page(at.slot(), at.events(), false))
              .orElseThrow();
      page.decisions().forEach(logged -> ids.add(logged.decision().id()));
      at = page.end();
      if (page.closedBeforeMs().isPresent()) {
        return ids;
      }
    }
  }

  private LanePage page(int node, long slot, long events, boolean advance) {
    LanePage page =
        rig.clock
            .await(rig.node(node).core.payouts().pages().page(slot, events, advance))
            .orElseThrow();
    return Decoder.parse(page.toBytes(), LanePage::decode);
  }
}
