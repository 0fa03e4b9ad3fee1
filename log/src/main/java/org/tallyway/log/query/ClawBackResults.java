package org.tallyway.log.query;

import java.util.List;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.http.ResultSink;

/** Keeps a claw-back that moved no money from being answered as executed. */
public record ClawBackResults(List<Decision> decisions, ResultSink<PayoutResult> sink)
    implements ResultSink<PayoutResult> {
  @Override
  public void put(int index, PayoutResult result) {
    sink.put(
        index,
        decisions.get(index).kind() == Kind.CLAWBACK && result instanceof PayoutResult.Logged logged
            ? logged.ofClawBack()
            : result);
  }

  @Override
  public boolean isStreamed() {
    return sink.isStreamed();
  }

  @Override
  public void taken() {
    sink.taken();
  }
}
