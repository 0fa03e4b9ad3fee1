package org.tallyway.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.gateway.pay.OrderResults;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.ledgerapi.FrameAnswer;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Exchange;

/**
 * Writes the answers to the batches that one loop pays, all of them together. Used on that loop.
 */
final class BatchAnswers {
  /**
   * How long news may wait for more. A result waits only if others have just left, and its batch
   * has more to come.
   */
  private static final Duration GATHERING = Duration.ofMillis(2);

  private final Loop loop;
  private final ResultCounts counts;
  private final Runnable onCrowding;
  private final List<Answer> unsent = new ArrayList<>();
  private Loop.@Nullable Timer timer;
  private boolean leaving;
  private boolean hasResults;
  private long resultsLeftAt;
  private int uncounted;
  private int ended;
  private final AtomicInteger inHand = new AtomicInteger();

  BatchAnswers(Loop loop, ResultCounts counts, Runnable onCrowding) {
    this.loop = loop;
    this.counts = counts;
    this.onCrowding = onCrowding;
    resultsLeftAt = loop.nanoTime() - GATHERING.toNanos();
  }

  /** Gives what takes the results of each of a request's frames. */
  List<OrderResults> open(Exchange call, List<BatchFrame> frames) {
    var answer = new Answer(call);
    List<OrderResults> parts = new ArrayList<>(frames.size());
    for (BatchFrame frame : frames) {
      answer.expect(FrameAnswer.row(parts.size(), 0), frame.toPay());
      parts.add(answer.new Part(FrameAnswer.row(parts.size(), 0)));
    }
    return parts;
  }

  /** How many payments of the log's requests this loop has. Any thread may ask. */
  int inHand() {
    return inHand.get();
  }

  private void sendAfterTurn() {
    if (!leaving) {
      leaving = true;
      loop.execute(this::send);
    }
  }

  private void sendSoon() {
    if (timer == null && !leaving) {
      timer = loop.schedule(GATHERING, this::send);
    }
  }

  private void send() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (hasResults) {
      resultsLeftAt = loop.nanoTime();
    }
    leaving = false;
    hasResults = false;
    counts.countExecuted(uncounted);
    uncounted = 0;
    inHand.addAndGet(-ended);
    ended = 0;
    unsent.forEach(answer -> answer.call.guard(answer::send));
    unsent.clear();
  }

  private final class Answer {
    private final Exchange call;
    private final FrameAnswer.Writer records = new FrameAnswer.Writer();
    private final BitSet missing = new BitSet();
    private final List<ServedBank> banks = new ArrayList<>(0);
    private boolean crowded;
    private boolean listed;

    Answer(Exchange call) {
      this.call = call;
    }

    void expect(int firstRow, BitSet positions) {
      positions.stream().forEach(position -> missing.set(firstRow + position));
      inHand.addAndGet(positions.cardinality());
    }

    private final class Part implements OrderResults {
      private final int firstRow;

      Part(int firstRow) {
        this.firstRow = firstRow;
      }

      @Override
      public void put(int position, PaymentReply reply) {
        if (reply.result() instanceof PaymentResult.Executed) {
          uncounted++;
        } else {
          counts.count(reply.result());
        }
        writer().result(firstRow + position, reply);
        wroteResult(firstRow + position);
      }

      @Override
      public void taken(int position) {
        if (missing.get(firstRow + position)) {
          writer().taken(firstRow + position);
          sendSoon();
        }
      }

      @Override
      public void concerns(ServedBank bank) {
        if (!banks.contains(bank)) {
          banks.add(bank);
        }
      }

      @Override
      public void crowded() {
        if (!crowded) {
          crowded = true;
          onCrowding.run();
          writer().crowded();
          sendSoon();
        }
      }
    }

    private FrameAnswer.Writer writer() {
      if (!listed) {
        listed = true;
        unsent.add(this);
      }
      return records;
    }

    private void wroteResult(int row) {
      missing.clear(row);
      ended++;
      if (missing.isEmpty()
          || (!hasResults && loop.nanoTime() - resultsLeftAt >= GATHERING.toNanos())) {
        sendAfterTurn();
      }
      hasResults = true;
      sendSoon();
    }

    private void send() {
      listed = false;
      for (ServedBank bank : banks) {
        records.room(bank.name(), bank.desk().roomForBulk());
      }
      if (missing.isEmpty()) {
        call.respond(records.drain());
      } else if (call.canRespondInParts()) {
        call.respondInPart(records.drain());
      }
    }
  }
}
