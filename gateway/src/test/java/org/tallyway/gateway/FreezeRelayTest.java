package org.tallyway.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.ledgerapi.ShardFreezes.Lack;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;

class FreezeRelayTest {
  /** Each shard's. */
  private final List<Lack> lacks = new ArrayList<>(List.of(Lack.RESUMED, Lack.RESUMED));

  /** Runs after the last shard has answered, and before the gateway reads that. */
  private Runnable onceAnswered = () -> {};

  @Test
  void neitherTheLogsWordNorItsSilenceEndsALedgersDoubtOfItsFreezes() {
    var clock = new SimulatedClock();
    SimulatedLoop loop = clock.newLoop();
    var relay = new FreezeRelay(loop, shards());
    loop.execute(() -> relay.start(Duration.ofSeconds(1)));
    List<Boolean> partial = new ArrayList<>();

    clock.runFor(Duration.ofHours(1));
    relay.relay(Freezes.NONE, "", answer -> partial.add(answer.partial()));

    assertThat(lacks).containsOnly(Lack.RESUMED);
    assertThat(partial).containsExactly(true);
  }

  @Test
  void aShardThatIsSureOfItsFreezesEndsAnothersDoubt() {
    lacks.set(1, Lack.NONE);
    var relay = new FreezeRelay(new SimulatedClock().newLoop(), shards());
    List<Boolean> partial = new ArrayList<>();

    relay.relay(Freezes.NONE, "", answer -> partial.add(answer.partial()));

    assertThat(lacks).containsOnly(Lack.NONE);
    assertThat(partial).containsExactly(false);
  }

  @Test
  void itsWordFromBeforeAStandstillOfTheGatewayDoesNot() {
    lacks.set(1, Lack.NONE);
    var clock = new SimulatedClock();
    var relay = new FreezeRelay(clock.newLoop(), shards());
    onceAnswered =
        () -> {
          clock.runFor(Duration.ofSeconds(20));
          lacks.set(1, Lack.RESUMED);
        };

    relay.relay(Freezes.NONE, "", _ -> {});

    assertThat(lacks).containsOnly(Lack.RESUMED);
  }

  /** The relay makes only one of the ledger's calls. */
  @SuppressWarnings("unchecked")
  private LedgerApi shards() {
    return (LedgerApi)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {LedgerApi.class},
            (_, method, given) -> {
              if (method.getName().equals("freezes")) {
                int shard = (int) given[0];
                if (((ShardFreezes.Offer) given[1]).mends() != Lack.NONE) {
                  lacks.set(shard, Lack.NONE);
                }
                Lack lack = lacks.get(shard);
                if (shard == 1) {
                  onceAnswered.run();
                }
                ((Consumer<Optional<ShardFreezes>>) given[2])
                    .accept(
                        Optional.of(
                            new ShardFreezes(
                                Freezes.NONE, lack, lack == Lack.NONE, ShardFreezes.Granted.NONE)));
              }
              return lacks.size();
            });
  }
}
