package org.tallyway.log.intake;

import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.state.Lane;
import org.tallyway.runtime.http.ResultSink;

/**
 * Takes each row to the leader of its lane, which may be this node, and brings its answer back. It
 * rides out an election, and follows an id to another lane. Asking again is only a repeat.
 */
final class LeaderRelay implements Intake {
  /** An election that follows a hand-over or a crash is over well within this. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Duration PAUSE = Duration.ofMillis(5);

  /** A longer round pauses longer, or a full door's tries would take all of the processors. */
  private static final int ROWS_FOR_PAUSE = 64;

  private final WorkingLanes working;
  private final Lane own;
  private final Admission door;
  private final RelayedRounds others;

  LeaderRelay(WorkingLanes working, Lane own, Admission door, RelayedRounds others) {
    this.working = working;
    this.own = own;
    this.door = door;
    this.others = others;
  }

  @Override
  public void take(Call call) {
    var request = new Request(call);
    Map<Integer, BitSet> byLane = new TreeMap<>();
    for (int row = 0; row < call.rows().size(); row++) {
      byLane.computeIfAbsent(working.laneOf(call.rows().get(row)), _ -> new BitSet()).set(row);
    }
    byLane.forEach((lane, rows) -> request.send(call, lane, rows, WorkingLanes.MAX_HOPS));
  }

  private boolean leads(int lane) {
    return lane == own.number() && own.replica().leading();
  }

  /** Used on its call's loop. */
  private final class Request {
    /** It is kept until the last bank has answered, though a row is seldom asked about again. */
    final Call call;

    final Replies replies;
    final long patientUntil;

    /** The rows that an earlier try may have given slots. */
    final BitSet doubted = new BitSet(0);

    Request(Call call) {
      this.call = call.with(call.step(), new PackedDecisions(call.rows()), call.sink());
      replies = new Replies(call);
      patientUntil = call.loop().nanoTime() + PATIENCE_NANOS;
    }

    /** {@code whole} is its call, in either form. */
    void send(Call whole, int lane, BitSet rows, int hopsLeft) {
      int[] all = rows.stream().toArray();
      for (int from = 0; from < all.length; from += Admission.ROUND) {
        int[] places = Arrays.copyOfRange(all, from, Math.min(all.length, from + Admission.ROUND));
        Call round =
            call.with(call.step(), whole.rowsAt(places), new Try(this, lane, places, hopsLeft));
        if (leads(lane)) {
          door.admit(round);
        } else {
          others.relay(lane, round, () -> leads(lane));
        }
      }
    }
  }

  /** One round at one leader. */
  private final class Try implements ResultSink<Answer> {
    private final Request request;
    private final int lane;
    private final int[] places;
    private final int hopsLeft;

    /** The rows that are asked about again, whether or not they have left yet. */
    private final BitSet again = new BitSet(0);

    /** By lane, those that have not. */
    private final Map<Integer, BitSet> toAsk = new TreeMap<>();

    Try(Request request, int lane, int[] places, int hopsLeft) {
      this.request = request;
      this.lane = lane;
      this.places = places;
      this.hopsLeft = hopsLeft;
    }

    @Override
    public void put(int index, Answer answer) {
      int row = places[index];
      if (answer instanceof Answer.Decided(DecisionResult result) && !result.isFinal()) {
        OptionalInt named = NoReceiptResults.laneNamedBy(result);
        if (named.isPresent() && hopsLeft > 0) {
          working.atLeast(named.getAsInt() + 1);
          askAgain(named.getAsInt(), row);
          return;
        }
        if (NoReceiptResults.passesSoon(result)
            && request.call.loop().nanoTime() - request.patientUntil < 0) {
          if (result instanceof DecisionResult.Unknown) {
            request.doubted.set(row);
          }
          askAgain(lane, row);
          return;
        }
      }
      request.replies.end(row, request.doubted.get(row) ? answer.afterDoubt() : answer);
    }

    private void askAgain(int next, int row) {
      if (!toAsk.containsKey(next)) {
        boolean same = next == lane;
        request
            .call
            .loop()
            .schedule(
                PAUSE.multipliedBy(same ? Math.ceilDiv(places.length, ROWS_FOR_PAUSE) : 0),
                () ->
                    request.send(
                        request.call,
                        next,
                        Objects.requireNonNull(toAsk.remove(next)),
                        same ? WorkingLanes.MAX_HOPS : hopsLeft - 1));
      }
      toAsk.computeIfAbsent(next, _ -> new BitSet()).set(row);
      again.set(row);
    }

    @Override
    public void taken() {
      for (int row : places) {
        if (!again.get(row)) {
          request.replies.leave(row);
        }
      }
    }
  }
}
