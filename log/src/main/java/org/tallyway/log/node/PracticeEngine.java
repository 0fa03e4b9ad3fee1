package org.tallyway.log.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.intake.PayoutRoutes;
import org.tallyway.runtime.MadeUpDecision;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.ListAnswer;
import org.tallyway.runtime.http.PracticePort;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;

/**
 * The engine of a {@link PracticeLane}. It sends what a new leader meets: cash-outs singly and in
 * short lists, a file, and repeats of what is at the bank and of what is paid.
 */
final class PracticeEngine {
  /**
   * The compilers drop a method that waits for them unused, so the load is steady and not a burst.
   */
  static final Duration BEAT = Duration.ofMillis(10);

  private static final int REQUESTS_IN_BEAT = 20;
  private static final int SHORT_LIST = 12;
  private static final int FILE_LIST = 300;
  private static final int BEATS_FOR_FILE_LIST = 20;

  /** Of a beat's requests. The rest go to the leader. */
  private static final int ONE_RELAYED_IN = 10;

  /** A lane that has fallen this far behind gets nothing more, so a slow machine is not buried. */
  private static final int MOST_OPEN_REQUESTS = 500;

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** A replica's port, and the client that reaches it. */
  record Way(PracticePort port, HttpClient client) {}

  private final SplittableRandom random = new SplittableRandom(0);
  private final AtomicInteger open = new AtomicInteger();
  private final AtomicLong executed = new AtomicLong();

  /** The last number that each beat had used. */
  private final List<Long> beats = new ArrayList<>(List.of(1L));

  private long last = 1;

  /** The requests that have been answered with an executed payout. Any thread. */
  long executed() {
    return executed.get();
  }

  /** Sends one beat's requests. */
  void beat(Way leader, Way follower) {
    if (open.get() >= MOST_OPEN_REQUESTS) {
      return;
    }
    int beatsAtBank = (int) PracticeGateway.BANK_TIME.dividedBy(BEAT);
    for (int i = 0; i < REQUESTS_IN_BEAT; i++) {
      LongStream numbers =
          switch (i) {
            case 0 -> fresh(SHORT_LIST);
            case 1 -> sentBefore(beatsAtBank / 2, SHORT_LIST);
            case 2 -> sentBefore(beatsAtBank * 3, SHORT_LIST);
            case 3, 4 -> sentBefore(random.nextInt(beatsAtBank * 2), 1);
            default -> fresh(1);
          };
      send(random.nextInt(ONE_RELAYED_IN) == 0 ? follower : leader, Priority.INSTANT, numbers);
    }
    beats.add(last);
    if (beats.size() % BEATS_FOR_FILE_LIST == 0) {
      send(leader, Priority.BULK, fresh(FILE_LIST));
    }
  }

  private LongStream fresh(int count) {
    last += count;
    return LongStream.rangeClosed(last - count + 1, last);
  }

  private LongStream sentBefore(int beatsAgo, int count) {
    long end = beats.get(Math.max(0, beats.size() - 1 - beatsAgo));
    return LongStream.rangeClosed(Math.max(1, end - count + 1), end);
  }

  private void send(Way way, Priority priority, LongStream numbers) {
    byte[] body =
        Json.object(
            out -> {
              out.writeNumberField("wait_ms", TIMEOUT.toMillis() / 2);
              out.writeBooleanField("receipts", random.nextInt(4) > 0);
              Json.writeList(
                  out,
                  "decisions",
                  numbers.mapToObj(MadeUpDecision::of).toList(),
                  DecisionJson::write);
            });
    Request request = priority.mark(way.port().post(PayoutRoutes.PATH, body, TIMEOUT));
    open.incrementAndGet();
    way.client()
        .send(
            random.nextInt(4) > 0 ? ListAnswer.streamed(request) : request,
            result -> {
              open.decrementAndGet();
              if (result instanceof HttpResult.Answered(var answer)
                  && new String(answer.body(), UTF_8).contains("\"executed\"")) {
                executed.incrementAndGet();
              }
            });
  }
}
