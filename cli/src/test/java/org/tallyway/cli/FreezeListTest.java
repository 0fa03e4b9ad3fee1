package org.tallyway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreezeListTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "99, 3"})
  void aListThatMayLackAFreezeSaysSoAndExitsWith3(int incomplete, int exit, @TempDir Path dir)
      throws IOException {
    var asked = new AtomicInteger();
    String said =
        StandInLog.run(
            exit,
            dir,
            _ ->
                "{\"freezes\": [], \"complete\": %s}"
                    .formatted(asked.getAndIncrement() >= incomplete),
            "freeze",
            "--list");

    assertThat(said.contains("more may be frozen")).isEqualTo(exit == 3);
  }
}
