package org.tallyway.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limit before a model of a lane, on a clock of the test's own. */
class InFlightLimitTest {
  private static final int BYTES = 200;
  private static final long NANOS_IN_MILLI = 1_000_000;
  private static final Duration BETWEEN_SITES = Duration.ofMillis(30);

  private record Payout(long enteredMs, long dueMs) {}

  private record Span(double perSecond, long longestStayMs) {}

  private InFlightLimit limit = InFlightLimit.forInstant(0);
  private final Deque<Long> queued = new ArrayDeque<>();
  private final Deque<Payout> travelling = new ArrayDeque<>();
  private long nowMs;

  @ParameterizedTest
  @CsvSource({"3000, 10", "20000, 10", "150000, 10", "20000, 65"})
  void aFloodedLanePaysWhatItCanAndKeepsNoLongQueue(int capacity, int pathMs) {
    run(3 * capacity, capacity, pathMs, 2);

    Span flooded = run(3 * capacity, capacity, pathMs, 120);

    assertThat(flooded.perSecond()).isGreaterThan(0.95 * capacity);
    assertThat(flooded.longestStayMs()).isLessThan(200);
  }

  /** A cold lane is a slow one that grows quick. */
  @Test
  void aColdLaneTakesInNoMoreThanItFinishesAndThenKeepsUpWithItsWarming() {
    Span cold = run(300_000, 400, 10, 20);
    assertThat(cold.perSecond()).isGreaterThan(380);
    assertThat(cold.longestStayMs()).isLessThan(2000);

    run(300_000, 100_000, 10, 2);
    Span warm = run(300_000, 100_000, 10, 5);

    assertThat(warm.perSecond()).isGreaterThan(95_000);
    assertThat(warm.longestStayMs()).isLessThan(200);
  }

  @Test
  void aLaneThatWarmsSlowlyDoesNotKeepTheQueueThatItHadWhenCold() {
    for (int capacity = 400; capacity < 3000; capacity += capacity / 2) {
      run(300_000, capacity, 10, 1);
    }
    run(300_000, 3000, 10, 4);

    assertThat(run(300_000, 3000, 10, 5).longestStayMs()).isLessThan(250);
  }

  @ParameterizedTest
  @CsvSource({"3000, 65", "20000, 65", "20000, 130"})
  void aFloodedLaneAcrossSitesDoesTheSameWithinASecond(int capacity, int pathMs) {
    limit.noteDistance(BETWEEN_SITES);
    run(3 * capacity, capacity, pathMs, 2);

    Span flooded = run(3 * capacity, capacity, pathMs, 120);

    assertThat(flooded.perSecond()).isGreaterThan(0.95 * capacity);
    assertThat(flooded.longestStayMs()).isLessThan(1000);
  }

  @Test
  void aNewLeaderFarFromItsLedgerTakesTheDesignLoadAtOnce() {
    limit.noteDistance(BETWEEN_SITES);
    assertThat(run(60_000, 30_000, 130, 2).perSecond()).isGreaterThan(20_000);
  }

  @Test
  void aNewLeaderNearItsReplicasAndFarFromItsLedgerDoesToo() {
    assertThat(run(60_000, 30_000, 130, 2).perSecond()).isGreaterThan(20_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 250, 350})
  void aLongFirstStayHasCallersWithoutAWindowRefused(int stayMs) {
    limit.entered(200 << 10);
    limit.entered(BYTES);
    limit.left(BYTES, 0, stayMs * NANOS_IN_MILLI);

    assertThat(limit.isExceeded(false)).isTrue();
  }

  /** Its first requests are repeats, which do not go to the ledger. */
  @ParameterizedTest
  @CsvSource({"0, 130", "0, 250", "30, 200"})
  void aSuccessorTakesAtOnceWhatItsLeaderCarried(int distanceMs, int pathMs) {
    limit.noteDistance(Duration.ofMillis(distanceMs));
    run(20_000, 30_000, pathMs, 20);
    run(0, 30_000, pathMs, 1);
    InstantWindow.Size carried = limit.size();

    limit = InFlightLimit.forInstant(0);
    limit.noteDistance(Duration.ofMillis(distanceMs));
    limit.inherit(carried, nowMs * NANOS_IN_MILLI);
    run(1000, 30_000, 5, 1);

    assertThat(run(20_000, 30_000, pathMs, 1).perSecond()).isGreaterThan(19 * (1000 - pathMs));
    assertThat(run(20_000, 30_000, pathMs, 6).perSecond()).isGreaterThan(19_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void aPauseDoesNotShutIt(int distanceMs) {
    limit.noteDistance(Duration.ofMillis(distanceMs));
    run(20_000, 40_000, 130, 10);
    run(20_000, 0, 130, 5);

    assertThat(run(60_000, 40_000, 130, 2).perSecond()).isGreaterThan(30_000);
  }

  /** As when a site is cut off with its watch, and grants must wait for the board. */
  @ParameterizedTest
  @CsvSource({"30, 200, 500", "30, 200, 700", "0, 20, 200"})
  void aPathThatGrowsLongerCostsLittleThroughput(int distanceMs, int pathMs, int longerMs) {
    limit.noteDistance(Duration.ofMillis(distanceMs));
    run(6000, 40_000, pathMs, 10);

    assertThat(run(6000, 40_000, longerMs, 10).perSecond()).isGreaterThan(4800);
  }

  @Test
  void aLongCalmEarnsNoRoomForALongQueue() {
    run(6000, 20_000, 10, 60);

    assertThat(run(60_000, 20_000, 10, 5).longestStayMs()).isLessThan(250);
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 600, 3000})
  void slowDisksAreNotTakenForAQueue(int pathMs) {
    run(3000, 20_000, 10, 5);
    run(3000, 20_000, pathMs, 5 + pathMs / 100);

    assertThat(run(3000, 20_000, pathMs, 30).perSecond()).isGreaterThan(2900);
  }

  @Test
  void aFloodAfterASlowSpellIsHeldToAShortQueueAgain() {
    run(60_000, 20_000, 1000, 30);
    run(60_000, 20_000, 10, 40);

    assertThat(run(60_000, 20_000, 10, 10).longestStayMs()).isLessThan(250);
  }

  /** What the limit does not let in is shed by its sender. */
  private Span run(int offered, int capacity, int pathMs, int seconds) {
    long paid = 0;
    long longestMs = 0;
    for (long end = nowMs + 1000L * seconds; nowMs < end; nowMs++) {
      for (long i = inThisMilli(offered); i > 0 && hasRoom(); i--) {
        limit.entered(BYTES);
        queued.add(nowMs);
      }
      for (long i = inThisMilli(capacity); i > 0 && !queued.isEmpty(); i--) {
        travelling.add(new Payout(queued.remove(), nowMs + pathMs));
      }
      while (!travelling.isEmpty() && travelling.element().dueMs() <= nowMs) {
        long enteredMs = travelling.remove().enteredMs();
        limit.left(BYTES, enteredMs * NANOS_IN_MILLI, nowMs * NANOS_IN_MILLI);
        longestMs = Math.max(longestMs, nowMs - enteredMs);
        paid++;
      }
    }
    return new Span((double) paid / seconds, longestMs);
  }

  private boolean hasRoom() {
    return (long) BYTES * (queued.size() + travelling.size()) < limit.shareBytes();
  }

  private long inThisMilli(int perSecond) {
    return (nowMs + 1) * perSecond / 1000 - nowMs * perSecond / 1000;
  }
}
