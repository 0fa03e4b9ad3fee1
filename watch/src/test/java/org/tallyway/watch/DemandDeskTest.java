package org.tallyway.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;

class DemandDeskTest {
  private final Rig rig = new Rig(1);

  private Demand anyDemand() {
    return new Demand.NthEntry(0, Hash.random(rig.random), 1, 1);
  }

  private List<Progress> submit(String caller, List<Demand> demands) {
    return rig.clock.await(rig.watch.desk().orElseThrow().submit(caller, demands)).value();
  }

  @Test
  void aWorkerBehindACrowdWaitsForOneDemandOfEachCallerAndNoMore() {
    rig.runHonestly(1);
    int crowd = 50;
    for (int caller = 0; caller < crowd; caller++) {
      var _ =
          rig.watch
              .desk()
              .orElseThrow()
              .submit("crowd-" + caller, Stream.generate(this::anyDemand).limit(100).toList());
    }
    Demand own = anyDemand();
    assertEquals(List.of(new Progress.Queued()), submit("worker", List.of(own)));
    rig.run(4);

    assertInstanceOf(Progress.Answered.class, submit("worker", List.of(own)).getFirst());
    assertTrue(rig.board.demanded.indexOf(own) <= crowd + 16);
    assertTrue(rig.board.demanded.size() < 200, "the crowd's demands are rationed");
  }

  @Test
  void whatACallerSendsBeyondItsShareIsToldToRetry() {
    rig.runHonestly(1);
    List<Progress> results = submit("crowd", Stream.generate(this::anyDemand).limit(100).toList());

    assertEquals(68, results.stream().filter(Progress.Overloaded.class::isInstance).count());
  }

  @Test
  void theWatchFilesNoRangeDemandForOthers() {
    rig.decide(5);
    rig.runHonestly(1);

    assertInstanceOf(
        Progress.Refused.class, submit("anyone", List.of(new Demand.Range(0, 0, 1))).getFirst());
    assertEquals(List.of(), rig.board.demanded);
  }
}
