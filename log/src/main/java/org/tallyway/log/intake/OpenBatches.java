package org.tallyway.log.intake;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.tallyway.log.book.Origin;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.ResultSink;

/**
 * Makes one call of the single cash-outs that a loop reads together. Only those of one lane and the
 * same options share a call, since it is logged at the pace of its slowest lane.
 */
final class OpenBatches {
  private record Key(int lane, Origin origin, Duration patience, boolean wantsReceipts) {}

  private final WorkingLanes working;
  private final Intake next;
  private final Map<Loop, Map<Key, List<Call>>> byLoop = new ConcurrentHashMap<>();

  OpenBatches(WorkingLanes working, Intake next) {
    this.working = working;
    this.next = next;
  }

  /** Call it on the call's loop. {@code wait} is how long it had when it came. */
  void take(Call call, Duration wait) {
    Map<Key, List<Call>> open = byLoop.computeIfAbsent(call.loop(), _ -> new LinkedHashMap<>());
    if (!isSingle(call)) {
      // What came earlier stays ahead.
      sendAll(open);
      next.take(call);
      return;
    }
    if (open.isEmpty()) {
      call.loop().execute(() -> sendAll(open));
    }
    int lane = working.laneOf(call.rows().getFirst());
    var key = new Key(lane, call.origin(), wait, call.wantsReceipts());
    open.computeIfAbsent(key, _ -> new ArrayList<>()).add(call);
  }

  /** Other lanes are first asked about a ref, or about another Unicode form of an id. */
  private static boolean isSingle(Call call) {
    return call.rows().size() == 1
        && call.urgency().instant()
        && !call.rows().getFirst().follows()
        && IdForms.others(call.rows().getFirst().id()).isEmpty();
  }

  private void sendAll(Map<Key, List<Call>> open) {
    List<List<Call>> lists = List.copyOf(open.values());
    open.clear();
    lists.forEach(this::send);
  }

  private void send(List<Call> calls) {
    List<Decision> rows = new ArrayList<>(calls.size());
    // An answered call is let go, so that one slow bank keeps no neighbour's request in memory.
    List<@Nullable ResultSink<Answer>> sinks = new ArrayList<>(calls.size());
    for (Call call : calls) {
      rows.add(call.rows().getFirst());
      sinks.add(call.sink());
    }
    var sink =
        new ResultSink<Answer>() {
          @Override
          public void put(int index, Answer answer) {
            Objects.requireNonNull(sinks.set(index, null)).put(0, answer);
          }

          @Override
          public void taken() {
            for (ResultSink<Answer> each : sinks) {
              if (each != null) {
                each.taken();
              }
            }
          }
        };
    Call first = calls.getFirst();
    next.take(
        new Call(
            first.loop(),
            first.step(),
            first.origin(),
            Urgency.INSTANT,
            first.wantsReceipts(),
            first.deadline(),
            rows,
            sink));
  }
}
