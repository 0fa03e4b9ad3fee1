package org.tallyway.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.tallyway.watch.CanvassTest.WORLD;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.board.TrustFeed;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Retirements;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.testkit.ScriptedHttp;
import org.tallyway.testkit.SimulatedClock;

/** How soon the library that follows the board hears of a change. */
class TrustFeedTest {
  private final SimulatedClock clock = new SimulatedClock();
  private Certificate newest = WORLD.snapshots.getFirst().certificate();

  @ParameterizedTest
  @ValueSource(ints = {0, 520, 10_250})
  void anAmendmentIsKnownAboutHalfASecondAfterTheBoardHasIt(int enactedAtMs) {
    Trust founding = CanvassTest.founding();
    Loop loop = clock.newLoop();
    var feed = new TrustFeed(founding, loop, () -> founding, new ScriptedHttp(loop, this::answer));
    feed.follow();
    clock.runFor(Duration.ofMillis(enactedAtMs));
    assertEquals(founding.charter(), feed.get().charter());

    newest = WORLD.snapshots.getLast().certificate();
    clock.runFor(Duration.ofMillis(600));

    assertEquals(WORLD.charter, feed.get().charter());
  }

  private Optional<HttpResult> answer(Request request) {
    if (request.path().equals(Retirements.PATH)) {
      return Optional.of(new HttpResult.Answered(Response.json(200, Retirements.NONE.toJson())));
    }
    byte[] page = CanvassTest.amendmentsUnder(newest, request.body());
    return Optional.of(new HttpResult.Answered(new Response(200, Map.of(), page)));
  }
}
