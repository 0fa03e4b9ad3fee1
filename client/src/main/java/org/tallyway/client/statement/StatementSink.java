package org.tallyway.client.statement;

import java.io.IOException;
import java.util.List;

/** Takes a statement as it is verified, one entry at a time. */
public interface StatementSink {
  /** Comes first, with the counts that the entries are checked against. */
  default void begin(AccountHistory history) throws IOException {}

  void entry(StatementEntry entry) throws IOException;

  /** Comes last. Until then, nothing is known about whether the list is whole. */
  default void end(Verdict verdict) throws IOException {}

  /** A sink that feeds all of {@code sinks}. */
  static StatementSink all(List<StatementSink> sinks) {
    return new StatementSink() {
      @Override
      public void begin(AccountHistory history) throws IOException {
        for (StatementSink sink : sinks) {
          sink.begin(history);
        }
      }

      @Override
      public void entry(StatementEntry entry) throws IOException {
        for (StatementSink sink : sinks) {
          sink.entry(entry);
        }
      }

      @Override
      public void end(Verdict verdict) throws IOException {
        for (StatementSink sink : sinks) {
          sink.end(verdict);
        }
      }
    };
  }
}
