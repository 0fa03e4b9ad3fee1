package org.tallyway.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.SimpleFormatter;
import org.junit.jupiter.api.Test;

class LogRationTest {
  private final AtomicLong now = new AtomicLong();
  private final SimpleFormatter formatter = new SimpleFormatter();
  private final LogRation ration = new LogRation(formatter, now::get);

  @Test
  void aFloodOfOneClassIsBoundedCountedAndSilencesNoOther() {
    long written = 0;
    int leftOut = 0;
    for (int i = 0; i < 10_000; i++) {
      LogRecord line = line("flooded");
      if (ration.isLoggable(line)) {
        written += formatter.format(line).length();
      } else {
        leftOut++;
      }
    }
    assertThat(written).isBetween(100_000L, 200_000L);
    assertThat(ration.isLoggable(line("other"))).isTrue();

    now.addAndGet(Duration.ofMinutes(10).toNanos());
    LogRecord later = line("flooded");
    assertThat(ration.isLoggable(later)).isTrue();
    assertThat(later.getMessage()).startsWith("(" + leftOut + " earlier lines left out)");
  }

  private static LogRecord line(String source) {
    var line = new LogRecord(Level.WARNING, "A call failed.");
    line.setLoggerName(source);
    line.setThrown(new IllegalStateException());
    return line;
  }
}
