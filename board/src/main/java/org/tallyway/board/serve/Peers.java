package org.tallyway.board.serve;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.tallyway.board.certify.Vote;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;

/** This node's connections to the other board nodes. */
public final class Peers {
  private static final RpcMethod VOTE = RpcMethod.of("board.vote", Role.BOARD);

  private final List<String> names;
  private final Rpc rpc;
  private final Loop loop;
  private final Loop publicLoop;

  /** Votes and the operator's items. */
  private final Map<String, RpcPeer> urgent = new LinkedHashMap<>();

  /** The public's items, which can be megabytes at a time. */
  private final Map<String, RpcPeer> bulk = new LinkedHashMap<>();

  public Peers(List<String> names, int self, Rpc rpc, Loop loop, Loop publicLoop) {
    this.names = names;
    this.rpc = rpc;
    this.loop = loop;
    this.publicLoop = publicLoop;
    for (String name : names) {
      if (!name.equals(names.get(self))) {
        urgent.put(name, rpc.connect(name, loop));
        bulk.put(name, rpc.connect(name, publicLoop));
      }
    }
  }

  public void broadcast(Vote vote) {
    byte[] body = vote.toBytes();
    urgent.values().forEach(peer -> peer.send(VOTE, body));
  }

  /** Passes on each vote, with its sender's position in the genesis. */
  public void onVote(BiConsumer<Integer, Vote> receiver) {
    rpc.serve(
        VOTE,
        loop,
        request -> {
          try {
            receiver.accept(
                names.indexOf(request.caller()), Decoder.parse(request.body(), Vote::decode));
          } catch (InvalidException malformed) {
            request.decline(malformed.getMessage());
          }
        });
  }

  /** Serves a method whose handler goes through the {@link Desk}. */
  void serve(
      RpcMethod method, boolean isUrgent, Function<byte[], CompletableFuture<byte[]>> handler) {
    rpc.serve(
        method,
        isUrgent ? loop : publicLoop,
        request ->
            handler
                .apply(request.body())
                .whenComplete(
                    (reply, problem) -> {
                      if (problem == null) {
                        request.reply(reply);
                      } else {
                        request.decline(String.valueOf(problem.getMessage()));
                      }
                    }));
  }

  Optional<RpcPeer> named(String name, boolean isUrgent) {
    return Optional.ofNullable((isUrgent ? urgent : bulk).get(name));
  }
}
