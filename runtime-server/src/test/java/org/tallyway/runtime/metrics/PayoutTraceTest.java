package org.tallyway.runtime.metrics;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class PayoutTraceTest {
  @Test
  void notesFollowThePointsNamesUntilTheFileIsFull() {
    var file = ByteBuffer.allocate(4096 + 24);
    var trace = new PayoutTrace(file);

    trace.note(PayoutTrace.Point.LOGGED, 1, 77, 5);
    trace.note(PayoutTrace.Point.CLOSED, 1, 78, 6);

    String[] names = new String(file.array(), 0, 4096, US_ASCII).trim().split(" ", -1);
    assertThat(file.getLong(4096)).isEqualTo(77 << 8 | 1);
    assertThat(file.getLong(4104) >> 8).isEqualTo(5);
    assertThat(names[file.get(4104)]).isEqualTo("logged");
    assertThat(file.getLong(4112)).isZero();
  }
}
