package org.tallyway.simulator;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.stream.Stream;
import org.tallyway.runtime.Halt;

/** Sends what the nodes log to the journal of the run on that thread. An error is a breach. */
final class NodeLogs extends Handler {
  private static final ThreadLocal<Journal> RUN = new InheritableThreadLocal<>();
  private static final Logger HALTS = Logger.getLogger(Halt.class.getName());

  static {
    Logger root = Logger.getLogger("");
    Stream.of(root.getHandlers()).forEach(root::removeHandler);
    root.addHandler(new NodeLogs());
    root.setLevel(Level.WARNING);
    HALTS.setLevel(Level.ALL);
  }

  private NodeLogs() {}

  static void sendTo(Journal journal) {
    RUN.set(journal);
  }

  static String stackOf(Throwable failure) {
    var text = new StringWriter();
    failure.printStackTrace(new PrintWriter(text));
    return text.toString();
  }

  @Override
  public void publish(LogRecord record) {
    String message = new SimpleFormatter().formatMessage(record);
    if (record.getLevel().equals(Level.SEVERE) || HALTS.getName().equals(record.getLoggerName())) {
      RUN.get()
          .breach(
              Promise.NO_HALT,
              record.getThrown() == null ? message : message + ": " + stackOf(record.getThrown()));
    } else {
      RUN.get().note("warning", message);
    }
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}
