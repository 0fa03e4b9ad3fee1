package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.BankDelay;
import org.tallyway.client.payout.Particulars;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.records.LanePage;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.log.intake.LookUps;
import org.tallyway.log.state.Command;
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
  void aLookUpSaysThatItsBankIsDownOnlyWhileThePayoutWaitsForIt() {
    rig.gateway.bankDown = true;
    engine.pay(Rig.decision("a"));
    rig.run(3);
    assertThat(engine.lookUp("a").delayedBy()).contains(BankDelay.BANK_DOWN);

    rig.gateway.bankDown = false;
    rig.run(3);
    assertThat(engine.lookUp("a").delayedBy()).isEmpty();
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
    assertThat(whole.unopened()).isEqualTo(LanePage.Unopened.NONE);
    assertThat(page(1, whole.end().slot(), whole.end().events() + 1, false).startCheck())
        .isNotEqualTo(whole.end().check());
  }

  @Test
  void aPageSaysWhenDecisionsOfTheFirstReleaseWereLoggedAndPaid() {
    rig.run(5);
    LanePage empty = page(1, 0, 0, true);
    assertThat(empty.unopened()).isEqualTo(LanePage.Unopened.NONE);
    rig.commands =
        bytes ->
            Decoder.parse(bytes, Command::decode) instanceof Command.IssueTracked tracked
                ? tracked.issue().toBytes()
                : bytes;
    var old = (DecisionResult.Issued) rig.decide(Rig.decision("old"));
    rig.commands = UnaryOperator.identity();
    rig.run(10);
    long sealedAtMs =
        rig.node(1)
            .core
            .lane()
            .archive()
            .orElseThrow()
            .record(old.window())
            .orElseThrow()
            .sealedUtcMs();
    LanePage before = page(1, 0, 0, true);
    assertThat(before.unopened()).isEqualTo(new LanePage.Unopened(sealedAtMs + 1, List.of()));

    rig.gateway.paidSlots.add(old.slot());
    engine.pay(Rig.decision("new"));
    rig.run(10);
    LanePage.Unopened after = page(1, 0, 0, false).unopened();

    assertThat(after.loggedBeforeMs()).isEqualTo(sealedAtMs + 1);
    assertThat(after.newsAtMs())
        .singleElement()
        .matches(atMs -> atMs >= before.closedBeforeMs().orElseThrow());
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
  void oneFastClockDatesNoRowInTheFutureWhileAReplicaIsUnheard() {
    rig.nodes.forEach(RigNode::crash);
    rig.node(1).wallClockError = Duration.ofDays(365);
    rig.node(0).restart();
    rig.node(1).restart();
    rig.node(0).lead();
    rig.run(5);
    long before = page(0, 0, 0, true).closedBeforeMs().orElseThrow();
    rig.run(10);
    new RigEngine(rig, rig.node(0)).pay(Rig.decision("a"));

    assertThat(page(0, 0, 0, false).decisions().getFirst().loggedAtMs() - before)
        .isBetween(10_000L, 11_000L);
  }

  @Test
  void anAddedLaneWhoseClocksLagAddsNoRowToAClosedPeriod() {
    long closed = page(0, 0, 0, true).closedBeforeMs().orElseThrow();
    rig.startLanes(2);
    for (RigNode added : rig.nodes.subList(Rig.REPLICAS, 2 * Rig.REPLICAS)) {
      added.crash();
      added.wallClockError = Duration.ofHours(-1);
    }
    rig.nodes.subList(Rig.REPLICAS, 2 * Rig.REPLICAS).forEach(RigNode::restart);
    rig.node(Rig.REPLICAS).lead();
    rig.board.addLanes(2);
    rig.run(10);
    IntStream.range(0, 20).forEach(i -> engine.pay(Rig.decision("p" + i)));
    rig.run(5);
    LanePage page = page(Rig.REPLICAS, 0, 0, false);

    assertThat(page.decisions()).isNotEmpty().allMatch(logged -> logged.loggedAtMs() >= closed);
    assertThat(page.changes()).allMatch(change -> change.after().atMs() >= closed);
  }

  @Test
  void aPageNamesAnEntryThatIsGivenUpAndGoesOnPastIt() {
    rig.clock.await(rig.send(rig.node(0), List.of(Rig.decision("lost"), Rig.decision("beside"))));
    rig.run(5);
    engine.pay(Rig.decision("later"));
    rig.run(5);
    for (RigNode node : rig.nodes) {
      node.persist();
      node.objectTileBytes = 1;
    }
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::restart);
    rig.nodes.forEach(node -> node.files.open("entries-0000000000000000.seg").damage(40));
    rig.node(0).lead();
    rig.run(5);
    rig.watch.lacksEntries = true;
    RigWriteOff.of(rig);
    LanePage page = page(0, 0, 0, false);

    assertThat(page.lost())
        .singleElement()
        .isEqualTo(
            new LanePage.Lost(
                page.decisions().getFirst().slot() - 1, page.decisions().getFirst().loggedAtMs()));
    assertThat(page.decisions())
        .extracting(logged -> logged.decision().id())
        .containsExactly("beside", "later");
    assertThat(page.closedBeforeMs()).isPresent();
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
