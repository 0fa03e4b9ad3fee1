package org.tallyway.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.TestDeployment;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.metrics.Metrics;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HelpingLoopsTest {
  private static final Response DONE = Response.json(200, new byte[1]);

  private final EventLoops loops = new EventLoops();
  private final List<Loop> three = Stream.of("a", "b", "c").map(loops::newLoop).toList();
  private final HelpingLoops helpers = new HelpingLoops(three, 1000, 0);
  private long now;

  @AfterEach
  void stop() {
    loops.close();
  }

  @Test
  void oneMoreLoopHelpsForEachTenThousandRequestsASecond() {
    assertThat(usedAt(9_000)).isEmpty();
    assertThat(usedAt(11_000)).containsExactly(three.getFirst());
    assertThat(usedAt(25_000)).hasSize(2);
    assertThat(usedAt(90_000)).hasSize(3);
    assertThat(usedAt(100)).isEmpty();
  }

  @Test
  void aHelperHandlesOnItsOwnLoopAndPushesBackWhileItIsBehind() throws InterruptedException {
    Address address = TestDeployment.freeAddress();
    BlockingQueue<Loop> handledOn = new LinkedBlockingQueue<>();
    var server = new HttpServer(new Metrics(), 1000, _ -> _ -> true);
    server.helpFrom(1);
    server
        .routes()
        .post(
            "/pay",
            Routes.Access.PAY,
            call -> {
              call.pushBack(true);
              handledOn.add(call.loop().inLoop() ? call.loop() : three.getLast());
              call.respond(DONE);
            });
    server.listen(address, null, three.subList(0, 2));
    HttpClient client = HttpClient.open(three.getLast(), HttpClient.Settings.DEFAULT.multiplexed());
    Request pay =
        Request.post(address.url(), "/pay", new byte[1024], Duration.ofMinutes(1)).withToken("any");
    for (Loop used = three.getFirst(); used.equals(three.getFirst()); used = handledOn.take()) {
      client.send(pay).join();
    }

    var behind = new Semaphore(0);
    three.get(1).execute(behind::acquireUninterruptibly);
    List<CompletableFuture<HttpResult>> flood = new ArrayList<>();
    Stream.generate(() -> client.send(pay)).limit(3000).forEach(flood::add);
    Request brief = Request.post(address.url(), "/pay", new byte[1], Duration.ofMillis(500));
    HttpResult last = client.send(brief.withToken("any")).join();
    behind.release();

    assertThat(last).isInstanceOf(HttpResult.NotSent.class);
    assertThat(flood.stream().map(CompletableFuture::join))
        .allMatch(end -> end instanceof HttpResult.Answered(var answer) && answer.status() == 200);
    assertThat(handledOn).contains(three.get(1)).doesNotContain(three.getLast());
  }

  /** In the second half of a second at this rate. */
  private Set<Loop> usedAt(int perSecond) {
    Set<Loop> used = new HashSet<>();
    for (int sent = 0; sent < perSecond; sent++) {
      now += 1_000_000_000L / perSecond;
      helpers.next(now).ifPresent(used::add);
      if (sent == perSecond / 2) {
        used.clear();
      }
    }
    return used;
  }
}
