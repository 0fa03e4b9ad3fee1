package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Decoder;

/** How the book comes to have what the ledger has. */
class FollowingFactsTest {
  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(2));
  private final List<Command> forBook = new ArrayList<>();

  FollowingFactsTest() {
    rig.commands =
        bytes -> {
          if (Decoder.parse(bytes, Command::decode) instanceof Command.ForBook command) {
            forBook.add(command instanceof Command.Dated dated ? dated.news() : command);
          }
          return bytes;
        };
  }

  @Test
  void aStreamOfPayoutsCostsAFewCommandsASecondAndNoNoteOrQuestion() {
    long began = rig.clock.nanoTime();
    for (int i = 0; i < 200; i++) {
      engine.send(List.of(Rig.decision("p" + i)));
      rig.run(0.01);
    }
    long seconds = Duration.ofNanos(rig.clock.nanoTime() - began).toSeconds() + 1;
    rig.run(40);

    assertThat(engine.events())
        .hasSize(200)
        .allMatch(event -> event.outcome() == PaymentOutcome.PAID);
    assertThat(forBook)
        .hasOnlyElementsOfType(Command.TakeFacts.class)
        .hasSizeLessThanOrEqualTo((int) (4 * seconds + 1));
    assertThat(rig.gateway.askedAbout).isZero();
  }

  @Test
  void aLookUpNeverGoesBackOnAnAnswerWhoseFactDoesNotCome() {
    rig.gateway.facts.withheld = true;
    long slot = engine.pay(Rig.decision("x")).issued().slot();
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.IN_DOUBT));

    for (int i = 0; i < 250; i++) {
      assertThat(engine.lookUp("x").outcome()).isEqualTo(PaymentOutcome.PAID);
      rig.run(0.1);
    }
    assertThat(engine.events())
        .extracting(PayoutEvent::outcome)
        .containsExactly(PaymentOutcome.PAID);
  }

  @Test
  void aReceiptIsPresentedAgainUntilTheLedgerHasTheExecutionThatItsGatewayToldOf() {
    rig.gateway.facts.withheld = true;
    long slot = new RigEngine(rig, rig.node(0)).pay(Rig.decision("x")).issued().slot();
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.IN_DOUBT));
    rig.gateway.script = _ -> Optional.of(new PaymentReply(new PaymentResult.InDoubt("r")));
    rig.run(6);
    assertThat(rig.gateway.presented).isGreaterThan(2);
    assertThat(engine.events()).isEmpty();

    rig.gateway.recordExecution(slot);
    rig.run(2);
    rig.gateway.presented = 0;
    rig.run(30);

    assertThat(rig.gateway.presented).isZero();
    assertThat(engine.events())
        .extracting(PayoutEvent::outcome)
        .containsExactly(PaymentOutcome.PAID);
  }

  @Test
  void aNewLeaderFindsAnExecutionThatOnlyTheLastOneHadHeardOf() {
    rig.gateway.facts.withheld = true;
    engine.pay(Rig.decision("x"));
    assertThat(forBook).isEmpty();

    rig.node(0).crash();
    rig.node(1).lead();
    rig.run(3);
    rig.gateway.facts.withheld = false;
    rig.run(3);

    assertThat(engine.events())
        .extracting(PayoutEvent::outcome)
        .containsExactly(PaymentOutcome.PAID);
    assertThat(rig.gateway.presented).isOne();
  }
}
