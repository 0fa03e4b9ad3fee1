package org.tallyway.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.TestDeployment;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.metrics.Metrics;

/** A route is bounded though its handler does nothing to make it so. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DoorTest {
  private static final int PLACES = 256;
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Response DONE = Response.json(200, new byte[1]);

  private final EventLoops loops = new EventLoops();
  private final Address address = TestDeployment.freeAddress();
  private final BlockingQueue<Exchange> arrived = new LinkedBlockingQueue<>();
  private HttpClient client = open();

  DoorTest() {
    var server = new HttpServer(new Metrics(), 1000, _ -> _ -> true);
    server.routes().get("/slow", Routes.Access.TOKEN, arrived::add);
    server.routes().get("/other", Routes.Access.TOKEN, call -> call.respond(DONE));
    server.listen(address, null, List.of(loops.newLoop("server")));
  }

  @AfterEach
  void stop() {
    loops.close();
  }

  @Test
  void aFloodIsRefusedAndLeavesOtherRoutesAlone() {
    List<CompletableFuture<HttpResult>> flood =
        IntStream.range(0, 5000).mapToObj(_ -> get("/slow", LONG)).toList();

    assertThat(statusOf(flood.getLast())).isEqualTo(429);
    assertThat(statusOf(get("/other", LONG))).isEqualTo(200);
    assertThat(arrived).hasSize(PLACES);
  }

  @Test
  void leavingFreesNoPlaceAndWhatStillWaitedIsDropped() throws InterruptedException {
    List<CompletableFuture<HttpResult>> first =
        IntStream.range(0, 2000).mapToObj(_ -> get("/slow", LONG)).toList();
    assertThat(statusOf(first.getLast())).isEqualTo(429);
    client.close();
    while (!arrived.stream().allMatch(Exchange::isAbandoned)) {
      Thread.sleep(10);
    }
    client = open();
    CompletableFuture<HttpResult> later = get("/slow", LONG);
    assertThat(statusOf(get("/other", LONG))).isEqualTo(200);
    assertThat(arrived).hasSize(PLACES);

    List<Exchange> abandoned = new ArrayList<>();
    arrived.drainTo(abandoned);
    abandoned.forEach(call -> call.respond(DONE));
    arrived.take().respond(DONE);

    assertThat(statusOf(later)).isEqualTo(200);
    assertThat(arrived).isEmpty();
  }

  private CompletableFuture<HttpResult> get(String path, Duration timeout) {
    return client.send(Request.get(address.url(), path, timeout).withToken("any"));
  }

  private static int statusOf(CompletableFuture<HttpResult> result) {
    return ((HttpResult.Answered) result.join()).response().status();
  }

  private HttpClient open() {
    return HttpClient.open(
        loops.newLoop("client"), HttpClient.Settings.DEFAULT.withConnections(1).multiplexed());
  }
}
