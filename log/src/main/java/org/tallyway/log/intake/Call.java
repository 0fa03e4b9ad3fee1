package org.tallyway.log.intake;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Origin;
import org.tallyway.log.link.Purpose;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.ResultSink;

/**
 * Decisions that came in one request, or in single requests that one loop read together.
 *
 * @param loop where the sink is used
 * @param wantsReceipts whether a payout's answer must have its receipt
 * @param deadline when a payout is told how far it has come. Until then it may wait for a window.
 * @param sink gets one answer for each row. It is told {@code taken} once no row holds up others.
 */
public record Call(
    Loop loop,
    Step step,
    Origin origin,
    Urgency urgency,
    boolean wantsReceipts,
    long deadline,
    List<Decision> rows,
    ResultSink<Answer> sink) {

  /** What the lane's leader is to do. The order is part of the peers' format. */
  public enum Step {
    /** Give each row its receipt, and pay nothing. */
    RECEIPT,
    /** Log each row, and take it to its bank. One that has a ref is left to the backlog. */
    PAY,
    /**
     * Log each row as a payout, and send nothing yet. An id that had its slot already gets no
     * receipt, since only the book can allow that.
     */
    LOG,
    /** As {@link #PAY}, for rows that {@link #LOG} has just found new. Refs are judged. */
    SEND;

    boolean pays() {
      return this == PAY || this == SEND;
    }

    Purpose purpose() {
      return this == RECEIPT ? Purpose.RECEIPT : Purpose.PAYOUT;
    }
  }

  /** The same caller's wish for other rows. */
  public Call with(Step next, List<Decision> others, ResultSink<Answer> to) {
    return new Call(loop, next, origin, urgency, wantsReceipts, deadline, others, to);
  }

  List<Decision> rowsAt(int[] places) {
    List<Decision> some = new ArrayList<>(places.length);
    for (int place : places) {
      some.add(rows.get(place));
    }
    return some;
  }

  Priority priority() {
    return Priority.of(urgency);
  }

  Duration timeLeft() {
    return Duration.ofNanos(Math.max(0, deadline - loop.nanoTime()));
  }
}
