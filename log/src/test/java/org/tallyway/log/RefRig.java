package org.tallyway.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.runtime.json.Codes;

/**
 * An engine, a bank and a person who deal with decisions that name each other, all by their ids.
 */
final class RefRig {
  final Rig rig;

  /** The ids that the bank takes no money for just now. */
  final Set<String> turnedAway = new HashSet<>();

  /** What the bank has executed, in order. */
  final List<String> executed = new ArrayList<>();

  private final Map<String, Long> keys = new HashMap<>();

  RefRig(long seed, int lanes) {
    rig = new Rig(seed, lanes);
    rig.gateway.script =
        receipt -> {
          String id = receipt.open().id();
          if (rig.gateway.parked.contains(
              StandInGateway.key(receipt.publicPart().lane(), receipt.publicPart().slot()))) {
            return Optional.empty();
          } else if (turnedAway.contains(id)) {
            return Optional.of(
                new PaymentReply(new PaymentResult.Retry(PaymentResult.Delay.BANK_DOWN, "", 500)));
          } else if (!executed.contains(id)) {
            executed.add(id);
          }
          return Optional.empty();
        };
  }

  /** With the age limit of a real deployment, in place of the rig's short one. */
  RefRig withUsualAgeLimit() {
    rig.nodes.forEach(node -> node.maxPayoutAge = PayoutRules.USUAL_MAX_AGE);
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::restart);
    for (int first = 0; first < rig.nodes.size(); first += Rig.REPLICAS) {
      rig.node(first).lead();
    }
    rig.run(3);
    return this;
  }

  static Decision decision(String id, Kind kind, long minor, @Nullable String ref) {
    return new Decision(id, "w", kind, minor, "EUR", Rig.BANK, "A1", null, null, ref);
  }

  static Decision successor(String id, Decision first) {
    return decision(id, first.kind(), first.amountMinor(), first.ref())
        .with(new Details(first.id(), null, null, null));
  }

  String pay(String id, Kind kind, long minor, @Nullable String ref) {
    return pay(decision(id, kind, minor, ref));
  }

  /** Its outcome once the log has had time for it, or why it was not logged. */
  String pay(Decision decision) {
    if (new Caller(rig).payOut(rig.node(2), decision) instanceof PayoutResult.NotLogged(var why)) {
      return why instanceof DecisionResult.Refused refused
          ? Codes.of(refused.reason())
          : why.toString();
    }
    rig.run(1);
    return outcome(decision.id());
  }

  String outcome(String id) {
    Payout payout = engine().lookUp(id);
    keys.put(id, StandInGateway.key(payout.lane(), payout.slot()));
    return payout.outcome().code();
  }

  /** The ledger has this outcome for a receipt that the engine carried. */
  void end(Decision decision, PaymentOutcome outcome) {
    new Caller(rig).decide(rig.node(2), decision);
    outcome(decision.id());
    rig.gateway.reports.put(keyOf(decision.id()), PaymentReport.of(outcome));
    rig.run(3);
  }

  void giveBack(String id) {
    report(id, PaymentReport.of(PaymentOutcome.RETURNED));
  }

  void giveBack(String id, long minor) {
    report(id, PaymentReport.of(PaymentOutcome.PAID, minor, ""));
  }

  void undo(String id) {
    giveBack(id, 0);
  }

  /** No time passes, so the log has yet to read of it. */
  void report(String id, PaymentReport report) {
    rig.gateway.recordReturn(keyOf(id), report);
  }

  void resume(String... ids) {
    rig.clock.await(engine().lookUps().resume(List.of(ids)));
  }

  /** As a person must for a listing that is not the payout's first. */
  void resumeAsSeen(String id) {
    rig.clock.await(engine().lookUps().resumeAsSeen(engine().lookUp(id)));
  }

  /** Each id with its reason, sorted, once the log has had time to review them. */
  List<String> listed() {
    rig.run(8);
    return engine().needingPerson().stream()
        .map(each -> each.id() + " " + Codes.of(each.remarks().reason().orElseThrow()))
        .sorted()
        .toList();
  }

  RigEngine engine() {
    return new RigEngine(rig, rig.node(2));
  }

  long keyOf(String id) {
    return Objects.requireNonNull(keys.get(id));
  }
}
