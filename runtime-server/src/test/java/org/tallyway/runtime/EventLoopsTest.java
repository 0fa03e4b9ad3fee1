package org.tallyway.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.HttpServer;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.metrics.Metrics;

class EventLoopsTest {
  @Test
  void thereIsAlwaysAnotherLoopWithAThreadOfItsOwnThatServesAndCalls() throws InterruptedException {
    List<Thread> threads;
    try (var loops = new EventLoops()) {
      List<Loop> all = IntStream.range(0, 80).mapToObj(i -> loops.newLoop("loop-" + i)).toList();
      threads =
          all.stream()
              .map(loop -> CompletableFuture.supplyAsync(Thread::currentThread, loop).join())
              .toList();
      var server = new HttpServer(new Metrics(), 1000, _ -> _ -> true);
      server.routes().get("/", Routes.Access.PUBLIC, call -> call.respond(Response.json(_ -> {})));
      Address address = TestDeployment.freeAddress();
      server.listen(address, null, all.subList(70, 79));

      assertThat(threads).doesNotHaveDuplicates();
      assertThat(
              HttpClient.open(all.getLast(), HttpClient.Settings.DEFAULT)
                  .send(Request.get(address.url(), "/", Duration.ofMinutes(1)))
                  .join())
          .isInstanceOf(HttpResult.Answered.class);
    }
    assertThat(threads.getLast().join(Duration.ofMinutes(1))).as("it ends with the rest").isTrue();
  }

  @Test
  void aBusyLoopTakesACrowdOfWaitingConnectionsInOneTurn() throws IOException {
    int crowd = 100;
    var accepted = new AtomicInteger();
    var inTheFirstTurn = new CompletableFuture<Integer>();
    var busy = new CompletableFuture<Void>();
    var allWait = new CompletableFuture<Void>();
    try (var loops = new EventLoops()) {
      EventLoop loop = EventLoop.of(loops.newLoop("busy"));
      Address address = TestDeployment.freeAddress();
      var _ =
          loop.listen(
                  address.host(),
                  address.port(),
                  connection -> {
                    accepted.incrementAndGet();
                    connection.unsafe().closeForcibly();
                    loop.execute(() -> inTheFirstTurn.complete(accepted.get()));
                  })
              .syncUninterruptibly();
      loop.execute(
          () -> {
            busy.complete(null);
            allWait.join();
          });
      busy.join();
      try {
        for (int i = 0; i < crowd; i++) {
          new Socket(address.host(), address.port()).close();
        }
      } finally {
        allWait.complete(null);
      }

      assertThat(inTheFirstTurn.join()).isEqualTo(crowd);
    }
  }
}
