package org.tallyway.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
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

  /** Nobody waits for one row of a file, and each part of an answer costs both ends a wake-up. */
  private static final Duration BULK_GATHERING = Duration.ofMillis(25);

  /**
   * A slow bank spreads a frame's results over seconds, so they gather for this part of the time
   * that the frame has taken so far (journal/what-outlives-a-collection.md).
   */
  private static final int PARTS_OF_AGE = 8;

  /** Each part also gives its banks' room, which has a line of half a second. */
  private static final Duration LONGEST_GATHERING = Duration.ofMillis(200);

  private final Loop loop;
  private final ResultCounts counts;
  private final Runnable onCrowding;
  private final List<Answer> unsent = new ArrayList<>();

  /** Those that have only bulk results to send, and more to come. */
  private final Set<Answer> lingering = new LinkedHashSet<>();

  /** As of this turn's answers. */
  private final IdentityHashMap<ServedBank, Integer> rooms = new IdentityHashMap<>();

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
  List<OrderResults> open(Exchange call, Priority priority, List<BatchFrame> frames) {
    var answer = new Answer(call, priority);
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

  private void linger(Answer answer) {
    if (lingering.isEmpty()) {
      loop.schedule(BULK_GATHERING, this::sendLingering);
    }
    lingering.add(answer);
  }

  private void sendLingering() {
    long nextBeat = loop.nanoTime() + BULK_GATHERING.toNanos();
    lingering.stream().filter(answer -> answer.isDueBefore(nextBeat)).forEach(Answer::list);
    send();
    lingering.removeIf(answer -> !answer.lingers);
    if (!lingering.isEmpty()) {
      loop.schedule(BULK_GATHERING, this::sendLingering);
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
    rooms.clear();
  }

  private final class Answer {
    private final Exchange call;
    private final Priority priority;
    private final FrameAnswer.Writer records = new FrameAnswer.Writer();
    private final BitSet missing = new BitSet();
    private final List<ServedBank> banks = new ArrayList<>(0);
    private boolean crowded;
    private boolean listed;

    private final long openedAt = loop.nanoTime();
    private boolean lingers;
    private long lingersUntil;

    Answer(Exchange call, Priority priority) {
      this.priority = priority;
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
        records.result(firstRow + position, reply);
        wroteResult(firstRow + position);
      }

      @Override
      public void taken(int position) {
        if (missing.get(firstRow + position)) {
          records.taken(firstRow + position);
          list();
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
          records.crowded();
          list();
          sendSoon();
        }
      }
    }

    private boolean isDueBefore(long time) {
      return lingers && lingersUntil - time < 0;
    }

    private void list() {
      if (!listed) {
        listed = true;
        unsent.add(this);
      }
    }

    private void wroteResult(int row) {
      missing.clear(row);
      ended++;
      if (priority == Priority.BULK && !missing.isEmpty()) {
        if (!lingers) {
          long now = loop.nanoTime();
          lingers = true;
          lingersUntil =
              now + Math.min((now - openedAt) / PARTS_OF_AGE, LONGEST_GATHERING.toNanos());
          linger(this);
        }
        return;
      }
      list();
      if (missing.isEmpty()
          || (!hasResults && loop.nanoTime() - resultsLeftAt >= GATHERING.toNanos())) {
        sendAfterTurn();
      }
      hasResults = true;
      sendSoon();
    }

    private void send() {
      listed = false;
      lingers = false;
      for (ServedBank bank : banks) {
        records.room(bank.name(), rooms.computeIfAbsent(bank, its -> its.desk().roomForBulk()));
      }
      if (missing.isEmpty()) {
        call.respond(records.drain());
      } else if (call.canRespondInParts()) {
        call.respondInPart(records.drain());
      }
    }
  }
}
