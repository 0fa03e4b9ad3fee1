package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.InstantWindow;
import org.tallyway.runtime.http.SameRelease;

/** How a successor meets the load of a busy lane. */
class NewLeaderTest {
  private static final InstantWindow.Size CARRIED =
      new InstantWindow.Size(1 << 20, Duration.ofMillis(130));

  private static final class Window implements InstantWindow {
    final List<Size> inherited = new ArrayList<>();

    @Override
    public void noteDistance(Duration roundTrip) {}

    @Override
    public Size size() {
      return CARRIED;
    }

    @Override
    public void inherit(Size size, long now) {
      inherited.add(size);
    }
  }

  private final Rig rig = PlainPathTest.roomyRig(1);
  private final List<PayoutResult> results = new ArrayList<>();

  @Test
  void itInheritsItsLeadersWindowOnceAndOnlyAsItLeads() {
    assertThat(inheritedByASuccessor()).containsExactly(CARRIED);
  }

  @Test
  void beforeAnUpgradeIsFinishedItAsksForNone() {
    SameRelease.usePrevious();
    try {
      assertThat(inheritedByASuccessor()).isEmpty();
    } finally {
      SameRelease.useNewest();
    }
  }

  @Test
  void aCrowdOfRepeatsWaitsForItsQuorumOnceAndNotInTurns() {
    List<Decision> crowd = RigEngine.decisions(Rig.BANK, 9000);
    cashOut(0, crowd);
    rig.run(2);
    rig.node(0).crash();
    rig.node(1).lead();
    rig.run(1);
    results.clear();

    rig.node(1).quorumTime = Duration.ofMillis(200);
    cashOut(1, crowd);
    rig.run(0.5);

    assertThat(results).hasSameSizeAs(crowd).hasOnlyElementsOfType(PayoutResult.Logged.class);
  }

  /** Or the first could leave for their banks only with the last. */
  @Test
  void aBacklogIsLoggedInShortCommands() {
    cashOut(0, RigEngine.decisions(Rig.BANK, 4000));
    rig.run(1);

    assertThat(results).hasSize(4000);
    assertThat(rig.node(0).group.commands()).allMatch(command -> command.length < 200 << 10);
  }

  private List<InstantWindow.Size> inheritedByASuccessor() {
    var successors = new Window();
    rig.node(0).core.payouts().front().prepare(new Window());
    cashOut(0, RigEngine.decisions(Rig.BANK, 300));
    rig.run(2);
    rig.node(1).core.payouts().front().prepare(successors);
    assertThat(successors.inherited).isEmpty();

    rig.node(0).crash();
    rig.node(1).lead();
    for (int request = 0; request < 3; request++) {
      rig.run(1);
      rig.node(1).core.payouts().front().prepare(successors);
    }
    return successors.inherited;
  }

  private void cashOut(int node, List<Decision> all) {
    RigNode at = rig.node(node);
    for (int from = 0; from < all.size(); from += 100) {
      at.core
          .payouts()
          .pay(
              at.loop,
              all.subList(from, from + 100),
              Urgency.INSTANT,
              Duration.ofSeconds(30),
              (_, result) -> results.add(result));
    }
  }
}
