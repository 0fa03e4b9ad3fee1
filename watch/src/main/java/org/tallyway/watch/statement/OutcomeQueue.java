package org.tallyway.watch.statement;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.OutcomeReader;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.runtime.Loop;

/**
 * Takes the public's questions to one ledger shard, one small call at a time with a pause after
 * each, so that no crowd of readers slows a payment. Used on the ledger client's loop.
 */
final class OutcomeQueue {
  private static final Duration PAUSE = Duration.ofMillis(2);

  /** Claims wait while the ledger reads a page for each. */
  private static final int MAX_IN_CALL = 128;

  private record Question(OutcomeQuery leaf, CompletableFuture<PaymentReport> answer) {}

  private final Loop loop;
  private final OutcomeReader ledger;
  private final int shard;
  private final Queue<Question> waiting = new ArrayDeque<>();
  private boolean busy;

  OutcomeQueue(Loop loop, OutcomeReader ledger, int shard) {
    this.loop = loop;
    this.ledger = ledger;
    this.shard = shard;
  }

  /** The future never fails: it gives {@code UNKNOWN} if the shard does not answer. */
  CompletableFuture<PaymentReport> ask(OutcomeQuery leaf) {
    var question = new Question(leaf, new CompletableFuture<>());
    waiting.add(question);
    if (!busy) {
      busy = true;
      loop.execute(this::send);
    }
    return question.answer();
  }

  private void send() {
    List<Question> batch = take(MAX_IN_CALL);
    busy = !batch.isEmpty();
    if (busy) {
      ledger.outcomes(
          shard,
          batch.stream().map(Question::leaf).toList(),
          reply -> {
            loop.schedule(PAUSE, this::send);
            if (reply.isEmpty()) {
              // Each call to a shard that is down would take its full patience.
              batch.addAll(take(waiting.size()));
            }
            for (int i = 0; i < batch.size(); i++) {
              batch
                  .get(i)
                  .answer()
                  .complete(reply.isEmpty() ? PaymentReport.UNKNOWN : reply.get().get(i));
            }
          });
    }
  }

  private List<Question> take(int most) {
    var taken = new ArrayList<Question>();
    while (taken.size() < most && !waiting.isEmpty()) {
      taken.add(waiting.remove());
    }
    return taken;
  }
}
