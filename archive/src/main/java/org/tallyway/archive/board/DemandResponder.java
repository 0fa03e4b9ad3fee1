package org.tallyway.archive.board;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.runtime.Loop;

/**
 * Answers the board's open demands unprompted. It takes new ones with each block, and goes over
 * them all again regularly, for those that had no answer yet and those whose answers were lost.
 */
public final class DemandResponder {
  private static final Duration RESCAN_PERIOD = Duration.ofMillis(500);

  /** Lengthens the period in a flood, when most open demands have an answer queued already. */
  private static final Duration RESCAN_PER_DEMAND = Duration.ofNanos(200_000);

  /** Keeps a call of range answers far below the board's limit on a request. */
  private static final int MAX_CALL_BYTES = 2 << 20;

  /**
   * An old count is costly to prove, and a lying board node can invent demands for any number. The
   * rest wait for the next pass, so that they hold up no other demand.
   */
  private static final int MAX_NAMED_SEALS_PER_CALL = 4;

  private final BoardApi board;
  private final Loop loop;
  private final Executor worker;
  private final Function<OpenDemand, Optional<Answer>> answerer;
  private final QueuedAnswers queued = new QueuedAnswers();
  private long cursor;
  private long rescanAtNanos;
  private boolean busy;

  /**
   * Starts answering. {@code loop} must be the feed's.
   *
   * @param answerer called on {@code worker}; empty if this node has no answer now; must throw
   *     nothing but {@code NotFetched}
   */
  public DemandResponder(
      BoardApi board,
      StatusFeed feed,
      Loop loop,
      Executor worker,
      Function<OpenDemand, Optional<Answer>> answerer) {
    this.board = board;
    this.loop = loop;
    this.worker = worker;
    this.answerer = answerer;
    rescanAtNanos = loop.nanoTime();
    feed.onRise(reading -> begin(reading.status().openDemands()));
  }

  private void begin(long open) {
    if (busy || open == 0) {
      return;
    }
    if (loop.nanoTime() - rescanAtNanos >= 0) {
      cursor = 0;
      queued.beginPass(open);
      rescanAtNanos =
          loop.nanoTime() + RESCAN_PERIOD.plus(RESCAN_PER_DEMAND.multipliedBy(open)).toNanos();
    }
    busy = true;
    nextPage();
  }

  private void nextPage() {
    var _ =
        board
            .openDemands(cursor, BoardApi.MAX_ITEMS)
            .thenComposeAsync(
                reply -> answerFrom(reply.value().demands()).thenApply(_ -> reply.value()), loop)
            .whenComplete((page, _) -> loop.execute(() -> pageDone(page)));
  }

  private void pageDone(@Nullable OpenDemands page) {
    busy = page != null && page.demands().size() == BoardApi.MAX_ITEMS;
    if (page != null) {
      cursor = page.next();
    }
    if (busy) {
      nextPage();
    }
  }

  private CompletableFuture<?> answerFrom(List<OpenDemand> demands) {
    return answerFrom(
        demands.stream().filter(open -> !queued.skips(open.demand().id())).toList(),
        completedFuture(null));
  }

  /** A page's calls are all built at once, so that their fetches overlap, and are sent in turn. */
  private CompletableFuture<?> answerFrom(List<OpenDemand> demands, CompletableFuture<?> sent) {
    if (demands.isEmpty()) {
      return sent;
    }
    int count = 0;
    for (int bytes = 0; count < demands.size() && bytes < MAX_CALL_BYTES; count++) {
      bytes += demands.get(count).demand().worstAnswerBytes();
    }
    List<OpenDemand> now = demands.subList(0, count);
    List<OpenDemand> rest = demands.subList(count, demands.size());
    var built = new CompletableFuture<List<DemandAnswer>>();
    // Not supplyAsync, which would turn a bug in the answerer into demands that go unanswered.
    worker.execute(() -> build(now, built));
    return answerFrom(rest, sent.thenCompose(_ -> built).thenCompose(this::send));
  }

  private CompletableFuture<Void> send(List<DemandAnswer> answers) {
    return answers.isEmpty()
        ? completedFuture(null)
        : board.answer(answers).thenAcceptAsync(reply -> noteQueued(answers, reply.value()), loop);
  }

  private void noteQueued(List<DemandAnswer> answers, List<Progress> results) {
    for (int i = 0; i < results.size(); i++) {
      if (results.get(i) instanceof Progress.Queued) {
        queued.sent(answers.get(i).demandId());
      }
    }
  }

  private void build(List<OpenDemand> demands, CompletableFuture<List<DemandAnswer>> built) {
    List<CompletableFuture<Optional<DemandAnswer>>> answers = new ArrayList<>();
    int named = 0;
    for (OpenDemand open : demands) {
      boolean namesSeal = open.demand().namedSeal().isPresent();
      if (!namesSeal || named < MAX_NAMED_SEALS_PER_CALL) {
        answers.add(
            ColdRead.OWN.run(
                () -> answerer.apply(open).map(its -> new DemandAnswer(open.demand().id(), its)),
                worker));
        named += namesSeal && answers.getLast().getNow(Optional.empty()).isPresent() ? 1 : 0;
      }
    }
    Runnable gather =
        () -> built.complete(answers.stream().flatMap(answer -> answer.join().stream()).toList());
    var _ =
        CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
            .whenComplete((_, _) -> worker.execute(gather));
  }
}
