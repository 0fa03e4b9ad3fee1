package org.tallyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallyway.gateway.board.BoardView;
import org.tallyway.protocol.amendment.Amendments;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.board.Status;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Request;
import org.tallyway.simulator.clients.Amender;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Host;

class GrowthTest {
  /** Too few to form a quorum, and they leave too few that do not know. */
  private static final int KNOWING = 4;

  private static final int FIXED_SEEDS = 8;

  @Test
  void everyPromiseHoldsWhileShardsAreAddedAndSeatsChange() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, FIXED_SEEDS)
            .parallel()
            .mapToObj(seed -> Simulation.runGrowing(seed, _ -> {}))
            .toList();

    assertThat(results)
        .allSatisfy(
            result ->
                assertThat(result.breaches())
                    .as("scripts/simulate %d --grow --trace", result.seed())
                    .isEmpty());
    assertThat(results.stream().flatMap(result -> result.counts().keySet().stream()))
        .contains("granted by a first shard", "granted by an added shard", "a newcomer serves");
  }

  @Test
  void everyPromiseHoldsWhileLanesAreAdded() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, FIXED_SEEDS / 2)
            .parallel()
            .mapToObj(seed -> Simulation.runAddingLanes(seed, _ -> {}))
            .toList();

    assertThat(results)
        .allSatisfy(
            result ->
                assertThat(result.breaches())
                    .as("scripts/simulate %d --lanes --trace", result.seed())
                    .isEmpty())
        .anyMatch(result -> result.counts().containsKey("issued by an added lane"));
  }

  @Test
  void aGatewayThatClaimsByAnOlderMapThanItsStatusIsCaught() {
    assertThat(Simulation.runPlanted(1, new OldMap(), Duration.ofSeconds(18), _ -> {}).breaches())
        .anyMatch(
            breach ->
                breach.promise() == Promise.PAID_ONCE
                    && breach.detail().contains("two shards granted"));
  }

  @Test
  void soundGatewaysAnswerTheSameRepeatsHarmlessly() {
    Simulation.Result result =
        Simulation.runPlanted(1, new Repeating(), Duration.ofSeconds(18), _ -> {});

    assertThat(result.breaches()).isEmpty();
    assertThat(result.counts()).containsKey("granted by an added shard");
  }

  @Test
  void theBoardComesBackFromAPowerCutThatOnlySomeNodesMetKnowingOfANewParty() {
    Simulation.Result result =
        Simulation.runPlanted(1, new PowerCut(), Duration.ofSeconds(10), _ -> {});

    assertThat(result.breaches()).isEmpty();
    assertThat(result.counts()).containsKey("the power is cut");
  }

  /** The old node and three others have saved the amendment, and three have not. */
  private static final class PowerCut implements Simulation.Defect {
    @Override
    public void begin(Cluster cluster, Dice dice, Journal journal) {
      List<Host> board = cluster.group(Role.BOARD, 0);
      var restored = new AtomicBoolean();
      new Amender(cluster, dice, journal, (_, _) -> restored.get())
          .replace(
              0,
              newcomer -> {
                journal.note("the power is cut", newcomer);
                board.subList(0, KNOWING).forEach(host -> host.hear(cluster.deployment().trust()));
                board.forEach(host -> host.crash(true));
                board.forEach(Host::start);
                restored.set(true);
              });
    }
  }

  @Test
  void withNoFaultNoStepDelaysACashOut() {
    var calm = new Calm();
    Simulation.Result result = Simulation.runPlanted(1, calm, Duration.ofSeconds(30), _ -> {});

    assertThat(result.breaches()).isEmpty();
    assertThat(result.counts())
        .containsEntry("a newcomer serves", 2L)
        .containsKey("granted by an added shard");
    List<Duration> waits = calm.timer.waits();
    assertThat(waits).hasSizeGreaterThan(50).allMatch(wait -> wait.toMillis() < 1000);
  }

  /** The second newcomer can join only if the term that the first leaver opened has been ended. */
  private static final class Calm extends Growth {
    final CashOutTimer timer = new CashOutTimer();

    @Override
    List<Consumer<Runnable>> plan(Cluster cluster, Amender amender, Dice dice) {
      return List.of(
          replacing(1, amender), next -> amender.addShards(4, next), replacing(6, amender));
    }

    @Override
    public HttpClient http(String host, HttpClient client) {
      return timer.timing(client);
    }
  }

  /**
   * Two shards grant a slot only if its receipt meets both a misled gateway and a sound one, so
   * each request for payment is later repeated at every gateway.
   */
  private static class Repeating extends Growth {
    private static final Duration LATER = Duration.ofMillis(200);

    private List<Node> gateways = List.of();

    @Override
    public void plant(Cluster cluster) {
      gateways = cluster.deployment().trust().nodes(Role.GATEWAY);
    }

    @Override
    public HttpClient http(String host, HttpClient client) {
      return DefectsTest.around(
          client,
          (request, done) -> {
            client.send(request, done);
            if (DefectsTest.pays(request)) {
              for (Node gateway : gateways) {
                var copy =
                    new Request(
                        request.method(),
                        gateway.url(),
                        request.path(),
                        request.headers(),
                        request.body(),
                        request.timeout());
                client.loop().schedule(LATER, () -> client.send(copy, _ -> {}));
              }
            }
          });
    }
  }

  /**
   * Neither the first shards nor the first gateway hear of the new map, and its status hides it.
   */
  private static final class OldMap extends Repeating {
    private boolean planted;

    @Override
    boolean hears(Host host, Change change) {
      return !isOfFirstShards(host) && !host.name().equals("gateway-0-0");
    }

    @Override
    public BoardView outlook(BoardView outlook) {
      if (planted) {
        return outlook;
      }
      planted = true;
      return (BoardView)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {BoardView.class},
              (_, method, arguments) ->
                  method.getName().equals("status")
                      ? outlook.status().map(OldMap::unamended)
                      : method.invoke(outlook, arguments));
    }

    private static Status unamended(Status real) {
      return new Status(
          real.height(),
          real.blockHash(),
          real.timeMs(),
          real.utcMs(),
          real.standing(),
          real.bondNumber(),
          real.bond(),
          real.balancesHash(),
          real.keys(),
          real.lanes(),
          real.convictions(),
          real.notices(),
          real.openDemands(),
          Amendments.NONE);
    }
  }
}
