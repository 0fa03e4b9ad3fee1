package org.tallyway.simulator.load;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.wire.MessageCodec;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.sandbox.crooked.party.ForwardingPeer;
import org.tallyway.sandbox.crooked.party.ForwardingRequest;

/** Charges a node for each message that it sends or receives. */
final class ChargedRpc implements Rpc {
  private enum Leg {
    ASKS,
    IS_ASKED,
    ANSWERS,
    IS_ANSWERED
  }

  private record Place(String method, Leg leg) {}

  /** A leader's appends and a follower's answers are both sent here. */
  static final Object RAFT_SENDS = new Place("raft.message", Leg.ASKS);

  /**
   * The first copy of an entry that a leader sends pays for all that the leader does to its rows.
   */
  private static final double FIRST_COPY = 1.8;

  private final Meter meter;
  private final Rpc real;
  private final List<String> board;
  private long sentThrough;

  ChargedRpc(Meter meter, Rpc real, List<String> board) {
    this.meter = meter;
    this.real = real;
    this.board = board;
  }

  /** What passes to and from the board holds no rows, and does not grow with the load. */
  private void charge(String peer, RpcMethod method, Leg leg, byte[] body) {
    Work eachByte = method.name().startsWith("raft.") ? Work.REPLICATED_BYTE : Work.BYTE;
    int bytes = board.contains(peer) ? 0 : body.length;
    if (bytes > 0
        && leg == Leg.ASKS
        && method.name().equals("raft.message")
        && MessageCodec.decode(body) instanceof Message.Append append
        && !append.entries().isEmpty()) {
      long last = append.entries().getLast().index();
      eachByte = last > sentThrough ? Work.REPLICATED_BYTE : Work.BYTE;
      bytes = last > sentThrough ? (int) (bytes * FIRST_COPY) : bytes;
      sentThrough = Math.max(sentThrough, last);
    }
    meter.charge(Work.MESSAGE, new Place(method.name(), leg), 1, eachByte, bytes);
  }

  @Override
  public void serve(RpcMethod method, Loop loop, Consumer<RpcRequest> handler) {
    real.serve(
        method,
        loop,
        request -> {
          charge(request.caller(), method, Leg.IS_ASKED, request.body());
          handler.accept(
              new ForwardingRequest(request) {
                @Override
                public void reply(byte[] body) {
                  charge(request.caller(), method, Leg.ANSWERS, body);
                  request.reply(body);
                }

                @Override
                public void replyInPart(byte[] body) {
                  charge(request.caller(), method, Leg.ANSWERS, body);
                  request.replyInPart(body);
                }
              });
        });
  }

  @Override
  public RpcPeer connect(String node, Loop loop) {
    return new ForwardingPeer(real.connect(node, loop)) {
      @Override
      public void call(RpcMethod method, byte[] body, Duration timeout, Consumer<RpcResult> done) {
        callInParts(method, body, timeout, _ -> {}, done);
      }

      @Override
      public void callInParts(
          RpcMethod method,
          byte[] body,
          Duration timeout,
          Consumer<byte[]> parts,
          Consumer<RpcResult> done) {
        charge(node, method, Leg.ASKS, body);
        peer.callInParts(
            method,
            body,
            timeout,
            part -> {
              charge(node, method, Leg.IS_ANSWERED, part);
              parts.accept(part);
            },
            result -> {
              if (result instanceof RpcResult.Reply(byte[] reply)) {
                charge(node, method, Leg.IS_ANSWERED, reply);
              }
              done.accept(result);
            });
      }

      @Override
      public void send(RpcMethod method, byte[] body) {
        charge(node, method, Leg.ASKS, body);
        peer.send(method, body);
      }
    };
  }
}
