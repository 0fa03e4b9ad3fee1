package org.tallyway.gateway;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.pay.OrderResults;
import org.tallyway.gateway.pay.Payments;
import org.tallyway.gateway.pay.WarmUp;
import org.tallyway.ledgerapi.FrameAnswer;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Practice;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.metrics.Metrics;

/** Takes the log's signed batches, and picks the loop that pays each. Any thread may use it. */
final class BatchRoute {
  /** About 100 payments. A lane whose rounds are fuller needs more than one loop. */
  private static final int LONG_FRAME_BYTES = 20 << 10;

  /** Each loop has its own share of a bank's requests, so one that runs out has the others help. */
  private static final long HELP_NANOS = Duration.ofSeconds(5).toNanos();

  private final Map<Loop, Gateway> cores;
  private final List<Loop> allLoops;
  private final List<Loop> frontLoops;
  private final List<Loop> bulkLoops;
  private final Map<Loop, BatchAnswers> answers = new HashMap<>();
  private final AtomicInteger frontTurns = new AtomicInteger();
  private final AtomicInteger bulkTurns = new AtomicInteger();
  private volatile OptionalLong crowdedAt = OptionalLong.empty();

  BatchRoute(Map<Loop, Gateway> cores, List<Loop> bulkLoops, ResultCounts counts) {
    this.cores = cores;
    this.bulkLoops = bulkLoops;
    allLoops = List.copyOf(cores.keySet());
    frontLoops = allLoops.stream().filter(loop -> !bulkLoops.contains(loop)).toList();
    for (Loop loop : cores.keySet()) {
      answers.put(
          loop, new BatchAnswers(loop, counts, () -> crowdedAt = OptionalLong.of(loop.nanoTime())));
    }
  }

  /** Frames that stop short of the ledger, and that no real metric counts. */
  static Practice practice(WarmUp warmUp) {
    var counts = new ResultCounts(new Metrics(), "practice_total", "Made-up receipts.");
    return new Practice(
        FrameAnswer.PATH,
        warmUp.frames(),
        call -> {
          List<BatchFrame> frames = read(call.body());
          warmUp.pay(
              frames.getFirst(),
              new BatchAnswers(call.loop(), counts, () -> {})
                  .open(call, Priority.INSTANT, frames)
                  .getFirst());
        });
  }

  void serve(Exchange call) {
    SameRelease.require(call.header("authorization"));
    Priority priority = Priority.read(call, 1);
    byte[] frame = call.body();
    call.leaveDoor();
    Loop loop = loopFor(call.loop(), priority, frame.length);
    loop.dispatch(() -> call.guard(() -> pay(loop, call, priority, read(frame))));
  }

  private Loop loopFor(Loop own, Priority priority, int bytes) {
    if (priority == Priority.BULK && !bulkLoops.isEmpty()) {
      return idlest(bulkLoops);
    }
    if (bytes >= LONG_FRAME_BYTES) {
      return inTurn(allLoops, bulkTurns);
    }
    OptionalLong crowded = crowdedAt;
    boolean needsHelp = crowded.isPresent() && own.nanoTime() - crowded.getAsLong() < HELP_NANOS;
    return needsHelp ? inTurn(frontLoops, frontTurns) : own;
  }

  private static Loop inTurn(List<Loop> loops, AtomicInteger turns) {
    return loops.get(Math.floorMod(turns.getAndIncrement(), loops.size()));
  }

  /** The log is told the room of whichever loop it last heard from, so no loop may have less. */
  private Loop idlest(List<Loop> loops) {
    int turn = bulkTurns.getAndIncrement();
    Loop best = loops.get(Math.floorMod(turn, loops.size()));
    for (int i = 1; i < loops.size(); i++) {
      Loop loop = loops.get(Math.floorMod(turn + i, loops.size()));
      // Requests that come together are not counted yet, so a small difference keeps the turns.
      best = answersOn(loop).inHand() < answersOn(best).inHand() / 2 ? loop : best;
    }
    return best;
  }

  private BatchAnswers answersOn(Loop loop) {
    return Objects.requireNonNull(answers.get(loop));
  }

  private static List<BatchFrame> read(byte[] request) {
    try {
      List<BatchFrame> frames = BatchFrame.parseAll(request);
      for (BatchFrame frame : frames) {
        InvalidException.require(!frame.toPay().isEmpty(), "it has nothing to pay");
      }
      return frames;
    } catch (InvalidException malformed) {
      throw Problem.badRequest("The batch is not valid: " + malformed.getMessage() + ".");
    }
  }

  private void pay(Loop loop, Exchange call, Priority priority, List<BatchFrame> frames) {
    call.forgetBody();
    List<OrderResults> results = answersOn(loop).open(call, priority, frames);
    Payments payments = Objects.requireNonNull(cores.get(loop)).payments();
    for (int i = 0; i < frames.size(); i++) {
      payments.payBatch(frames.get(i), priority.urgencyOf(call), results.get(i));
    }
  }
}
