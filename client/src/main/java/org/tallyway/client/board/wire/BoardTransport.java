package org.tallyway.client.board.wire;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcResult;

/** Carries encoded calls to the board's nodes. It never retries. */
public interface BoardTransport {
  /**
   * Sends one request to the node that holds that seat. The callback runs exactly once, on the
   * caller's loop, within the call's timeout and never inside this call.
   */
  void send(int node, BoardCall<?, ?> call, byte[] request, Consumer<RpcResult> done);

  /** The same, to a board node or to a watch, which relays the call. */
  interface ToAnyNode {
    void send(Node node, BoardCall<?, ?> call, byte[] request, Consumer<RpcResult> done);
  }

  /** Over the public port, which takes every call but the operator's window writes. */
  static BoardTransport overHttp(Supplier<Trust> trust, HttpClient http) {
    ToAnyNode transport = overHttp(http);
    return (seat, call, body, done) ->
        transport.send(trust.get().nodes(Role.BOARD).get(seat), call, body, done);
  }

  static ToAnyNode overHttp(HttpClient http) {
    Map<String, String> headers = Map.of("content-type", "application/octet-stream");
    return (node, call, body, done) ->
        http.send(
            new Request(
                "POST",
                node.url(),
                node.role() == Role.WATCH ? "/board" + call.path() : call.path(),
                headers,
                body,
                call.timeout()),
            result -> done.accept(asRpc(result)));
  }

  /** Over the peer port, where no public request can get in the way. */
  static BoardTransport overPeerPort(IntFunction<String> holderOfSeat, Rpc rpc, Loop loop) {
    SeatPeers peers = new SeatPeers(holderOfSeat, rpc, loop);
    return (node, call, body, done) ->
        peers.at(node).call(call.method(), body, call.timeout(), done);
  }

  private static RpcResult asRpc(HttpResult result) {
    return switch (result) {
      case HttpResult.Answered(Response response) ->
          switch (response.status()) {
            case 200 -> new RpcResult.Reply(response.body());
            case 404 -> new RpcResult.NotDone(Problem.from(response).detail());
            default -> new RpcResult.Unknown(Problem.from(response).detail());
          };
      case HttpResult.NotSent(String why) -> new RpcResult.NotDone(why);
      case HttpResult.Unknown(String why) -> new RpcResult.Unknown(why);
    };
  }
}
