package org.tallyway.sandbox.crooked;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;

/**
 * The cheats that are armed and under way. Every log node is told, since any may take the request
 * and all must seal alike. It lives in memory, so a restart makes the node honest. Any thread.
 */
final class Plot {
  private static final RpcMethod ARM = RpcMethod.of("crooked.arm", Role.LOG);
  private static final RpcMethod MARK = RpcMethod.of("crooked.mark", Role.LOG);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A cheat whose decision has got its slot in this node's lane. */
  record Deed(Cheat cheat, long window, Hash tag) {}

  /** A cheat, and the hash of an id or a commitment that it is meant for. */
  private record Order(Cheat cheat, Hash target) implements Wire {
    static Order decode(Decoder in) {
      return new Order(in.choice(Cheat.values()), Hash.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.choice(cheat).put(target);
    }
  }

  private final List<RpcPeer> everyNode;
  private final Map<Hash, Cheat> byId = new ConcurrentHashMap<>();
  private final Map<Hash, Cheat> byCommitment = new ConcurrentHashMap<>();
  private final List<Deed> deeds = new CopyOnWriteArrayList<>();

  Plot(NodeContext context) {
    everyNode =
        context.trust().nodes(Role.LOG).stream()
            .map(node -> context.rpc().connect(node.name(), context.loop()))
            .toList();
    collect(context, ARM, byId);
    collect(context, MARK, byCommitment);
  }

  /** Completes once every node that is up knows. */
  CompletableFuture<Void> arm(Cheat cheat, String id) {
    return tell(ARM, new Order(cheat, Decision.hashOfId(id)));
  }

  Optional<Cheat> armedFor(String id) {
    return byId.isEmpty() ? Optional.empty() : Optional.ofNullable(byId.get(Decision.hashOfId(id)));
  }

  /** Lets every replica know the decision when it comes, as they see only its commitment. */
  CompletableFuture<Void> mark(Cheat cheat, Hash commitment) {
    return tell(MARK, new Order(cheat, commitment));
  }

  /** Begins the cheat that this entry is marked for, if any. */
  Optional<Cheat> entered(long window, Hash tag, Hash commitment) {
    Optional<Cheat> cheat = Optional.ofNullable(byCommitment.remove(commitment));
    cheat.ifPresent(marked -> deeds.add(new Deed(marked, window, tag)));
    return cheat;
  }

  /** The oldest deed under way of any of these kinds. */
  Optional<Deed> deed(Cheat... kinds) {
    return deeds.stream().filter(deed -> Arrays.asList(kinds).contains(deed.cheat())).findFirst();
  }

  /** A convicted operator stops, so that it can seal, post a new bond and go on. */
  void giveUp() {
    deeds.clear();
  }

  private CompletableFuture<Void> tell(RpcMethod method, Order order) {
    return CompletableFuture.allOf(
        everyNode.stream()
            .map(
                node -> {
                  var told = new CompletableFuture<Object>();
                  node.call(method, order.toBytes(), TIMEOUT, told::complete);
                  return told;
                })
            .toArray(CompletableFuture[]::new));
  }

  private static void collect(NodeContext context, RpcMethod method, Map<Hash, Cheat> orders) {
    context
        .rpc()
        .serve(
            method,
            context.loop(),
            request -> {
              Order order = Decoder.parse(request.body(), Order::decode);
              orders.put(order.target(), order.cheat());
              request.reply(new byte[0]);
            });
  }
}
