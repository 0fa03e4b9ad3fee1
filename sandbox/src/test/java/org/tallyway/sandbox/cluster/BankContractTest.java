package org.tallyway.sandbox.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.ceremony.BankContract;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.ceremony.Terms;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Trust;

class BankContractTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void newGatewaysAndBanksKeepTheClustersContract(BankContract chosen) throws IOException {
    // On two machines, so that no port here need be free.
    var hosts = new Hosts(List.of("127.0.0.2", "127.0.0.3"), Map.of());
    Trust founded =
        LocalCluster.create(
            directory, new Shape(7000, 1, 1, 1, 1, 2, 2, 1), hosts, Terms.standard(Timing.DEFAULT));
    chosen.setIn(directory, founded);

    new Growth(directory, new Shape(7000, 2, 1, 1, 1, 3, 2, 1)).prepare(Map.of());

    Trust grown = Trust.read(new PartyDirectory(directory).trust());
    PartyDirectory payments = PartyDirectory.within(directory, Rehearsal.PAYMENTS);
    assertThat(NodeConfig.load(payments, "gateway-1").settings().banks()).hasSize(3);
    assertThat(BankContract.values())
        .filteredOn(each -> each.holdsIn(directory, grown))
        .containsExactly(chosen);
  }
}
