package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.crooked.Cheat;
import org.tallyway.sandbox.drill.PartyScript;

/** Each drill needs a cluster of its own, so all but one run only with {@code -Pall}. */
@InParts(8)
class DrillsTest {
  @Test
  void hidingAnEntryCostsTheBond(@TempDir Path directory) throws Exception {
    play(Cheat.HIDE_ENTRY, directory);
  }

  @Tag("long")
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "HIDE_ENTRY")
  void everyOtherCheatCostsTheBond(Cheat cheat, @TempDir Path directory) throws Exception {
    play(cheat, directory);
  }

  @Tag("long")
  @ParameterizedTest
  @EnumSource
  void aLyingPartyDoesNoHarm(PartyScript script, @TempDir Path directory) throws Exception {
    try (var shell = new Shell(Cluster.LAUNCHER, directory)) {
      JsonValue finding = shell.run("drill", Codes.of(script), "--json").expect(0).json();

      assertThat(finding.number("lies")).isPositive();
      assertThat(finding.number("bond")).isPositive();
    }
  }

  private static void play(Cheat cheat, Path directory) throws Exception {
    try (var shell = new Shell(Cluster.LAUNCHER, directory)) {
      JsonValue finding = shell.run("drill", Codes.of(cheat), "--json").expect(0).json();

      assertThat(finding.number("forfeited")).isPositive();
      assertThat(finding.number("transfers")).isPositive();
    }
  }
}
