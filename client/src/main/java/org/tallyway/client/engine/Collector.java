package org.tallyway.client.engine;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.tallyway.runtime.http.Problem;

/** Gathers a list's outcomes, in the list's order. */
public final class Collector<R> implements Progress<R> {
  private final CompletableFuture<List<Outcome<R>>> all = new CompletableFuture<>();
  private final List<Outcome<R>> outcomes;
  private final Runnable underWay;
  private final BitSet doubted = new BitSet();
  private final BitSet ended = new BitSet();
  private int missing;
  private boolean taken;

  public Collector(int items, Runnable underWay) {
    this.underWay = underWay;
    outcomes = new ArrayList<>(Collections.nCopies(items, new Outcome.Unknown<R>("still waiting")));
    missing = items;
    caughtUp();
  }

  public CompletableFuture<List<Outcome<R>>> all() {
    return all;
  }

  @Override
  public void ended(int index, Outcome<R> outcome) {
    outcomes.set(index, outcome);
    ended.set(index);
    if (--missing == 0) {
      taken();
    }
  }

  @Override
  public void taken() {
    if (!taken) {
      taken = true;
      underWay.run();
    }
  }

  @Override
  public void delayed(int index, String reason, boolean mayHaveHappened) {
    if (mayHaveHappened) {
      doubted.set(index);
    }
  }

  /** Whether some attempt at an item may have taken effect unseen. Ask once all have ended. */
  boolean wasDoubted(int index) {
    return doubted.get(index);
  }

  @Override
  public void rejected(Problem problem) {
    if (ended.isEmpty()) {
      all.completeExceptionally(problem);
      return;
    }
    // A failure would hide what became of the others.
    for (int i = ended.nextClearBit(0); i < outcomes.size(); i = ended.nextClearBit(i)) {
      ended(i, new Outcome.NotSent<>(problem.detail()));
    }
    caughtUp();
  }

  @Override
  public void caughtUp() {
    if (missing == 0) {
      all.complete(outcomes);
    }
  }
}
