package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.book.Note;
import org.tallyway.log.ref.RefRule;
import org.tallyway.log.refs.RefLookUp;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.http.ResultSink;

/**
 * Has the payouts of one call that name one another sent, as it hears that they are logged. One
 * that names another row waits for that row's answer. Used on the call's loop.
 */
final class LinkedPayouts implements ResultSink<DecisionResult> {
  private final Call call;
  private final Replies replies;
  private final Intake lanes;
  private final RefLookUp refs;
  private final Map<String, Integer> placeOfId = new HashMap<>();
  private final BitSet told = new BitSet();

  /** By the place of the row that they wait for. */
  private final Map<Integer, List<Runnable>> behind = new HashMap<>();

  /** Those that become due together share a call. */
  private final Map<Call.Step, BitSet> due = new EnumMap<>(Call.Step.class);

  LinkedPayouts(Call call, Intake lanes, RefLookUp refs) {
    this.refs = refs;
    this.call = call;
    this.lanes = lanes;
    replies = new Replies(call);
    for (int place = 0; place < call.rows().size(); place++) {
      placeOfId.putIfAbsent(call.rows().get(place).id(), place);
    }
  }

  /** Takes what {@link Call.Step#LOG} and the check of refs made of a row. */
  @Override
  public void put(int place, DecisionResult result) {
    Integer named = placeOfId.get(call.rows().get(place).ref());
    if (!(result instanceof DecisionResult.Issued issued)) {
      tell(place, new Answer.Decided(result));
    } else if (issued.receipt().isEmpty()) {
      askSoon(Call.Step.PAY, place);
    } else if (named != null
        && !told.get(named)
        // Waiting only for an earlier one, or for one that waits for none, makes no circle.
        && (named < place || !call.rows().get(named).follows())) {
      behind.computeIfAbsent(named, _ -> new ArrayList<>()).add(() -> send(place, issued));
    } else {
      send(place, issued);
    }
    replies.leave(place);
  }

  /** With no time for a verdict, its leader sends it from the book when its ref allows. */
  private void send(int place, DecisionResult.Issued issued) {
    if (call.rows().get(place).follows() && call.timeLeft().isZero()) {
      refs.notes().send(issued.lane(), List.of(new Note(issued.slot(), Note.Next.AWAIT_REF)));
      Answer unsent =
          Answer.Standing.of(refs.operator().genesis(), issued, PaymentOutcome.NOT_SENT);
      call.loop().execute(() -> tell(place, unsent));
    } else {
      askSoon(Call.Step.SEND, place);
    }
  }

  private void askSoon(Call.Step step, int place) {
    if (!due.containsKey(step)) {
      call.loop().execute(() -> ask(step, Objects.requireNonNull(due.remove(step))));
    }
    due.computeIfAbsent(step, _ -> new BitSet()).set(place);
  }

  private void ask(Call.Step step, BitSet rows) {
    int[] places = rows.stream().toArray();
    lanes.take(
        call.with(
            step,
            call.rowsAt(places),
            (index, answer) -> tell(places[index], answer.afterDoubt())));
  }

  private void tell(int place, Answer answer) {
    told.set(place);
    Decision row = call.rows().get(place);
    replies.tell(
        place,
        switch (answer) {
          case Answer.Standing(var payout) when RefRule.withholdsReceipt(row, payout.outcome()) ->
              new Answer.Standing(payout.withoutPrivatePart());
          // A restored lane had lost it, and has logged it anew without judging it.
          case Answer.Decided(DecisionResult.Issued _) ->
              new Answer.Decided(NoReceiptResults.leaderChanged(row.id()));
          default -> answer;
        });
    Optional.ofNullable(behind.remove(place)).ifPresent(waiting -> waiting.forEach(Runnable::run));
  }
}
