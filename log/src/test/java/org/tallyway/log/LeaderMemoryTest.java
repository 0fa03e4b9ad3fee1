package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
  private static final int ACCOUNTS = 2000;

  /** It takes 21 KB even where the compiler removes no allocation. */
  private static final int MOST_BYTES_FOR_PAYOUT = 24_000;

  private static final Duration LONG = Duration.ofSeconds(20);
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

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

  /** From a decision to its frame, its files and its receipt. Nothing else runs meanwhile. */
  @Test
  void aPayoutAllocatesLittleOnItsLeader() {
    // The first decision about an account makes its part of the counts.
    send(ofEachAccount("first-"), LONG);
    List<Decision> second = ofEachAccount("second-");
    rig.run(2);
    rig.gateway.takesNoPayments = true;
    rig.node(1).loop.pause();
    rig.node(2).loop.pause();

    long before = THREADS.getCurrentThreadAllocatedBytes();
    send(second, Duration.ofMillis(100));
    rig.run(0.2);
    long bytes = THREADS.getCurrentThreadAllocatedBytes() - before;

    assertThat(results)
        .hasSize(2 * ACCOUNTS)
        .noneMatch(result -> result.issued().receipt().isEmpty());
    assertThat(bytes / ACCOUNTS).isLessThan(MOST_BYTES_FOR_PAYOUT);
  }

  private static List<Decision> ofEachAccount(String prefix) {
    return IntStream.range(0, ACCOUNTS).mapToObj(i -> Rig.decision(prefix + i, i, 100)).toList();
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
