package org.tallyway.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.store.DiskAppendFile;

class MarkFilesTest {
  @Test
  void aTornWriteLeavesTheMarkBeforeButDamageFurtherBackLeavesNone(@TempDir Path disk)
      throws IOException {
    try (MarkFiles<Mark> files = open(disk)) {
      for (int index = 1; index <= 20; index++) {
        files.keep(new Mark(0, 7, index));
      }
    }
    byte[] whole = Files.readAllBytes(disk.resolve("a"));
    Files.write(disk.resolve("a"), Arrays.copyOf(whole, whole.length - 1));
    try (MarkFiles<Mark> files = open(disk)) {
      assertThat(files.latest()).contains(new Mark(0, 7, 19));
    }

    whole[whole.length / 2] ^= 1;
    Files.write(disk.resolve("a"), whole);
    try (MarkFiles<Mark> files = open(disk)) {
      assertThat(files.latest()).isEmpty();
    }
  }

  private static MarkFiles<Mark> open(Path disk) {
    return MarkFiles.ofWitness(
        DiskAppendFile.open(disk.resolve("a")), DiskAppendFile.open(disk.resolve("b")));
  }
}
