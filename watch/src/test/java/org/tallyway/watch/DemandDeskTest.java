package org.tallyway.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.board.Progress;
import org.tallyway.client.demand.WatchedDemands;
import org.tallyway.client.watch.HttpWatch;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.testkit.SimulatedHttp;
import org.tallyway.testkit.SimulatedNetwork;
import org.tallyway.watch.board.DemandDesk;
import org.tallyway.watch.node.DemandRoute;

class DemandDeskTest {
  private final Rig rig = new Rig(1);

  private Demand anyDemand() {
    return new Demand.NthEntry(0, Hash.random(rig.random), 1, 1);
  }

  private List<Progress> submit(String caller, List<Demand> demands) {
    return rig.clock.await(rig.watch.desk().orElseThrow().submit(caller, demands)).value();
  }

  @Test
  void aWorkerBehindACrowdWaitsForOneDemandOfEachCallerAndNoMore() {
    rig.runHonestly(1);
    int crowd = 50;
    for (int caller = 0; caller < crowd; caller++) {
      var _ =
          rig.watch
              .desk()
              .orElseThrow()
              .submit("crowd-" + caller, Stream.generate(this::anyDemand).limit(100).toList());
    }
    Demand own = anyDemand();
    assertEquals(List.of(new Progress.Queued()), submit("worker", List.of(own)));
    rig.run(4);

    assertInstanceOf(Progress.Answered.class, submit("worker", List.of(own)).getFirst());
    assertTrue(rig.board.demanded.indexOf(own) <= crowd + 16);
    assertTrue(rig.board.demanded.size() < 200, "the crowd's demands are rationed");
  }

  @Test
  void aCallerWithManyConnectionsKeepsNobodyElseFromFollowingADemand() {
    rig.runHonestly(1);
    var http = new SimulatedHttp(new SimulatedNetwork(rig.clock, new SplittableRandom(1)));
    Loop loop = rig.clock.newLoop();
    new DemandRoute(rig.watch.desk(), loop, loop).addTo(http.listen("watch", loop));
    Request crowds = following(anyDemand());
    Request workers = following(anyDemand());
    HttpClient crowd = http.client("crowd", loop);
    HttpClient worker = http.client("worker", loop);
    rig.clock.await(worker.send(workers));
    rig.clock.await(crowd.send(crowds));
    rig.run(2);

    for (int i = 0; i < 200; i++) {
      sendForEver(crowd, crowds);
    }
    for (int i = 0; i < 10; i++) {
      JsonValue reply = HttpWatch.bodyOf(rig.clock.await(worker.send(workers)));
      assertEquals(List.of("answered"), reply.list("results", result -> result.text("status")));
    }
  }

  private static void sendForEver(HttpClient http, Request request) {
    http.send(request, _ -> sendForEver(http, request));
  }

  private static Request following(Demand demand) {
    return Request.post(
        URI.create("http://watch"),
        WatchedDemands.PATH,
        Json.list(
            "demands",
            List.of(demand),
            (out, its) -> {
              out.writeStartObject();
              out.writeBinaryField("demand", its.toBytes());
              out.writeEndObject();
            }),
        Duration.ofSeconds(10));
  }

  @Test
  void whatACallerSendsBeyondItsShareIsToldToRetry() {
    rig.runHonestly(1);
    List<Progress> results = submit("crowd", Stream.generate(this::anyDemand).limit(100).toList());

    assertEquals(68, results.stream().filter(Progress.Overloaded.class::isInstance).count());
  }

  @Test
  void theWatchFilesNoRangeDemandForOthers() {
    rig.decide(5);
    rig.runHonestly(1);

    assertInstanceOf(
        Progress.Refused.class, submit("anyone", List.of(new Demand.Range(0, 0, 1))).getFirst());
    assertEquals(List.of(), rig.board.demanded);
  }

  @Test
  void aCrowdThatFillsTheDeskAndKeepsSendingLeavesAWorkerEveryTurn() {
    rig.runHonestly(1);
    DemandDesk desk = rig.watch.desk().orElseThrow();
    int crowd = 4200;
    Runnable burst =
        () -> {
          for (int caller = 0; caller < crowd; caller++) {
            var _ = desk.submit("crowd-" + caller, List.of(anyDemand(), anyDemand()));
          }
        };
    for (Demand own : List.of(anyDemand(), anyDemand())) {
      for (int seconds = 0; !rig.board.demanded.contains(own); seconds += 5) {
        assertTrue(seconds < 2 * crowd / 32, "the worker has had no turn");
        burst.run();
        submit("worker", List.of(own));
        rig.run(5);
      }
    }
  }
}
