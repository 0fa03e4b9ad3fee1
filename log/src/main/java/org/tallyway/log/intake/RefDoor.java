package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.refs.FirstReceipts;
import org.tallyway.log.refs.RefLookUp;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Stage;
import org.tallyway.runtime.http.ResultSink;

/**
 * Sets apart the rows of a call that have a {@code ref}, and those that they name. Only they wait
 * for a {@link RefCheck}, and all others go straight to their lanes.
 */
final class RefDoor implements Intake {
  /** Each check asks several lanes, and gives up on one that takes a second to answer. */
  private static final Stage.Limits INSTANT_CHECKS = new Stage.Limits(20_000, 20_000);

  private static final Stage.Limits BULK_CHECKS = new Stage.Limits(2048, 20_000);

  private final RefLookUp refs;
  private final FirstReceipts firstReceipts;
  private final Intake lanes;
  private final Stage checks;

  RefDoor(RefLookUp refs, FirstReceipts firstReceipts, Intake lanes) {
    this.refs = refs;
    this.firstReceipts = firstReceipts;
    this.lanes = lanes;
    checks = new Stage(refs.loop()::nanoTime, Admission.PATIENCE, INSTANT_CHECKS, BULK_CHECKS);
  }

  @Override
  public void take(Call call) {
    BitSet linked = LinkedRows.among(call.rows());
    if (linked.isEmpty()) {
      lanes.take(call);
      return;
    }
    var replies = new Replies(call);
    int[] free = IntStream.range(0, call.rows().size()).filter(row -> !linked.get(row)).toArray();
    if (free.length > 0) {
      lanes.take(call.with(call.step(), call.rowsAt(free), replies.of(free)));
    }
    int[] places = linked.stream().toArray();
    check(call.with(call.step(), call.rowsAt(places), replies.of(places)));
  }

  private void check(Call call) {
    Call.Step step = call.step().pays() ? Call.Step.LOG : call.step();
    Loop loop = call.loop();
    var check =
        new RefCheck(
            refs,
            firstReceipts,
            step.purpose(),
            loop,
            (rows, done) -> lanes.take(call.with(step, rows, Answer.decided(rows.size(), done))));
    ResultSink<DecisionResult> logged =
        call.step().pays()
            ? new LinkedPayouts(call, lanes, refs)
            : (row, result) -> call.sink().put(row, new Answer.Decided(result));
    List<Stage.Job> jobs = new ArrayList<>();
    for (int next = 0; next < call.rows().size(); next += Admission.ROUND) {
      int from = next;
      List<Decision> rows =
          call.rows().subList(from, Math.min(call.rows().size(), from + Admission.ROUND));
      Consumer<List<DecisionResult>> tell =
          results ->
              IntStream.range(0, rows.size()).forEach(i -> logged.put(from + i, results.get(i)));
      Consumer<List<DecisionResult>> done =
          results -> {
            checks.finished(call.urgency(), rows.size());
            loop.dispatch(() -> tell.accept(results));
          };
      jobs.add(
          new Stage.Job(
              rows.size(),
              () -> loop.execute(() -> check.decide(rows, done)),
              () ->
                  loop.execute(
                      () ->
                          tell.accept(
                              rows.stream()
                                  .map(row -> NoReceiptResults.overloaded(row.id()))
                                  .toList()))));
    }
    checks.offer(call.urgency(), jobs);
  }
}
