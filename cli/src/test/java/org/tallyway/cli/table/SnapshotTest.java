package org.tallyway.cli.table;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTest {
  @Test
  void aFileThatGrowsWhileItIsReadIsRefused(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("table.csv"), "worker,account\n");
    try (var copy = new Snapshot(file)) {
      copy.requireAtRest("nothing was done");
      Files.writeString(file, "w-1,A1\n", StandardOpenOption.APPEND);

      assertThatThrownBy(() -> copy.requireAtRest("nothing was done"))
          .hasMessageContaining("changed while it was read");
    }
  }
}
