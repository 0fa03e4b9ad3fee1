package org.tallyway.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.testkit.ScriptedHttp;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;

/** What waits for a lane at the engine, and in which order it leaves. Time is simulated. */
class RouteQueueTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  private record Arrived(String node, List<String> ids, Consumer<HttpResult> done) {
    void answer(Response response) {
      done.accept(new HttpResult.Answered(response));
    }

    Response issued() {
      List<DecisionResult> results =
          ids.stream()
              .<DecisionResult>map(id -> new DecisionResult.Issued(id, 0, 0, 0, "r"))
              .toList();
      return Response.json(200, Json.list("results", results, DecisionResultJson::write));
    }
  }

  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop loop = clock.newLoop();
  private final List<Arrived> arrived = new ArrayList<>();
  private final List<Boolean> fromBacklog = new ArrayList<>();
  private final Set<Runnable> awaitingRoom = new HashSet<>();
  private final Set<String> prepared = new HashSet<>();
  private final Sender sender;
  private String leader = "a";

  /** How many more requests the connections take. */
  private int room = Integer.MAX_VALUE;

  RouteQueueTest() {
    var log = new Endpoints.Service(List.of(URI.create("http://a"), URI.create("http://b")), "t");
    sender =
        new Sender(
            loop,
            new Endpoints(Optional.empty(), log, Endpoints.Service.UNUSED),
            new Connections(),
            new ScriptedHttp(loop, this::health),
            new Random(1));
  }

  @Test
  void onlyCashOutsFromAQueueThatHasLastedSayThatThereIsABacklog() {
    for (int waitMillis : new int[] {20, 150, 20}) {
      room = 0;
      cashOut("after-" + arrived.size(), LONG);
      runFor(waitMillis);
      makeRoom(1);
      arrived.getLast().answer(arrived.getLast().issued());
    }

    assertThat(fromBacklog).containsExactly(false, true, false);
  }

  @Test
  void aRepeatLeavesBeforeYoungerCashOutsThatHaveWaitedLonger() {
    room = 1;
    cashOut("old", LONG);
    runFor(10);
    IntStream.range(0, 150).forEach(i -> cashOut("young-" + i, LONG));
    runFor(3000);
    arrived.getFirst().done().accept(new HttpResult.Unknown("lost"));
    runFor(500);
    assertThat(sender.pushedBackNanos()).isGreaterThan(Duration.ofSeconds(3).toNanos());

    makeRoom(2);

    assertThat(arrived).map(request -> request.ids().size()).containsExactly(1, 100, 51);
    assertThat(arrived.get(1).ids()).startsWith("old", "young-0", "young-1");
    assertThat(arrived.get(2).ids()).startsWith("young-99").endsWith("young-149");
    assertThat(sender.pushedBackNanos()).isZero();
  }

  @Test
  void whileALaneHasNoLeaderNothingLeavesAndThenAllGoesToTheWinner() {
    cashOut("first", LONG);
    runFor(10);
    leader = "";
    var retry = new DecisionResult.Retry("first", DecisionResult.Delay.NO_LEADER, "", 200);
    arrived
        .removeFirst()
        .answer(
            Response.json(200, Json.list("results", List.of(retry), DecisionResultJson::write))
                .withHeader(Response.NO_LEADER_HEADER, "true"));
    cashOut("second", LONG);
    runFor(40_000);
    assertThat(arrived).isEmpty();
    assertThat(prepared).containsExactlyInAnyOrder("a", "b");

    leader = "a";
    runFor(100);

    assertThat(arrived).map(each -> each.node() + each.ids()).containsExactly("a[first, second]");
  }

  @Test
  void whatRunsOutOfTimeInTheQueueIsNotSentUnlessAnEarlierTryMayHaveBeen() {
    room = 1;
    var doubted = cashOut("doubted", Duration.ofSeconds(2));
    runFor(10);
    arrived.removeFirst().done().accept(new HttpResult.Unknown("lost"));
    var untried = cashOut("untried", Duration.ZERO);
    cashOut("patient", LONG);
    runFor(900);
    assertThat(untried.all()).isNotDone();
    runFor(1400);

    assertThat(doubted.all()).isCompletedWithValue(List.of(new Outcome.Unknown<>("lost")));
    assertThat(untried.all().getNow(List.of())).singleElement().isInstanceOf(Outcome.NotSent.class);
    makeRoom(1);
    assertThat(arrived).flatMap(Arrived::ids).containsExactly("patient");
  }

  @Test
  void aFullQueueRefusesTheNewestCashOutButNeitherARepeatNorAFile() {
    sender.limitWaitingCashOuts(2);
    room = 1;
    cashOut("repeated", LONG);
    runFor(10);
    cashOut("first", LONG);
    cashOut("second", LONG);
    var refused = cashOut("third", LONG);
    sender.decide(List.of(decision("row")), Priority.BULK, LONG, new Collector<>(1, () -> {}));
    arrived.removeFirst().done().accept(new HttpResult.Unknown("lost"));
    runFor(10);
    assertThat(refused.all().getNow(List.of())).singleElement().isInstanceOf(Outcome.NotSent.class);

    runFor(500);
    makeRoom(2);
    assertThat(arrived)
        .map(Arrived::ids)
        .containsExactlyInAnyOrder(List.of("repeated", "first", "second"), List.of("row"));
  }

  @Test
  void aQueueThatKeepsGrowingRefusesItsExcessAndHoldsThreeSecondsOfWork() {
    assertThat(refusedWhileOffered(14, 10, 10)).isZero();
    assertThat(refusedWhileOffered(14, 10, 5)).isPositive();
    assertThat(sender.pushedBackNanos()).isLessThan(Duration.ofSeconds(5).toNanos());
    refusedWhileOffered(14, 10, 10);

    assertThat(refusedWhileOffered(14, 10, 10)).isBetween(390L, 410L);
    assertThat(Duration.ofNanos(sender.pushedBackNanos()))
        .isBetween(Duration.ofMillis(2500), Duration.ofMillis(3500));
    refusedWhileOffered(5, 10, 1);
    assertThat(refusedWhileOffered(5, 10, 10)).isZero();
    assertThat(refusedWhileOffered(14, 10, 10)).isZero();
  }

  @Test
  void anOutageAndAColdLeaderAndTheirLongBacklogRefuseNothing() {
    refusedWhileOffered(9, 10, 5);
    assertThat(refusedWhileOffered(9, 0, 12)).isZero();
    assertThat(refusedWhileOffered(9, 3, 7)).isZero();
    assertThat(refusedWhileOffered(9, 10, 60)).isZero();
  }

  @Test
  void aFloodOfManyTimesTheLanesCapacityHasNoTenSecondsOfGrace() {
    refusedWhileOffered(9, 10, 5);

    assertThat(refusedWhileOffered(50, 10, 4)).isPositive();
    for (int second = 0; second < 20; second++) {
      refusedWhileOffered(50, 10, 1);
      assertThat(sender.pushedBackNanos()).isLessThan(Duration.ofSeconds(15).toNanos());
    }
  }

  @Test
  void aLaneThatHasCarriedTheLoadMayBeSlowForLongerButNotForEver() {
    refusedWhileOffered(9, 10, 5);
    refusedWhileOffered(9, 0, 15);

    assertThat(refusedWhileOffered(9, 7, 28)).isZero();
    assertThat(refusedWhileOffered(9, 7, 70)).isPositive();
    assertThat(sender.pushedBackNanos()).isLessThan(Duration.ofSeconds(5).toNanos());
  }

  @Test
  void aBoundOfTheEnginesOwnReplacesThat() {
    sender.limitWaitingCashOuts(Integer.MAX_VALUE);

    assertThat(refusedWhileOffered(14, 10, 30)).isZero();
  }

  /** The rates are for each tenth of a second. */
  private long refusedWhileOffered(int offered, int taken, int seconds) {
    sender.gatherAtMost(1);
    List<Collector<DecisionResult>> calls = new ArrayList<>();
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      IntStream.range(0, offered).forEach(_ -> calls.add(cashOut("id", LONG)));
      makeRoom(taken);
      arrived.forEach(request -> request.answer(request.issued()));
      arrived.clear();
      runFor(99);
    }
    return calls.stream()
        .flatMap(call -> call.all().getNow(List.of()).stream())
        .filter(each -> each instanceof Outcome.NotSent<?> unsent && unsent.isOverloaded())
        .count();
  }

  @Test
  void aLaneThatRefusesIsOfferedItsOldestItemsAloneUntilItTakesThem() {
    IntStream.range(0, 1000).forEach(i -> cashOut("id-" + i, LONG));
    runFor(1);
    List<Arrived> offered = new ArrayList<>();
    for (int millis = 0; millis < 5000; millis++) {
      arrived.forEach(request -> request.answer(Problem.overloaded().response()));
      arrived.clear();
      runFor(1);
      offered.addAll(arrived);
    }
    assertThat(offered).hasSizeBetween(20, 35).allMatch(each -> each.ids().contains("id-0"));

    runFor(400);
    assertThat(arrived.stream().flatMap(each -> each.ids().stream()))
        .containsExactlyElementsOf(IntStream.range(0, 1000).mapToObj(i -> "id-" + i).toList());
  }

  @Test
  void aRowThatMustWaitHoldsUpNoOther() {
    var later = new DecisionResult.Retry("slow", DecisionResult.Delay.SUSPENDED, "", 1000);
    cashOut("slow", LONG);
    runFor(1);
    arrived
        .removeFirst()
        .answer(
            Response.json(200, Json.list("results", List.of(later), DecisionResultJson::write)));
    var quick = cashOut("quick", LONG);
    runFor(1);
    arrived.getFirst().answer(arrived.getFirst().issued());

    assertThat(quick.all()).isDone();
    assertThat(arrived).flatMap(Arrived::ids).containsExactly("quick");
  }

  @Test
  void noFamilyIsCutBetweenRequestsThatAreOutTogether() {
    List<Decision> rows = new ArrayList<>();
    for (String turn : List.of("first-", "second-")) {
      IntStream.range(0, 1100).forEach(i -> rows.add(claw(turn + i, "w" + i)));
    }
    IntStream.range(0, 2001).forEach(i -> rows.add(claw("long-" + i, "one")));
    sender.decide(rows, Priority.BULK, LONG, new Collector<>(rows.size(), () -> {}));
    runFor(10);

    assertThat(arrived).map(request -> request.ids().size()).containsExactly(2000, 200, 2000);
    assertThat(arrived.get(1).ids()).startsWith("first-1000").endsWith("second-1099");
    arrived.getLast().answer(arrived.getLast().issued());
    runFor(10);
    assertThat(arrived.getLast().ids()).containsExactly("long-2000");
  }

  private static Decision claw(String id, String worker) {
    return new Decision(
        id, worker, Kind.CLAWBACK, 1, "EUR", "bank-0", "A" + worker, null, null, "of-" + worker);
  }

  private Collector<DecisionResult> cashOut(String id, Duration patience) {
    var collector = new Collector<DecisionResult>(1, () -> {});
    sender.decide(List.of(decision(id)), Priority.INSTANT, patience, collector);
    return collector;
  }

  private static Decision decision(String id) {
    return new Decision(id, "w", Kind.PAY, 1, "EUR", "bank-0", "A1", null, null, null);
  }

  private void makeRoom(int requests) {
    room = requests;
    awaitingRoom.forEach(loop::execute);
    awaitingRoom.clear();
    runFor(1);
  }

  private void runFor(int millis) {
    clock.runFor(Duration.ofMillis(millis));
  }

  private Optional<HttpResult> health(Request request) {
    return Optional.of(
        new HttpResult.Answered(
            Response.json(
                out -> {
                  out.writeBooleanField("leader", request.server().getHost().equals(leader));
                  out.writeStringField("standing", leader.isEmpty() ? "none" : "following");
                })));
  }

  private final class Connections implements HttpClient {
    @Override
    public void send(Request request, Consumer<HttpResult> done) {
      room--;
      fromBacklog.add(request.headers().containsKey(Request.BACKLOG_HEADER));
      List<String> ids = Json.parse(request.body()).list("decisions", each -> each.text("id"));
      arrived.add(new Arrived(request.server().getHost(), ids, done));
    }

    @Override
    public boolean isBackedUp(URI server, boolean bulk, Runnable cleared) {
      if (room <= 0) {
        awaitingRoom.add(cleared);
      }
      return room <= 0;
    }

    @Override
    public void prepare(URI server) {
      prepared.add(server.getHost());
    }

    @Override
    public Loop loop() {
      return loop;
    }

    @Override
    public void close() {}
  }
}
