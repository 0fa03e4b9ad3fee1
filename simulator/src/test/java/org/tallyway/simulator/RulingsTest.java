package org.tallyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.simulator.clients.Engine;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Host;

/** Forces what the drawn faults reach only on rare seeds. */
class RulingsTest {
  private static final Duration RUN = Duration.ofSeconds(6);

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void aPaymentThatTheLedgerForgotIsRuledExecutedAndIsNotMadeAgain(long seed) {
    Simulation.Result result = Simulation.runPlanted(seed, new PresentedAgain(), RUN, _ -> {});

    assertThat(result.breaches()).isEmpty();
    assertThat(result.counts())
        .containsKeys("resumed a shard", "ruled EXECUTED")
        .doesNotContainKeys("a shard may lack cancellations", "a shard may lack freezes");
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void aCancellationThatOnlyTheFeedShowedOutlastsARulingOfNotExecuted(long seed) {
    Simulation.Result result =
        Simulation.runPlanted(seed, new UnheardCancellations(), RUN, _ -> {});

    assertThat(result.breaches()).isEmpty();
    assertThat(result.counts()).containsKey("cancellation outlasted a ruling");
  }

  @Test
  void aDiskThatHasJustBeenEmptiedCanBeKeptForARollback() {
    var emptied =
        new Simulation.Defect() {
          @Override
          public void begin(Cluster cluster, Dice dice, Journal journal) {
            Host watch =
                cluster.hosts().stream()
                    .filter(host -> host.node().role() == Role.WATCH)
                    .findFirst()
                    .orElseThrow();
            watch.crash(false);
            watch.replaceDisk(false);
            watch.keepForRollback().run();
            watch.start();
          }
        };

    assertThat(Simulation.runPlanted(1, emptied, Duration.ofSeconds(1), _ -> {}).breaches())
        .isEmpty();
  }

  /**
   * Until the rollback, the engine's cancellations arrive and get no answer, and its payments do
   * not arrive. From then until the rulings are over, only its payments arrive.
   */
  private static final class UnheardCancellations extends ForgottenPayments
      implements Simulation.CancellingAll {
    private boolean rolledBack;
    private boolean ruled;

    @Override
    public void begin(Cluster cluster, Dice dice, Journal journal) {
      super.begin(cluster, dice, journal);
      cluster.newLoop().schedule(Duration.ofSeconds(5), () -> rolledBack = true);
      cluster.newLoop().schedule(Duration.ofSeconds(22), () -> ruled = true);
    }

    @Override
    public HttpClient http(String host, HttpClient client) {
      return !Engine.HOSTS.contains(host)
          ? client
          : new HttpClient() {
            @Override
            public void send(Request request, Consumer<HttpResult> done) {
              boolean cancels = request.path().startsWith("/v1/cancellations");
              boolean lost =
                  cancels ? !ruled : request.path().startsWith("/v1/payments") && !rolledBack;
              if (!lost) {
                client.send(request, done);
                return;
              }
              if (cancels && !rolledBack) {
                client.send(request, _ -> {});
              }
              loop()
                  .schedule(
                      Duration.ofSeconds(1), () -> done.accept(new HttpResult.Unknown("lost")));
            }

            @Override
            public Loop loop() {
              return client.loop();
            }

            @Override
            public void close() {}
          };
    }
  }

  /**
   * A forgotten payment is listed for a ruling only if it is presented again before the bank's
   * statement settles it. So every payment is, each second, until the person has begun to rule.
   */
  private static final class PresentedAgain extends ForgottenPayments {
    private final List<Request> payments = new ArrayList<>();
    private boolean rolledBack;
    private boolean ruling;

    @Override
    public void begin(Cluster cluster, Dice dice, Journal journal) {
      super.begin(cluster, dice, journal);
      Runnable ruled = journal.owe(Promise.PROGRESS, "a ruling");
      Loop loop = cluster.newLoop();
      HttpClient http = cluster.http("repeater", loop);
      loop.schedule(Duration.ofSeconds(5), () -> rolledBack = true);
      loop.every(
          Duration.ofSeconds(1),
          () -> {
            if (ruling) {
              ruled.run();
            } else if (rolledBack) {
              payments.forEach(payment -> http.send(payment, _ -> {}));
            }
          });
    }

    @Override
    public HttpClient http(String host, HttpClient client) {
      return new HttpClient() {
        @Override
        public void send(Request request, Consumer<HttpResult> done) {
          if (!rolledBack && request.path().equals("/v1/payments")) {
            payments.add(request);
          }
          ruling |= request.path().startsWith("/v1/doubts/") && host.equals("steward");
          client.send(request, done);
        }

        @Override
        public Loop loop() {
          return client.loop();
        }

        @Override
        public void close() {
          client.close();
        }
      };
    }
  }

  /** Puts the whole ledger back to before most of the run's payments, and nothing else fails. */
  private static class ForgottenPayments implements Simulation.Defect {
    @Override
    public void begin(Cluster cluster, Dice dice, Journal journal) {
      List<Host> ledger =
          cluster.hosts().stream().filter(host -> host.node().role() == Role.LEDGER).toList();
      Loop loop = cluster.newLoop();
      loop.schedule(
          Duration.ofSeconds(1),
          () -> {
            List<Runnable> putBack = ledger.stream().map(Host::keepForRollback).toList();
            loop.schedule(
                Duration.ofSeconds(4),
                () -> {
                  ledger.forEach(host -> host.crash(false));
                  putBack.forEach(Runnable::run);
                  ledger.forEach(Host::start);
                });
          });
    }
  }
}
