package org.tallyway.replication.wire;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;

/** A replica's connections to the other nodes of its group. Used on the replica's loop. */
public final class Links implements Outbox {
  private static final System.Logger LOG = System.getLogger(Links.class.getName());

  private final Seat seat;
  private final World world;
  private final RpcMethod method;
  private final RpcMethod witnessing;
  private final Consumer<String> onDisconnect;
  private final Map<String, RpcPeer> peers = new TreeMap<>();
  private final Set<String> complainedOf = new TreeSet<>();
  private boolean closed;

  /**
   * @param onDisconnect told the name of each peer whose connection breaks
   */
  public Links(Seat seat, World world, Consumer<String> onDisconnect) {
    this.seat = seat;
    this.world = world;
    this.onDisconnect = onDisconnect;
    method = methodOf(seat);
    witnessing = RpcMethod.of("raft.witness", seat.role());
  }

  public static RpcMethod methodOf(Seat seat) {
    return RpcMethod.of("raft.message", seat.role());
  }

  /** Passes on each message from the group, with its sender. */
  public void listen(BiConsumer<String, Message> receiver) {
    for (RpcMethod served : List.of(method, witnessing)) {
      world
          .rpc()
          .serve(
              served,
              world.loop(),
              request ->
                  decode(request)
                      .ifPresent(message -> deliver(receiver, request.caller(), message)));
    }
  }

  /** The peer port would only log a failure, and leave the replica running half changed. */
  private static void deliver(BiConsumer<String, Message> receiver, String from, Message message) {
    try {
      receiver.accept(from, message);
    } catch (RuntimeException e) {
      throw Halt.because("could not take a message from " + from, e);
    }
  }

  @Override
  public void send(String node, Message message) {
    RpcMethod carrier = message instanceof Message.Witnessing ? witnessing : method;
    to(node).ifPresent(peer -> peer.send(carrier, MessageCodec.encode(message)));
  }

  /** The connection to another node, unless the trust file does not list it in this group. */
  public Optional<RpcPeer> to(String node) {
    RpcPeer peer = peers.get(node);
    if (peer == null && !closed) {
      if (seat.others().contains(node)) {
        peer = connect(node);
        peer.onDisconnect(() -> onDisconnect.accept(node));
        peers.put(node, peer);
      } else {
        complain(node, "the trust file does not list it as a peer of " + seat.name());
      }
    }
    return Optional.ofNullable(peer);
  }

  private RpcPeer connect(String node) {
    RpcPeer peer = world.rpc().connect(node, world.sendLoop());
    return world.sendLoop().equals(world.loop())
        ? peer
        : new PeerOnAnotherLoop(peer, world.sendLoop(), world.loop());
  }

  /** Whether this replica has had anything to do with that other node. */
  public boolean isOpenTo(String node) {
    return peers.containsKey(node);
  }

  public void close() {
    closed = true;
    List<RpcPeer> open = List.copyOf(peers.values());
    peers.clear();
    open.forEach(RpcPeer::close);
  }

  private Optional<Message> decode(RpcRequest request) {
    try {
      return to(request.caller()).map(_ -> MessageCodec.decode(request.body()));
    } catch (InvalidException e) {
      complain(request.caller(), String.valueOf(e.getMessage()));
      return Optional.empty();
    }
  }

  private void complain(String node, String why) {
    if (complainedOf.add(node)) {
      LOG.log(System.Logger.Level.WARNING, "Cannot replicate with {0}: {1}", node, why);
    }
  }
}
