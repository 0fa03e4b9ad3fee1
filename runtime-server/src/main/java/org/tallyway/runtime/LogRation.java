package org.tallyway.runtime;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.logging.Filter;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/**
 * Rations what each class writes to a node's log, libraries' classes included. So whatever an
 * outsider can make a node complain of, it cannot fill the disk or drown out other classes' lines.
 */
final class LogRation implements Filter {
  private static final long BURST_CHARS = 128 << 10;

  /** That is 9 MB a day. */
  private static final long NANOS_FOR_CHAR = 10_000_000;

  private static final class Source {
    /** When its lines so far would have been written, had they come at the steady rate. */
    long paidUntil;

    long leftOut;

    Source(long now) {
      paidUntil = now;
    }
  }

  private final Formatter formatter;
  private final LongSupplier nanoTime;
  private final Map<String, Source> sources = new HashMap<>();

  LogRation(Formatter formatter, LongSupplier nanoTime) {
    this.formatter = formatter;
    this.nanoTime = nanoTime;
  }

  static void install() {
    for (Handler handler : Logger.getLogger("").getHandlers()) {
      handler.setFilter(new LogRation(handler.getFormatter(), System::nanoTime));
    }
  }

  @Override
  public synchronized boolean isLoggable(LogRecord line) {
    if (Thread.currentThread().getName().startsWith(Standby.THREADS)
        && !line.getLevel().equals(Level.SEVERE)) {
      return false;
    }
    long now = nanoTime.getAsLong();
    Source source =
        sources.computeIfAbsent(line.getLoggerName() + line.getLevel(), _ -> new Source(now));
    long debt = Math.max(0, source.paidUntil - now);
    if (debt >= BURST_CHARS * NANOS_FOR_CHAR) {
      source.leftOut++;
      return false;
    }
    if (source.leftOut > 0) {
      line.setMessage("(" + source.leftOut + " earlier lines left out) " + line.getMessage());
      source.leftOut = 0;
    }
    source.paidUntil = now + debt + formatter.format(line).length() * NANOS_FOR_CHAR;
    return true;
  }
}
