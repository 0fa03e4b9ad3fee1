package org.tallyway.log.intake;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.log.book.Origin;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcResult;

/** Has one lane's decisions answered by its leader, over the peer port. */
record Forwarding(Leaders leaders, int lane, RpcMethod method) implements Decisions {

  /** Answers other nodes' forwarded decisions. */
  static void serve(Leaders leaders, RpcMethod method, Decisions issuer) {
    leaders.serve(
        method,
        request -> {
          Forwarded sent =
              Decoder.parse(request.body(), in -> Forwarded.read(in, ListRequest.MAX_ITEMS));
          issuer.decide(
              sent.decisions(),
              sent.origin(),
              leaders.loop(),
              results ->
                  request.reply(
                      Json.list(ListRequest.RESULTS, results, DecisionResultJson::write)));
        });
  }

  @Override
  public void decide(
      List<Decision> decisions,
      Origin origin,
      Executor front,
      Consumer<List<DecisionResult>> done) {
    Wire request = new Forwarded(origin, decisions);
    leaders.call(
        lane,
        method,
        request.toBytes(),
        (reply, otherCopy) ->
            front.execute(
                () -> {
                  List<DecisionResult> results = results(decisions, reply);
                  done.accept(
                      otherCopy
                          ? results.stream().map(NoReceiptResults::inDoubtUnlessFinal).toList()
                          : results);
                }));
  }

  private static List<DecisionResult> results(List<Decision> decisions, RpcResult reply) {
    return switch (reply) {
      case RpcResult.Reply(byte[] body) ->
          Results.read(body, decisions.size(), DecisionResultJson::read);
      case RpcResult.NotDone _ -> NoReceiptResults.forAll(decisions, NoReceiptResults::noLeader);
      case RpcResult.Unknown _ ->
          NoReceiptResults.forAll(decisions, NoReceiptResults::leaderChanged);
    };
  }
}
