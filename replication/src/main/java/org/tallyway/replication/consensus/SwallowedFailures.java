package org.tallyway.replication.consensus;

import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.tallyway.runtime.Halt;

/** MicroRaft logs a task that throws and goes on, half changed. This halts the node instead. */
final class SwallowedFailures extends Handler {
  /** Held here because the JDK forgets the settings of a logger that nobody refers to. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("io.microraft");

  private SwallowedFailures() {}

  static void haltOnThem() {
    LIBRARY_LOG.setLevel(Level.SEVERE);
    LIBRARY_LOG.addHandler(new SwallowedFailures());
  }

  @Override
  public void publish(LogRecord record) {
    if (record.getThrown() != null) {
      throw Halt.because(record.getMessage(), record.getThrown());
    }
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}
