package org.tallyway.log.intake;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.tallyway.client.log.DecisionResult;

/** Collects a request's results from any threads, and passes them on with the last. */
final class Answers {
  private final DecisionResult[] results;
  private final AtomicInteger missing;
  private final Consumer<List<DecisionResult>> done;

  Answers(int count, Consumer<List<DecisionResult>> done) {
    results = new DecisionResult[count];
    missing = new AtomicInteger(count);
    this.done = done;
  }

  /** Once for each index. */
  void set(int index, DecisionResult result) {
    results[index] = result;
    if (missing.decrementAndGet() == 0) {
      done.accept(Arrays.asList(results));
    }
  }

  /** Sets the results of a part of the request, given the index of each of its items. */
  void setAll(IntUnaryOperator indexOf, List<DecisionResult> part) {
    for (int i = 0; i < part.size(); i++) {
      set(indexOf.applyAsInt(i), part.get(i));
    }
  }
}
