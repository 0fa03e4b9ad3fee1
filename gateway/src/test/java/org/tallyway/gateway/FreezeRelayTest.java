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
  private Lack lack = Lack.RESUMED;
  private boolean logWorks;

  @Test
  void aRestoredLedgerWaitsForTheLogWhichMayHaveAFreeze() {
    var clock = new SimulatedClock();
    SimulatedLoop loop = clock.newLoop();
    var relay = new FreezeRelay(loop, onlyShard());
    loop.execute(() -> relay.start(Duration.ofSeconds(1), done -> done.accept(logWorks)));

    clock.runFor(Duration.ofHours(1));
    logWorks = true;
    clock.runFor(Duration.ofSeconds(4));
    assertThat(lack).isEqualTo(Lack.RESUMED);

    clock.runFor(Duration.ofSeconds(4));
    assertThat(lack).as("once a working log has sent none").isEqualTo(Lack.NONE);
  }

  @Test
  void aRestoredLedgerDoesNotTakeTheWordOfALogThatMayBeRestoredToo() {
    var relay = new FreezeRelay(new SimulatedClock().newLoop(), onlyShard());

    relay.relay(Freezes.NONE, true, "", _ -> {});
    assertThat(lack).isEqualTo(Lack.RESUMED);

    relay.relay(Freezes.NONE, false, "", _ -> {});
    assertThat(lack).isEqualTo(Lack.NONE);
  }

  @Test
  void anAnswerIsPartialOnlyIfNeitherTheLogNorAShardIsSure() {
    var relay = new FreezeRelay(new SimulatedClock().newLoop(), onlyShard());
    List<Boolean> partial = new ArrayList<>();

    for (boolean logMayBeBehind : List.of(true, false, true)) {
      relay.relay(Freezes.NONE, logMayBeBehind, "", answer -> partial.add(answer.partial()));
    }

    assertThat(partial).containsExactly(true, false, false);
  }

  /** The relay makes only one of the ledger's calls. */
  @SuppressWarnings("unchecked")
  private LedgerApi onlyShard() {
    return (LedgerApi)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {LedgerApi.class},
            (_, method, given) -> {
              if (method.getName().equals("freezes")) {
                lack = ((ShardFreezes.Offer) given[1]).mends() == Lack.NONE ? lack : Lack.NONE;
                ((Consumer<Optional<ShardFreezes>>) given[2])
                    .accept(
                        Optional.of(
                            new ShardFreezes(
                                Freezes.NONE, lack, lack == Lack.NONE, ShardFreezes.Granted.NONE)));
              }
              return 1;
            });
  }
}
