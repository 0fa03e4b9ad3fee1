package org.tallyway.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.TestDeployment;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.metrics.Metrics;

/** Whatever is thrown on a node's loop halts the node, so no stranger may cause that. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HangingUpTest {
  /** Enough for several writes to the socket, of which the second finds it reset. */
  private static final int REQUESTS = 900;

  private static final Duration LONG = Duration.ofMinutes(1);

  @Test
  void aLongAnswerToAStrangerWhoseSocketHasJustClosedIsDropped() throws InterruptedException {
    try (var loops = new EventLoops()) {
      Address address = TestDeployment.freeAddress();
      BlockingQueue<Exchange> arrived = new LinkedBlockingQueue<>();
      Loop loop = loops.newLoop("server");
      var server = new HttpServer(new Metrics(), 10_000, _ -> _ -> true);
      server.routes().get("/", Routes.Access.PUBLIC, arrived::add);
      server.listen(address, null, List.of(loop));
      HttpClient client =
          HttpClient.open(
              loops.newLoop("client"),
              HttpClient.Settings.DEFAULT.withConnections(1).multiplexed());
      List<CompletableFuture<HttpResult>> sent =
          Stream.generate(() -> client.send(Request.get(address.url(), "/", LONG)))
              .limit(REQUESTS)
              .toList();
      List<Exchange> calls = new ArrayList<>();
      while (calls.size() < REQUESTS) {
        calls.add(arrived.take());
      }

      // All in one turn of the loop, which therefore has not heard of the close.
      Runnable answer =
          () -> {
            client.close();
            sent.forEach(CompletableFuture::join);
            Exchange last = calls.removeLast();
            calls.forEach(call -> call.respond(Response.json(200, new byte[1])));
            last.respond(Response.json(200, new byte[100_000]));
          };

      assertThat(CompletableFuture.runAsync(answer, loop)).succeedsWithin(LONG);
    }
  }
}
