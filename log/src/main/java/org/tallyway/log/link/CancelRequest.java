package org.tallyway.log.link;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.Progress;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Problem;

/**
 * Gives each receipt of one cancellation its own outcome, even if a gateway refuses this node. That
 * refusal is not the engine's, and the log may already have barred other ids of the same list.
 */
public final class CancelRequest implements Progress<PaymentResult> {
  /** So few leave in one request, so a refusal of the first attempt shows that nothing was done. */
  public static final int MAX_RECEIPTS = 2000;

  /** At a bank with keys a cancelled doubt may never end, and the leader goes on cancelling it. */
  private static final Duration PATIENCE_FOR_DOUBT = Duration.ofSeconds(2);

  /** How long a cancellation is pursued. */
  public enum Effort {
    /** It waits a moment for a doubt to end. */
    INSISTING(Duration.ofSeconds(10)),
    /** A gateway's "in doubt" is the end. */
    ONCE(Duration.ofSeconds(10)),
    /** The same, for one that is soon made again. */
    BRIEF(Gateways.QUERY_PATIENCE);

    private final Duration patience;

    Effort(Duration patience) {
      this.patience = patience;
    }
  }

  private final CompletableFuture<List<Outcome<PaymentResult>>> all = new CompletableFuture<>();
  private final List<Outcome<PaymentResult>> outcomes;
  private final BitSet ended = new BitSet();
  private final BooleanSupplier insists;
  private boolean sentAgain;

  /**
   * Spends receipts without paying them. Call it on the loop, if the gateways are known. It never
   * fails. The ledger's own word, which tells a rejection from a cancellation, reaches the book
   * later.
   */
  public static CompletableFuture<List<Outcome<PaymentResult>>> send(
      Gateways gateways, Loop loop, List<String> receipts, Effort effort) {
    List<CompletableFuture<List<Outcome<PaymentResult>>>> requests = new ArrayList<>();
    long until = loop.nanoTime() + PATIENCE_FOR_DOUBT.toNanos();
    BooleanSupplier insists = () -> effort == Effort.INSISTING && loop.nanoTime() - until < 0;
    for (int from = 0; from < receipts.size(); from += MAX_RECEIPTS) {
      List<String> part = receipts.subList(from, Math.min(receipts.size(), from + MAX_RECEIPTS));
      var request = new CancelRequest(part.size(), insists);
      gateways.from(loop).cancelForLog(part, effort.patience, request);
      requests.add(request.all);
    }
    return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> requests.stream().flatMap(each -> each.join().stream()).toList());
  }

  private CancelRequest(int receipts, BooleanSupplier insists) {
    this.insists = insists;
    outcomes = new ArrayList<>(Collections.nCopies(receipts, new Outcome.Unknown<>("no answer")));
  }

  @Override
  public void ended(int index, Outcome<PaymentResult> outcome) {
    ended.set(index);
    outcomes.set(index, outcome);
  }

  @Override
  public boolean keepsTrying(int index, String reason) {
    return insists.getAsBoolean() || !reason.equals(PaymentOutcome.IN_DOUBT.code());
  }

  @Override
  public void delayed(int index, String reason, boolean mayHaveHappened) {
    sentAgain = true;
  }

  @Override
  public void rejected(Problem problem) {
    String detail = "A gateway refuses this log node: " + problem.detail();
    for (int i = ended.nextClearBit(0); i < outcomes.size(); i = ended.nextClearBit(i)) {
      ended(i, sentAgain ? new Outcome.Unknown<>(detail) : new Outcome.NotSent<>(detail));
    }
    caughtUp();
  }

  @Override
  public void caughtUp() {
    if (ended.cardinality() == outcomes.size()) {
      all.complete(outcomes);
    }
  }
}
