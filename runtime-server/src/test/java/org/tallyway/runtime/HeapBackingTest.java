package org.tallyway.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HeapBackingTest {
  @Test
  void theFirstHeapIsInMemoryBeforeAnythingUsesIt() throws Exception {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms256m",
                "-XX:+UseG1GC",
                "-Dtallyway.firstHeap=true",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                IdleNode.class.getName())
            .redirectErrorStream(true)
            .start();

    String said = new String(node.getInputStream().readAllBytes(), UTF_8);

    assertThat(node.waitFor()).as(said).isZero();
    assertThat(Long.parseLong(said.replaceAll("(?s).*RssAnon:\\s*(\\d+) kB.*", "$1")))
        .as(said)
        .isGreaterThan(256 << 10);
  }

  static final class IdleNode {
    private IdleNode() {}

    public static void main(String[] arguments) throws Exception {
      HeapBacking.fillIfAsked();
      for (Thread thread : Thread.getAllStackTraces().keySet()) {
        if (thread.getName().equals("heap-backing")) {
          thread.join();
        }
      }
      System.out.print(Files.readString(Path.of("/proc/self/status")));
    }
  }
}
