package org.tallyway.sandbox.bench;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.metrics.PayoutTrace;

/** One payment on its way. Its driver fills it in, and then hands it to the audit. */
final class Payment {
  final long number;
  final Decision decision;
  DecisionResult.@Nullable Issued issued;

  /** Set once a gateway has said that the bank accepted it. */
  @Nullable String reference;

  /** The code of the first answer that turned it away, if only for a while. */
  @Nullable String refusal;

  /** Whether some attempt's outcome was not learned, which excuses an {@code already_spent}. */
  boolean doubted;

  /** An answer that no correct cluster gives. */
  @Nullable String fault;

  /** What the engine did and heard, while payouts are traced. */
  final List<Samples.Step> steps = PayoutTrace.isOn() ? new ArrayList<>(4) : List.of();

  Payment(long number, Decision decision) {
    this.number = number;
    this.decision = decision;
  }

  void step(String what) {
    if (PayoutTrace.isOn()) {
      steps.add(new Samples.Step(PayoutTrace.utcMicros(), what));
    }
  }

  void refuse(String reason) {
    if (refusal == null) {
      refusal = reason;
    }
  }

  void refuseForGood(PaymentResult.Refused refused) {
    refuse(Codes.of(refused.reason()));
    fault = "a genuine receipt was refused as " + Codes.of(refused.reason());
  }
}
