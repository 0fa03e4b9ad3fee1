package org.tallyway.gateway.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Response;
import org.tallyway.testkit.SimulatedClock;

class RequestPacerTest {
  @Test
  void retryAfterIsReadAsSecondsOrAsADate() {
    long now = Instant.parse("2027-01-05T10:00:00Z").toEpochMilli();
    assertThat(RequestPacer.pauseIn(limited("7"), now)).hasSeconds(7);
    assertThat(RequestPacer.pauseIn(limited("Tue, 05 Jan 2027 10:02:00 GMT"), now)).hasMinutes(2);
    assertThat(RequestPacer.pauseIn(limited("soon"), now)).hasSeconds(1);
    assertThat(RequestPacer.pauseIn(Response.json(429, new byte[0]), now)).hasSeconds(1);
  }

  @Test
  void aDateCountsFromTheBanksOwnClock() {
    Response answer =
        limited("Tue, 05 Jan 2027 10:00:05 GMT")
            .withHeader("date", "Tue, 05 Jan 2027 10:00:00 GMT");
    assertThat(RequestPacer.pauseIn(answer, 0)).hasSeconds(5);
  }

  private static Response limited(String retryAfter) {
    return Response.json(429, new byte[0]).withHeader("retry-after", retryAfter);
  }

  @Test
  void aPauseAlsoStopsTheRequestsThatAlreadyHadTurns() {
    var clock = new SimulatedClock();
    Loop loop = clock.newLoop();
    var requestPacer = new RequestPacer(() -> 10, loop.nanoTime());
    var left = new ArrayList<Boolean>();
    requestPacer.take(loop, Priority.INSTANT, left::add);
    requestPacer.take(loop, Priority.INSTANT, left::add);
    requestPacer.pause(Duration.ofSeconds(5), loop.nanoTime());
    requestPacer.take(loop, Priority.INSTANT, left::add);
    clock.runFor(Duration.ofMillis(4900));
    assertThat(requestPacer.isPaused(loop.nanoTime())).isTrue();
    clock.runFor(Duration.ofMillis(200));
    requestPacer.take(loop, Priority.INSTANT, left::add);
    assertThat(left).containsExactly(true, false, false, true);
  }

  @Test
  void eachPauseInARowIsLongerUntilATransferIsTaken() {
    var pacer = new RequestPacer(() -> 10, 0);
    long now = 0;
    for (int seconds : new int[] {1, 2, 4, 8, 16, 32, 32}) {
      long least = Duration.ofSeconds(seconds).toNanos();
      pacer.pause(Duration.ofSeconds(1), now);
      pacer.pause(Duration.ofSeconds(1), now);
      pacer.accepted(now);
      assertThat(pacer.isPaused(now + least - 1)).isTrue();
      now += least + least / 4;
      assertThat(pacer.isPaused(now)).isFalse();
    }
    pacer.accepted(now);
    pacer.pause(Duration.ofSeconds(1), now);
    assertThat(pacer.isPaused(now + Duration.ofSeconds(1).toNanos())).isFalse();
  }
}
