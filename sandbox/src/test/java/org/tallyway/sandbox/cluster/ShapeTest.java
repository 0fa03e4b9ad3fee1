package org.tallyway.sandbox.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.ceremony.Terms;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

class ShapeTest {
  @Test
  void eachOfThreeSitesGetsAPinnedWatch(@TempDir Path directory) throws IOException {
    List<String> sites = List.of("127.0.0.2", "127.0.0.3", "127.0.0.4");
    var shape = new Shape(7000, 1, 1, 1, 1, 2, 3, 2);

    Trust founded =
        LocalCluster.create(
            directory,
            shape,
            new Hosts(sites, Map.of(Role.WATCH, sites)),
            Terms.standard(Timing.DEFAULT));

    assertThat(Shape.of(founded)).isEqualTo(shape);
    assertThat(founded.group(Role.WATCH, 0).stream().map(watch -> watch.httpAddress().host()))
        .containsExactlyElementsOf(sites);
    PartyDirectory payments = PartyDirectory.within(directory, Rehearsal.PAYMENTS);
    assertThat(NodeConfig.load(payments, "ledger-0-0").settings().pinnedWatches()).hasSize(3);
    assertThatThrownBy(() -> new Growth(directory, new Shape(7000, 1, 1, 1, 1, 2, 4, 2)))
        .hasMessageContaining("--watches 3, which are fixed");
  }
}
