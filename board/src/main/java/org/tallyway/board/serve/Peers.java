package org.tallyway.board.serve;

import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.tallyway.board.certify.Vote;
import org.tallyway.board.seat.Ration;
import org.tallyway.board.seat.Roster;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;

/** This node's connections to the other board nodes. */
public final class Peers {
  private static final RpcMethod VOTE = RpcMethod.of("board.vote", Role.BOARD);

  private final Roster roster;
  private final Rpc rpc;
  private final Loop loop;
  private final Loop publicLoop;

  /** Votes and the operator's items. */
  private final Map<Integer, RpcPeer> urgent;

  /** The public's items, which can be megabytes at a time. */
  private final Map<Integer, RpcPeer> bulk;

  public Peers(Roster roster, Rpc rpc, Loop loop, Loop publicLoop) {
    this.roster = roster;
    this.rpc = rpc;
    this.loop = loop;
    this.publicLoop = publicLoop;
    urgent = roster.connect(rpc, loop);
    bulk = roster.connect(rpc, publicLoop);
  }

  /** The connections for small messages that must not wait. */
  public Collection<RpcPeer> urgent() {
    return urgent.values();
  }

  public void broadcast(Vote vote) {
    byte[] body = vote.toBytes();
    urgent.values().forEach(peer -> peer.send(VOTE, body));
  }

  /** Passes on each vote, with its sender's seat. */
  public void onVote(BiConsumer<Integer, Vote> receiver) {
    BiConsumer<Integer, RpcRequest> rationed =
        Ration.of(
            loop,
            (seat, request) -> receiver.accept(seat, Decoder.parse(request.body(), Vote::decode)));
    rpc.serve(
        VOTE,
        loop,
        request -> {
          try {
            rationed.accept(roster.seatOfPeer(request.caller()), request);
          } catch (InvalidException malformed) {
            request.decline(malformed.getMessage());
          }
        });
  }

  /** Serves a method whose handler goes through the {@link Desk}. */
  void serve(
      RpcMethod method, boolean isUrgent, Function<RpcRequest, CompletableFuture<byte[]>> handler) {
    rpc.serve(
        method,
        isUrgent ? loop : publicLoop,
        request ->
            answer(
                request,
                hasLeft(request)
                    ? CompletableFuture.failedFuture(new InvalidException("the caller has no seat"))
                    : handler.apply(request)));
  }

  static void answer(RpcRequest request, CompletableFuture<byte[]> outcome) {
    var _ =
        outcome.whenComplete(
            (reply, problem) -> {
              if (problem == null) {
                request.reply(reply);
              } else {
                request.decline(String.valueOf(problem.getMessage()));
              }
            });
  }

  /** A connection can outlast its caller's seat. */
  private boolean hasLeft(RpcRequest request) {
    return request.callerRole() == Role.BOARD && !roster.names().contains(request.caller());
  }

  Optional<RpcPeer> named(String name, boolean isUrgent) {
    return Optional.ofNullable((isUrgent ? urgent : bulk).get(roster.names().indexOf(name)));
  }
}
