package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.IdSizes;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Draft;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.flow.Urgency;

class PlainPathTest {
  private final Rig rig = roomyRig(1);
  private final RigEngine engine = new RigEngine(rig, rig.node(0));
  private final List<PayoutResult> results = new ArrayList<>();

  /** The rig's own sizes would have it merge files for every few ids. */
  static Rig roomyRig(int lanes) {
    var rig = new Rig(1, lanes, 0);
    rig.idSizes = IdSizes.USUAL;
    rig.recentIds = 1 << 17;
    rig.reinstall();
    rig.run(2);
    return rig;
  }

  private void start(Decision... decisions) {
    start(Duration.ofSeconds(1), decisions);
  }

  private void start(Duration wait, Decision... decisions) {
    RigNode leader = rig.node(0);
    leader
        .core
        .payouts()
        .pay(
            leader.loop,
            List.of(decisions),
            Urgency.INSTANT,
            wait,
            (_, result) -> results.add(result));
  }

  private static boolean isExecuted(PayoutResult result) {
    return result instanceof PayoutResult.Logged logged && logged.isExecuted();
  }

  @Test
  void aRoundIsOneFrameWhichPaysNothingThatTheEngineWillPresent() {
    start(Rig.decision("a"));
    var receipt = rig.send(rig.node(0), List.of(Rig.decision("own")));
    start(Rig.decision("b"), Rig.decision("c"));
    rig.run(0.1);

    assertThat(rig.gateway.frames).containsExactly(3);
    assertThat(results).hasSize(3).allMatch(PlainPathTest::isExecuted);
    assertThat(rig.gateway.paidSlots)
        .doesNotContain(((DecisionResult.Issued) receipt.join().getFirst()).slot());
  }

  @Test
  void itsReceiptsAreThoseThatARepeatGets() {
    List<Decision> file = RigEngine.decisions(Rig.BANK, 700);
    List<DecisionResult> first =
        engine.send(file).stream()
            .<DecisionResult>map(result -> ((PayoutResult.Logged) result).issued())
            .toList();

    assertThat(rig.gateway.frames).containsExactly(256, 256, 188);
    assertThat(rig.clock.await(rig.send(rig.node(0), file)))
        .containsExactlyInAnyOrderElementsOf(first);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void ofCopiesAndRivalsInOneRoundOnlyTheFirstIsPaid() {
    start(Rig.decision("a"));
    start(Rig.decision("a", 1, 999), Rig.decision("b"));
    start(Rig.decision("a"));
    rig.run(1.5);

    assertThat(rig.gateway.paidSlots).hasSize(2);
    assertThat(rig.gateway.presented).isEqualTo(2);
    assertThat(results).hasSize(4).filteredOn(PlainPathTest::isExecuted).hasSize(3);
    assertThat(results.stream().filter(PlainPathTest::isExecuted).distinct()).hasSize(2);
    assertThat(results)
        .anyMatch(
            result ->
                result instanceof PayoutResult.NotLogged(DecisionResult.Refused refused)
                    && refused.reason() == DecisionResult.Refusal.ID_CONFLICT);
  }

  private static Decision hold(String id) {
    return new Decision(id, "w", Kind.HOLD, 100, "EUR", Rig.BANK, "A1", null, null, null);
  }

  @Test
  void holdsStayOutOfTheFrameAndArePresentedOnceAfterTheirWindow() {
    start(hold("h"), Rig.decision("a"), hold("i"));
    rig.run(0.02);
    start(hold("alone"));
    rig.run(1.2);

    assertThat(rig.gateway.frames).containsExactly(1);
    assertThat(results)
        .extracting(result -> ((PayoutResult.Logged) result).outcome().code())
        .containsExactly("paid", "not_sent", "not_sent", "not_sent");

    rig.run(0.6);
    assertThat(rig.gateway.paidSlots).hasSize(4);
    assertThat(rig.gateway.presented).isEqualTo(4);
  }

  @Test
  void aHoldThatHasLeftForAGatewayIsNoLongerCalledUnsent() {
    rig.gateway.takesNoPayments = true;
    start(Duration.ofMillis(1700), hold("h"));
    rig.run(1.8);

    assertThat(results)
        .extracting(result -> ((PayoutResult.Logged) result).outcome())
        .containsExactly(PaymentOutcome.AT_BANK);
  }

  @Test
  void aHoldThatWaitsWhenItsNodeCrashesIsSentFromTheBook() {
    start(hold("h"));
    rig.run(0.5);
    rig.node(0).crash();
    rig.node(1).lead();
    rig.run(60);

    assertThat(rig.gateway.paidSlots).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {-8, -7, -3, -1, 1, 8})
  void whatAnAnswerOfTheWrongLengthLeavesOutIsPresentedAgain(int more) {
    rig.gateway.frameAnswers =
        bytes -> rig.gateway.frames.size() > 1 ? bytes : Arrays.copyOf(bytes, bytes.length + more);

    assertThat(engine.send(RigEngine.decisions(Rig.BANK, 3))).allMatch(PlainPathTest::isExecuted);
    assertThat(rig.gateway.presented).isEqualTo(more < 0 ? 6 : 3);
  }

  @Test
  void aFrameWhoseAnswerIsLostNeverReadsAsUnsent() {
    rig.gateway.frameAnswers =
        _ -> {
          rig.gateway.bankDown = true;
          return new byte[0];
        };

    assertThat(engine.pay(Rig.decision("a")).outcome())
        .isIn(PaymentOutcome.UNKNOWN, PaymentOutcome.IN_DOUBT);
  }

  @Test
  void aPayoutWaitsForWritersThatAreFarBehind() {
    RigNode leader = rig.node(0);
    leader.writers.pause();
    var body = new Body(Hash.ZERO, Bytes.wrap(new byte[Body.SALT_BYTES]), Bytes.wrap(new byte[0]));
    while (!leader.core.lane().machine().orElseThrow().store().behind()) {
      List<Draft> drafts =
          Stream.generate(
                  () -> new Draft(IdKey.of(Hash.random(rig.random)), Hash.ZERO, Hash.ZERO, body))
              .limit(4096)
              .toList();
      var _ =
          rig.clock.await(
              leader
                  .core
                  .lane()
                  .replica()
                  .submit(new Command.Issue(0, Decoder.MAX_NUMBER, drafts).toBytes()));
    }
    start(Rig.decision("a"));
    rig.run(0.2);
    assertThat(results).isEmpty();

    leader.writers.resume();
    rig.run(0.2);

    assertThat(results).singleElement().matches(PlainPathTest::isExecuted);
  }

  @Test
  void aBurstBeyondTheRoomWaitsAndIsNotRefused() {
    List<Decision> all = RigEngine.decisions(Rig.BANK, 21_000);
    for (int from = 0; from < all.size(); from += 100) {
      start(all.subList(from, from + 100).toArray(Decision[]::new));
    }
    rig.run(1.5);

    assertThat(results).hasSameSizeAs(all).hasOnlyElementsOfType(PayoutResult.Logged.class);
  }

  @Test
  void aSilentPaymentSideDoesNotStopTheLogging() {
    rig.gateway.takesNoPayments = true;
    List<Decision> all = RigEngine.decisions(Rig.BANK, 21_000);
    for (int from = 0; from < all.size(); from += 100) {
      start(all.subList(from, from + 100).toArray(Decision[]::new));
      rig.run(0.01);
    }
    rig.run(1.5);

    assertThat(results).hasSameSizeAs(all).hasOnlyElementsOfType(PayoutResult.Logged.class);
  }
}
