package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallyway.gateway.GatewayRoutes;
import org.tallyway.gateway.doubt.LogKeys;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.testkit.SimulatedHttp;

/** A gateway that may have missed an amendment, or whose board has forked. */
class UnsureStatusTest {
  private final PaymentSide side = new PaymentSide(1);
  private final Stage stage = side.stage;
  private final SimulatedHttp http = new SimulatedHttp(side.network);

  UnsureStatusTest() {
    var noLog = new LogKeys(http.client("gateway", side.loopOf(0)), _ -> List.of(), () -> "");
    new GatewayRoutes(Map.of(side.loopOf(0), side.gateway(0)), List.of(), noLog, new Metrics())
        .addTo(http.listen("routes", side.loopOf(0)));
  }

  @Test
  void aSealedReceiptIsNeitherPaidNorCancelledUntilAStatusShowsItsWindow() {
    stage.boardUp = false;
    side.sealAndAudit();
    Receipt receipt = side.issue(Kind.PAY, "bank-0");
    side.sealAndAudit();

    assertThat(List.of(side.pay(0, receipt), side.cancel(0, receipt)))
        .containsOnly("retry stale_status");

    stage.boardUp = true;
    assertThat(side.pay(0, receipt)).isEqualTo("executed");
  }

  @Test
  void nothingIsJudgedOrFiledDuringAForkAlarm() {
    stage.forked = true;
    stage.convicts = true;
    side.runFor(Duration.ofSeconds(1));
    for (long slot : new long[] {0, Windows.firstSlot(1)}) {
      Receipt ofOtherHistory =
          stage.sign(List.of(stage.decision(Kind.PAY, "bank-0", "A1")), slot, Hash.ZERO).getFirst();
      assertThat(side.pay(0, ofOtherHistory)).isEqualTo("retry stale_status");
    }
    side.runFor(Duration.ofSeconds(1));

    assertThat(stage.reported).isEmpty();
  }

  @Test
  void aGatewayThatHasJustStartedAccusesNobodyBeforeAWatchHasAnswered() {
    stage.forked = true;
    stage.convicts = true;
    stage.watchIsDown = true;
    side.startGateway(1);
    side.runFor(Duration.ofSeconds(1));
    Receipt ofOtherHistory =
        stage.sign(List.of(stage.decision(Kind.PAY, "bank-0", "A1")), 0, Hash.ZERO).getFirst();

    assertThat(side.pay(1, ofOtherHistory)).isEqualTo("retry stale_status");
    stage.watchIsDown = false;
    side.runFor(Duration.ofSeconds(1));
    assertThat(stage.reported).isEmpty();

    stage.forked = false;
    side.runFor(Duration.ofSeconds(1));
    assertThat(side.pay(1, ofOtherHistory)).startsWith("refused outside_window");
  }

  @Test
  void noListOverAllShardsIsGivenWithoutTheBoard() {
    List<String> lists = List.of("/v1/doubts", "/v1/returns", "/v1/banks/bank-0/payments");
    assertThat(lists.stream().map(this::statusOf)).containsOnly(200);

    stage.boardUp = false;
    assertThat(lists.stream().map(this::statusOf)).containsOnly(503);
  }

  @Test
  void onlyTheBoardsPresentWordMakesALaneAbsent() {
    assertThat(statusOf("/v1/payments/1/0")).isEqualTo(404);

    stage.boardUp = false;
    stage.lanes = 2;
    assertThat(statusOf("/v1/payments/1/0")).isEqualTo(503);

    stage.boardUp = true;
    assertThat(statusOf("/v1/payments/1/0")).isEqualTo(200);
  }

  @Test
  void aLookUpOfAnAbsentLaneSurvivesTheStatusTurningFresh() {
    stage.boardUp = false;
    side.runFor(Duration.ofSeconds(16));
    side.outside.schedule(Duration.ofMillis(1), () -> stage.boardUp = true);
    side.network.setReachable((from, _) -> !from.startsWith("ledger"));
    side.outside.schedule(Duration.ofMillis(500), () -> side.network.setReachable((_, _) -> true));

    assertThat(statusOf("/v1/payments/7/0")).isEqualTo(404);
  }

  @Test
  void aLookUpWaitsFiveSecondsForASealHoweverSlowTheProofsAre() {
    stage.proofsHang = true;
    long began = side.clock.nanoTime();

    assertThat(statusOf("/v1/payments/0/0")).isEqualTo(200);
    assertThat(Duration.ofNanos(side.clock.nanoTime() - began)).isLessThan(Duration.ofMillis(5100));
  }

  private int statusOf(String path) {
    Request request = Request.get(URI.create("http://routes"), path, Duration.ofSeconds(30));
    return ((HttpResult.Answered) side.clock.await(http.client("test", side.outside).send(request)))
        .response()
        .status();
  }
}
