package org.tallyway.cli.pay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdNumbersTest {
  private static final int IDS = 1_000_000;

  @Test
  void moreIdsThanTheHeapCouldHoldKeepTheirNumbers(@TempDir Path scratch) throws IOException {
    Process small =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-Djava.io.tmpdir=" + scratch,
                "-cp",
                System.getProperty("java.class.path"),
                IdNumbersTest.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(small.getInputStream().readAllBytes(), UTF_8)).contains(IDS + " kept");
    assertThat(scratch).isEmptyDirectory();
  }

  public static void main(String[] arguments) {
    var numbers = new IdNumbers();
    LongStream.range(0, IDS).forEach(n -> numbers.putIfAbsent("id-" + n, n));
    long kept =
        LongStream.range(0, IDS).filter(n -> numbers.get("id-" + n).orElse(-1) == n).count();
    System.out.println(kept + " kept");
  }
}
