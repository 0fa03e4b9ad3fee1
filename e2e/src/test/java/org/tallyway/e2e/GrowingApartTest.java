package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.sandbox.cluster.LocalCluster;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shape;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.cluster.Shutdown;
import org.tallyway.sandbox.cluster.Throwaway;

/**
 * Two names for loopback stand for two machines, each with its own copy of the directory. So no
 * node or client can learn of a change but from the board.
 */
@Tag("long")
class GrowingApartTest {
  private static final String FIRST = "127.0.0.1";
  private static final String SECOND = "localhost";

  @TempDir Path scratch;
  private final Shape shape = Throwaway.onFreePorts(new Shape(7000, 2, 2, 2, 2));
  private Shell shell;

  @BeforeEach
  void found() throws Exception {
    shell = new Shell(Cluster.LAUNCHER, scratch);
    on(
            FIRST,
            "init sandbox --hosts %s,%s --place gateway=%s --replicas 2 --gateways 1 --port %d"
                .formatted(FIRST, SECOND, FIRST, shape.port()))
        .expect(0);
    new Shell(Path.of("/bin/cp"), scratch).run("-a", FIRST, SECOND).expect(0);
    on(SECOND, "up --host " + SECOND).expect(0);
    on(FIRST, "up --host " + FIRST).expect(0);
  }

  @AfterEach
  void stop() throws Exception {
    shell.close();
    Shutdown.kill(machine(FIRST));
    Shutdown.kill(machine(SECOND));
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void theLastMachineFinishesTheGrowthAndEveryoneFindsANewGateway() throws Exception {
    LocalCluster founded = machine(FIRST);
    var endpoints =
        Endpoints.of(founded.trust(), founded.token(Token.LOG), founded.token(Token.GATEWAY));
    var load = new SteadyLoad(() -> endpoints);
    try (load) {
      load.awaitProgress();
      String grow = "up --lanes 2 --shards 2 --banks 15 --host ";
      assertThat(on(FIRST, grow + FIRST).expect(0).err())
          .contains("Copy keys/banks/bank-14.key to");
      assertThat(on(SECOND, grow + SECOND).expect(0).err()).doesNotContain("every machine");
      assertThat(on(FIRST, "amend fetch").expect(0).out())
          .containsSubsequence("2 shards", "bank-14", "2 lanes", "spreads new payments");
      load.awaitProgress();

      on(FIRST, "init node gateway-1=%s:%d".formatted(FIRST, shape.port() + 501)).expect(0);
      on(FIRST, "up --host " + FIRST).expect(0);
      on(FIRST, "amend propose list-nodes payments").expect(0);
      on(FIRST, "amend sign amendment.json").expect(0);
      on(FIRST, "amend submit amendment.json").expect(0);
      URI newGateway = URI.create("http://%s:%d".formatted(FIRST, shape.port() + 501));
      Web.until("the engine pays through the new gateway", () -> hasPaid(newGateway));
      load.awaitProgress();
      LocalNode oldGateway = machine(FIRST).nodes(Role.GATEWAY).getFirst();
      oldGateway.process().orElseThrow().destroy();
      Web.until("the first gateway ends", () -> !oldGateway.running());
      load.awaitProgress();
    }

    Files.writeString(
        scratch.resolve("new.jsonl"),
        Payroll.decision("new-bank", "pay", "N1").replace("bank-3", "bank-14"));
    assertThat(on(SECOND, "payout new.jsonl").expect(0).json().text("outcome")).isEqualTo("paid");
    assertThat(
            Payroll.paidIds(
                founded.trust().nodes(Role.BANK).getFirst().url(), founded.token(Token.SANDBOX)))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(load.paidIds().stream(), Stream.of("new-bank")).toList());
  }

  private static boolean hasPaid(URI gateway) {
    return Web.metrics(gateway).entrySet().stream()
        .filter(series -> series.getKey().startsWith("tallyway_gateway_payments_total"))
        .anyMatch(series -> series.getValue() > 0);
  }

  private Shell.Output on(String host, String command) throws IOException, InterruptedException {
    return shell.run((command + " --dir " + host).split(" ", -1));
  }

  private LocalCluster machine(String host) {
    return new LocalCluster(scratch.resolve(host), Cluster.LAUNCHER, false, host);
  }
}
