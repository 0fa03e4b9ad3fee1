package org.tallyway.log.intake;

import java.util.Arrays;
import java.util.BitSet;
import org.tallyway.runtime.http.ResultSink;

/**
 * One call's sink, which is told {@code taken} when the last of its rows has left the door. Used on
 * the call's loop.
 */
final class Replies {
  private final ResultSink<Answer> sink;
  private final BitSet inside = new BitSet();

  Replies(Call call) {
    sink = call.sink();
    inside.set(0, call.rows().size());
  }

  /** Answers a row that makes no more work. */
  void end(int row, Answer answer) {
    tell(row, answer);
    leave(row);
  }

  /** Answers a row that may still be on its way to a gateway. */
  void tell(int row, Answer answer) {
    sink.put(row, answer);
  }

  /** The row holds up no other from now on. A second call does nothing. */
  void leave(int row) {
    if (inside.get(row)) {
      inside.clear(row);
      if (inside.isEmpty()) {
        sink.taken();
      }
    }
  }

  /** The sink for a call that has only these rows. */
  ResultSink<Answer> of(int[] rows) {
    return new ResultSink<>() {
      @Override
      public void put(int index, Answer answer) {
        end(rows[index], answer);
      }

      @Override
      public void taken() {
        Arrays.stream(rows).forEach(Replies.this::leave);
      }
    };
  }
}
