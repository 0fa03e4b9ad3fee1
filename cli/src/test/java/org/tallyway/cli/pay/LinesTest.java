package org.tallyway.cli.pay;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.json.JsonException;

class LinesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1 << 20})
  void anyEditorsFileGivesTheSameLinesHoweverItArrives(int bytesPerRead) throws IOException {
    String file = "\uFEFF1\r\n\r\n2\r3\n \t\n" + "4".repeat(300_000) + "\r\n5";

    assertThat(read(file.getBytes(UTF_8), bytesPerRead))
        .containsExactly("1:1", "3:2", "4:3", "6:The line is longer than 64 KiB.", "7:5");
  }

  @Test
  void utf16IsNamed() {
    assertThatThrownBy(() -> read("1\n".getBytes(UTF_16), 100)).hasMessageContaining("UTF-16");
  }

  private static List<String> read(byte[] file, int bytesPerRead) throws IOException {
    var lines =
        new Lines(
            new ByteArrayInputStream(file) {
              @Override
              public synchronized int read(byte[] into, int offset, int length) {
                return super.read(into, offset, Math.min(length, bytesPerRead));
              }
            });
    var read = new ArrayList<String>();
    while (lines.advance()) {
      try {
        read.add(lines.number() + ":" + lines.json().number());
      } catch (JsonException refused) {
        read.add(lines.number() + ":" + refused.detail());
      }
    }
    return read;
  }
}
