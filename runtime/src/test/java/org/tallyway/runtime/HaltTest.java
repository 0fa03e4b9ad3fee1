package org.tallyway.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HaltTest {
  @Test
  void aProcessOutlivesTheFailureOfAnExcusedThreadAndOfNoOther() throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Node.class.getName())
            .redirectErrorStream(true)
            .start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).isEqualTo(Halt.EXIT_CODE);
    assertThat(said).contains("outlived practice").doesNotContain("outlived real");
  }

  static final class Node {
    public static void main(String[] args) {
      Halt.install();
      Halt.excuseIf(_ -> Thread.currentThread().getName().equals("practice"));
      try (var loops = new EventLoops()) {
        for (String name : new String[] {"practice", "real"}) {
          Loop loop = loops.newLoop(name);
          loop.execute(() -> Halt.check(false, "a test says so"));
          CompletableFuture.runAsync(() -> {}, loop).join();
          System.out.println("outlived " + name);
        }
      }
    }

    private Node() {}
  }
}
