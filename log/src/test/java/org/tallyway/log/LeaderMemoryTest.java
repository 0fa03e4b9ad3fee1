package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.flow.Urgency;

/** A leader's collector pays for the bytes that a payout allocates, and for what it keeps. */
class LeaderMemoryTest {
  private static final Duration LONG = Duration.ofSeconds(20);

  private final Rig rig = PlainPathTest.roomyRig(1);
  private final List<PayoutResult.Logged> results = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void aPayoutThatWaitsKeepsNoDecisionAndStillGetsItsReceipt(int rows) {
    var later = new PaymentReply(new PaymentResult.Retry(PaymentResult.Delay.STALE_STATUS, "", 50));
    rig.gateway.script = _ -> Optional.of(later);
    List<WeakReference<Decision>> sent = sendAndForget(rows);
    rig.run(0.5);

    System.gc();

    assertThat(results).isEmpty();
    assertThat(sent).allMatch(decision -> decision.refersTo(null));
    rig.gateway.script = _ -> Optional.empty();
    rig.run(1);
    assertThat(results).allMatch(PayoutResult.Logged::isPaid);
    assertThat(results.stream().map(result -> Receipt.parse(result.issued().receipt()).open()))
        .containsExactlyInAnyOrderElementsOf(RigEngine.decisions(Rig.BANK, rows));
  }

  private List<WeakReference<Decision>> sendAndForget(int rows) {
    List<Decision> decisions = RigEngine.decisions(Rig.BANK, rows);
    send(decisions, LONG);
    return decisions.stream().map(WeakReference::new).toList();
  }

  private void send(List<Decision> decisions, Duration wait) {
    RigNode leader = rig.node(0);
    leader
        .core
        .payouts()
        .pay(
            leader.loop,
            decisions,
            Urgency.INSTANT,
            wait,
            (_, result) -> results.add((PayoutResult.Logged) result));
  }
}
