package org.tallyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Host;

/** Forces what the drawn faults reach only on rare seeds. */
class RulingsTest {
  private static final Duration RUN = Duration.ofSeconds(6);

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void aPaymentThatTheLedgerForgotIsRuledExecutedAndIsNotMadeAgain(long seed) {
    Simulation.Result result = Simulation.runPlanted(seed, new ForgottenPayments(), RUN, _ -> {});

    assertThat(result.breaches()).isEmpty();
    assertThat(result.counts()).containsKeys("resumed a shard", "ruled EXECUTED");
  }

  /** Puts the whole ledger back to before most of the run's payments, and nothing else fails. */
  private static final class ForgottenPayments implements Simulation.Defect {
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
