package org.tallyway.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class NodeLockTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyASuccessorThatHoldsTheSameLockHasTheSamePlace(@TempDir Path home) {
    assertThat(placeOfAProcessIn(home.resolve("party")))
        .isEqualTo(placeOfAProcessIn(home.resolve("party")))
        .isNotEqualTo(placeOfAProcessIn(home.resolve("copy")));
  }

  private static String placeOfAProcessIn(Path directory) {
    var files = new PartyDirectory(directory);
    try (var _ = NodeLock.acquire(files, "gateway-0")) {
      return NodeLock.place(files, "gateway-0");
    }
  }
}
