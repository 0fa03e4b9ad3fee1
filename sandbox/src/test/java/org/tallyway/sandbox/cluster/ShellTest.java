package org.tallyway.sandbox.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShellTest {
  /** It counts its runs, of which the first two leave an outcome unknown. */
  private static final String COMMAND =
      "echo >>runs; n=$(($(wc -l <runs))); echo $n; [ $n -gt 2 ] && exit $0; exit 3";

  @ParameterizedTest
  @CsvSource({"600, 0, 0, 3", "600, 1, 1, 3", "0, 0, 3, 1"})
  void aCommandIsRepeatedOnlyWhileAnOutcomeIsUnknownAndTimeIsLeft(
      int seconds, int finalCode, int code, String runs, @TempDir Path directory) throws Exception {
    try (var shell = new Shell(Path.of("/bin/sh"), directory)) {
      Shell.Output last =
          shell.runUntilKnown(
              Duration.ofSeconds(seconds), "-c", COMMAND, String.valueOf(finalCode));

      assertThat(last.code()).isEqualTo(code);
      assertThat(last.out().strip()).isEqualTo(runs);
    }
  }
}
