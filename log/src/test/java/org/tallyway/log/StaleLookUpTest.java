package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.wire.Decoder;

class StaleLookUpTest {
  @Test
  void decisionsThatWaitWhileManyOthersAreLoggedAreLookedUpAgain() {
    var rig = new Rig(1, 1);
    List<Long> slotsSinceLookUp = new ArrayList<>();
    rig.commands =
        bytes -> {
          if (Decoder.parse(bytes, Command::decode) instanceof Command.IssueTracked tracked) {
            long next = rig.node(0).core.lane().machine().orElseThrow().nextSlot();
            slotsSinceLookUp.add(next - tracked.issue().absentBelow());
          }
          return bytes;
        };

    var answers =
        IntStream.range(0, 5000)
            .mapToObj(i -> Rig.decision("id-" + i % 4990, i % 4990 % 7, 100))
            .gather(Gatherers.windowFixed(1000))
            .map(list -> rig.send(rig.node(0), list))
            .toList();

    assertThat(answers.stream().flatMap(answer -> rig.clock.await(answer).stream()))
        .hasOnlyElementsOfType(DecisionResult.Issued.class);
    assertThat(Collections.max(slotsSinceLookUp)).isBetween(1L, 3072L);
    rig.assertSealsMatchReceipts();
  }
}
