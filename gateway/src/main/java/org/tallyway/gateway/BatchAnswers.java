package org.tallyway.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.FrameAnswer;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.gateway.pay.BatchResults;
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

  BatchAnswers(Loop loop, ResultCounts counts, Runnable onCrowding) {
    this.loop = loop;
    this.counts = counts;
    this.onCrowding = onCrowding;
    resultsLeftAt = loop.nanoTime() - GATHERING.toNanos();
  }

  BatchResults open(Exchange call, int payments) {
    return new Answer(call, payments);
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
    unsent.forEach(answer -> answer.call.guard(answer::send));
    unsent.clear();
  }

  private final class Answer implements BatchResults {
    private final Exchange call;
    private final FrameAnswer.Writer records = new FrameAnswer.Writer();
    private int missing;
    private boolean crowded;
    private boolean listed;

    Answer(Exchange call, int payments) {
      this.call = call;
      missing = payments;
    }

    @Override
    public void executed(int position) {
      uncounted++;
      writer().executed(position);
      wroteResult();
    }

    @Override
    public void put(int position, PaymentReply reply) {
      counts.count(reply.result());
      writer().result(position, reply);
      wroteResult();
    }

    @Override
    public void taken() {
      if (missing > 0) {
        writer().taken();
        sendSoon();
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

    private FrameAnswer.Writer writer() {
      if (!listed) {
        listed = true;
        unsent.add(this);
      }
      return records;
    }

    private void wroteResult() {
      if (--missing == 0
          || (!hasResults && loop.nanoTime() - resultsLeftAt >= GATHERING.toNanos())) {
        sendAfterTurn();
      }
      hasResults = true;
      sendSoon();
    }

    private void send() {
      listed = false;
      if (missing == 0) {
        call.respond(records.drain());
      } else if (call.canRespondInParts()) {
        call.respondInPart(records.drain());
      }
    }
  }
}
