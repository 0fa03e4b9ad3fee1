package org.tallyway.log.brakes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.brakes.BatchReport;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.log.book.BatchCounts;
import org.tallyway.log.book.BatchStanding;
import org.tallyway.log.book.BatchStanding.Phase;
import org.tallyway.log.brakes.LaneBatches.Part;
import org.tallyway.log.callers.SettingsExchange;
import org.tallyway.log.lanes.Barring;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Problem;

/**
 * Shows, approves and cancels a batch across all lanes. It keeps no state, so any node may do that,
 * and may die at any step. Any thread may ask, and a future fails only with a {@link Problem}.
 */
public record Batches(
    LaneBatches lanes, LimitShares shares, WorkingLanes working, InstantSource clock, Loop loop) {
  private static final Duration CANCEL_PATIENCE = Duration.ofSeconds(10);
  private static final Duration CANCEL_PAUSE = Duration.ofMillis(100);
  private static final String NO_BATCH = "";
  private static final String UNCONFIRMED =
      ", but a lane, the board or the watches have not confirmed it.";

  /** Also starts a leader's part in batches and limits. */
  public static Batches start(
      Barring barring,
      WorkingLanes working,
      Leaders leaders,
      InstantSource clock,
      Executor readers) {
    var shares = new LimitShares(CurrentClearing.of(barring), working, leaders);
    shares.start();
    return new Batches(
        new LaneBatches(barring, leaders, readers), shares, working, clock, leaders.loop());
  }

  /** The names of those that are neither approved nor cancelled. */
  public CompletableFuture<List<String>> open() {
    return lanes.openNames();
  }

  public CompletableFuture<BatchReport> show(String name) {
    return read(name).thenApply(parts -> report(name, parts));
  }

  /**
   * Closes it in every lane, compares, and commits in lane 0. It also compares first, so that a
   * wrong request delays nobody who is still sending.
   *
   * @param recording records the act, once it is sure to be tried
   */
  public CompletableFuture<BatchReport> approve(
      String name, String caller, BatchSums expected, Supplier<CompletableFuture<?>> recording) {
    return read(name)
        .thenCompose(
            before -> {
              Consumer<List<Part>> compare =
                  parts -> requireApprovable(name, parts, caller, expected);
              compare.accept(before);
              BatchStanding first = before.getFirst().standing();
              long turn =
                  before.stream().mapToLong(part -> part.standing().turn()).max().orElseThrow() + 1;
              return first.hasEnded()
                  ? completedFuture(before)
                  : close(name, turn, compare, recording)
                      .thenCompose(closed -> commit(name, turn, closed));
            })
        .thenCompose(
            parts ->
                orUnknown(
                        lanes.whenLasting(LaneBatches.FIRST_LANE, name),
                        "The batch is approved" + UNCONFIRMED)
                    .thenApply(_ -> report(name, parts)));
  }

  /**
   * Completes once every lane has a change, and no restore could lose it. It asks them first, since
   * a lane that is catching up must be given no bar.
   *
   * @param done begins the sentence of a failure
   */
  CompletableFuture<?> whenEverywhere(CompletableFuture<Boolean> inEveryLane, String done) {
    return inEveryLane.thenCompose(
        everywhere -> {
          if (!everywhere) {
            throw SettingsExchange.unknown();
          }
          return orUnknown(
              tellRest(NO_BATCH, BatchStanding.NONE, List.of())
                  .thenCompose(parts -> whenLasting(NO_BATCH, parts)),
              done + UNCONFIRMED);
        });
  }

  private CompletableFuture<List<Part>> close(
      String name,
      long turn,
      Consumer<List<Part>> compare,
      Supplier<CompletableFuture<?>> recording) {
    var closing = BatchStanding.closing(turn);
    return tellAll(name, closing)
        .thenCompose(
            parts -> {
              compare.accept(parts);
              if (!parts.stream()
                  .map(Part::standing)
                  .allMatch(now -> now.equals(closing) || now.hasEnded())) {
                throw overtaken();
              }
              return whenLasting(name, parts)
                  .thenCompose(_ -> recording.get())
                  .thenApply(_ -> parts);
            })
        .exceptionallyCompose(
            failure ->
                tellAll(name, BatchStanding.open(turn + 1))
                    .handle((_, _) -> failure)
                    .thenCompose(CompletableFuture::failedFuture));
  }

  /** Once lane 0 has it, a lane that does not answer will learn of it by itself. */
  private CompletableFuture<List<Part>> commit(String name, long turn, List<Part> closed) {
    return orUnknown(
            lanes.tell(
                LaneBatches.FIRST_LANE,
                name,
                new BatchStanding(Phase.APPROVED, turn, clock.millis())),
            "The batch may have been approved.")
        .thenCompose(
            first -> {
              if (first.standing().phase() != Phase.APPROVED) {
                throw first.standing().hasEnded() ? cancelled() : overtaken();
              }
              return tellRest(name, first.standing(), List.of(first))
                  .exceptionally(
                      _ -> Stream.concat(Stream.of(first), closed.stream().skip(1)).toList());
            });
  }

  /**
   * Answers once no lane sends any more of it, and after a wait for the ledger's word on each
   * payout.
   */
  public CompletableFuture<BatchReport> cancel(
      String name, Supplier<CompletableFuture<?>> recording) {
    long deadline = loop.nanoTime() + CANCEL_PATIENCE.toNanos();
    return lanes
        .tell(LaneBatches.FIRST_LANE, name, BatchStanding.NONE)
        .thenCompose(
            first -> {
              requireKnown(List.of(first));
              return first.standing().equals(BatchStanding.CANCELLED)
                  ? completedFuture(true)
                  : recording.get().thenApply(_ -> true);
            })
        .thenCompose(
            _ ->
                orUnknown(
                    tellAll(name, BatchStanding.CANCELLED)
                        .thenCompose(parts -> whenParked(parts).thenApply(_ -> parts))
                        .thenCompose(parts -> whenLasting(name, parts))
                        .thenCompose(_ -> whenSettled(name, deadline)),
                    "The batch may be cancelled, but a lane, the ledger, the board or the watches have not confirmed it."));
  }

  /** Only the ledger can stop a try that is under way. */
  private CompletableFuture<?> whenParked(List<Part> parts) {
    return inLanes(0, parts.size(), lanes::park)
        .thenAccept(
            parked -> {
              if (parked.contains(false)) {
                throw Problem.unavailable("No gateway reaches the ledger.");
              }
            });
  }

  private CompletableFuture<?> whenLasting(String name, List<Part> parts) {
    return inLanes(0, parts.size(), lane -> lanes.whenLasting(lane, name));
  }

  private CompletableFuture<BatchReport> whenSettled(String name, long deadline) {
    return show(name)
        .thenCompose(
            report -> {
              if (report.uncleared() + report.unconfirmed() == 0
                  || loop.nanoTime() - deadline >= 0) {
                return completedFuture(report);
              }
              var later = new CompletableFuture<Boolean>();
              loop.schedule(CANCEL_PAUSE, () -> later.complete(true));
              return later.thenCompose(_ -> whenSettled(name, deadline));
            });
  }

  private CompletableFuture<List<Part>> read(String name) {
    return tellRest(name, BatchStanding.NONE, List.of())
        .thenApply(
            parts -> {
              requireKnown(parts);
              return parts;
            });
  }

  private CompletableFuture<List<Part>> tellAll(String name, BatchStanding standing) {
    return lanes
        .tell(LaneBatches.FIRST_LANE, name, standing)
        .thenCompose(first -> tellRest(name, first.standing(), List.of(first)));
  }

  /**
   * This node may have missed an amendment. An added lane asks lane 0 about a batch only after an
   * earlier lane has ceded to it, so it is either named here or learns that the batch is closed.
   */
  private CompletableFuture<List<Part>> tellRest(
      String name, BatchStanding standing, List<Part> told) {
    told.forEach(part -> working.atLeast(part.cededBelow()));
    int all = working.count();
    return told.size() >= all
        ? completedFuture(told)
        : inLanes(told.size(), all, lane -> lanes.tell(lane, name, standing))
            .thenCompose(
                more ->
                    tellRest(name, standing, Stream.concat(told.stream(), more.stream()).toList()));
  }

  private static <T> CompletableFuture<List<T>> inLanes(
      int from, int below, IntFunction<CompletableFuture<T>> call) {
    List<CompletableFuture<T>> calls = IntStream.range(from, below).mapToObj(call).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
        .thenApply(_ -> calls.stream().map(CompletableFuture::join).toList());
  }

  private static BatchReport report(String name, List<Part> parts) {
    var counts = new BatchCounts();
    parts.forEach(part -> counts.add(part.counts(), 1));
    return new BatchReport(
        name,
        switch (parts.getFirst().standing().phase()) {
          case NONE, OPEN, CLOSING -> BatchReport.State.OPEN;
          case APPROVED -> BatchReport.State.APPROVED;
          case CANCELLED -> BatchReport.State.CANCELLED;
        },
        parts.stream().map(Part::sums).reduce(BatchSums.NONE, BatchSums::plus),
        Stream.of(PaymentOutcome.values())
            .collect(Collectors.toMap(outcome -> outcome, counts::of)),
        counts.of(BatchCounts.Unsent.AWAITING) + counts.overLimit(),
        counts.overLimit());
  }

  private static void requireKnown(List<Part> parts) {
    if (parts.stream().allMatch(part -> part.standing().equals(BatchStanding.NONE))) {
      throw new Problem(404, "no_such_batch", "No payout has named this batch.");
    }
  }

  private static void requireApprovable(
      String name, List<Part> parts, String caller, BatchSums expected) {
    BatchReport report = report(name, parts);
    BatchSums logged = report.sums();
    if (parts.stream().anyMatch(part -> part.batch().senders().contains(caller))) {
      throw new Problem(
          403, "own_batch", "This caller sent some of the batch, so another must approve it.");
    } else if (parts.stream().anyMatch(part -> part.standing().equals(BatchStanding.CANCELLED))) {
      throw cancelled();
    } else if (logged.count() == 0) {
      throw new Problem(409, "mismatch", "The batch holds no payout.");
    } else if (logged.totals().containsValue(BatchSums.TOO_LARGE)) {
      throw new Problem(
          409,
          "mismatch",
          "A total of the batch has reached 2^53 - 1, so it can only be cancelled.");
    } else if (!logged.equals(expected)) {
      throw new Problem(
          409,
          "mismatch",
          "The batch holds "
              + logged.words()
              + (report.state() == BatchReport.State.OPEN
                  ? ". It stays open."
                  : ". It was approved as that, and is paid unless it is cancelled in time."));
    }
  }

  private static <T> CompletableFuture<T> orUnknown(CompletableFuture<T> attempt, String detail) {
    return attempt.exceptionallyCompose(
        _ ->
            CompletableFuture.failedFuture(
                new Problem(503, "unknown", detail + " Send the request again.")));
  }

  private static Problem cancelled() {
    return new Problem(409, "cancelled", "The batch is cancelled.");
  }

  private static Problem overtaken() {
    return Problem.unavailable(
        "Another approval of the batch came between, or this one took too long. Send it again.");
  }
}
