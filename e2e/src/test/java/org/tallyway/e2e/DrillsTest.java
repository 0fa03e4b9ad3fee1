package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.crooked.Cheat;

/** Each drill needs a cluster of its own, so one runs unless {@code -Ddrills=all} is given. */
class DrillsTest {
  static Stream<Cheat> cheats() {
    return "all".equals(System.getProperty("drills"))
        ? Arrays.stream(Cheat.values())
        : Stream.of(Cheat.HIDE_ENTRY);
  }

  @ParameterizedTest
  @MethodSource("cheats")
  void aCheatCostsTheBond(Cheat cheat, @TempDir Path directory) throws Exception {
    try (var shell = new Shell(Cluster.LAUNCHER, directory)) {
      JsonValue finding = shell.run("drill", Codes.of(cheat), "--json").expect(0).json();

      assertThat(finding.number("forfeited")).isPositive();
      assertThat(finding.number("transfers")).isPositive();
    }
  }
}
