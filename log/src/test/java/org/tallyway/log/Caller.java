package org.tallyway.log;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.book.Figures;
import org.tallyway.log.book.Handling;
import org.tallyway.log.book.Stamp;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.intake.LookUps;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Draft;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.genesis.IdLanes;
import org.tallyway.runtime.flow.Urgency;

/** Calls to any node of a rig, without the rig's checks of each receipt. */
record Caller(Rig rig) {
  DecisionResult decide(RigNode node, Decision decision) {
    return decide(node, List.of(decision)).getFirst();
  }

  List<DecisionResult> decide(RigNode node, List<Decision> decisions) {
    var answer = new CompletableFuture<List<DecisionResult>>();
    node.decide(decisions, answer::complete);
    return rig.clock.await(answer);
  }

  PayoutResult payOut(RigNode node, Decision decision) {
    var answer = new CompletableFuture<PayoutResult>();
    node.core
        .payouts()
        .pay(
            node.loop,
            List.of(decision),
            Urgency.INSTANT,
            Duration.ofSeconds(1),
            (_, result) -> answer.complete(result));
    return rig.clock.await(answer);
  }

  CompletableFuture<List<PaymentResult>> startCancel(RigNode node, List<String> ids) {
    return new LookUps(node.core.payouts()).cancel(node.loop, ids);
  }

  PaymentResult cancel(RigNode node, String id) {
    return rig.clock.await(startCancel(node, List.of(id))).getFirst();
  }

  Map<String, Payout> find(RigNode node, String id) {
    return rig.clock.await(new LookUps(node.core.payouts()).find(List.of(id)));
  }

  /** Gives a decision its slot as an earlier release did, before it was checked for slips. */
  void issueUnchecked(Decision decision) {
    issue(decision, command -> command);
  }

  /** As release 0.2.1 logged it: in the book, and with nothing reserved. */
  void issueUnreserved(Decision decision) {
    KeyedBody body = rig.bankKey.passbook(decision.account()).encrypt(decision);
    var handling =
        new Handling(
            decision.bank(),
            rig.bankKey.lock(body.key(), body.published().commitment()),
            Handling.Wish.PAYOUT);
    long now = rig.node(0).loop.utcMillis();
    issue(
        decision,
        command ->
            new Command.IssueTracked(command, Stamp.at(now), List.of(handling), Figures.NONE));
  }

  private void issue(Decision decision, Function<Command.Issue, Command> form) {
    int lane =
        IdLanes.laneOf(rig.board.genesis, Decision.hashOfId(decision.id()), rig.board.lanes.size());
    Passbook passbook = rig.bankKey.passbook(decision.account());
    Body body = passbook.encrypt(decision).published();
    var draft =
        new Draft(
            IdKey.of(Decision.hashOfId(decision.id())), passbook.tag(), body.commitment(), body);
    byte[] command = form.apply(new Command.Issue(0, 0, List.of(draft))).toBytes();
    rig.clock.await(rig.node(lane * Rig.REPLICAS).core.lane().replica().submit(command));
  }
}
