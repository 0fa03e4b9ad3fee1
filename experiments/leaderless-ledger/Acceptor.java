package org.tallyway.ledger;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.tallyway.client.ledger.LedgerMethods;
import org.tallyway.client.ledger.LedgerWire;
import org.tallyway.client.ledger.Run;
import org.tallyway.client.ledger.SlotId;
import org.tallyway.client.ledger.Stamped;
import org.tallyway.ledger.store.Inventory;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.replication.Replica;
import org.tallyway.replication.Replication;
import org.tallyway.replication.StateMachine;
import org.tallyway.runtime.Health;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.runtime.store.KeyValue;

/**
 * A replica of the leaderless ledger: the product's {@link Ledger} in a group of one, so with the
 * same rules, store and write-ahead log. It casts no vote until it has rejoined.
 */
public final class Acceptor implements AutoCloseable {
  private static final RpcMethod INVENTORY = RpcMethod.of("ledger.inventory", Role.LEDGER);
  private static final Set<RpcMethod> VOTING = Set.of(LedgerMethods.PRESENT, LedgerMethods.LOOK);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long UNHEARD = 0;

  private final Ledger.World world;
  private final List<String> group;
  private final int self;
  private final List<Long> boots;
  private final Set<Long> bootsSeen = new HashSet<>();
  private final List<Rejoining.Peer> peers = new ArrayList<>();
  private final Ledger ledger;
  private KeyValue files;
  private LedgerMachine machine;
  private Rejoining rejoining;
  private boolean admitted;

  /** {@code world} gives a group of one, and {@code boot} is random for each start. */
  public Acceptor(
      Ledger.Shard shard, Ledger.World world, List<String> group, String name, long boot) {
    this.world = world;
    this.group = group;
    self = group.indexOf(name);
    boots = new ArrayList<>(Collections.nCopies(group.size(), UNHEARD));
    boots.set(self, boot);
    for (String other : group) {
      if (!other.equals(name)) {
        RpcPeer peer = world.rpc().connect(other, world.loop());
        peers.add((from, done) -> askForInventory(peer, from, done));
      }
    }
    world.rpc().serve(INVENTORY, world.loop(), this::giveInventory);
    ledger =
        new Ledger(
            shard,
            new Ledger.World(
                world.loop(),
                new GuardedRpc(),
                new WatchedSeat(),
                this::openFiles,
                world.background(),
                world.pinnedWatch(),
                world.metrics()));
  }

  public Health health() {
    return new Health(admitted, admitted, admitted ? "" : "It is reading its peers' claims.");
  }

  @Override
  public void close() {
    ledger.close();
  }

  private KeyValue openFiles(Path directory) {
    files = world.stores().apply(directory);
    return files;
  }

  private void rejoin() {
    if (rejoining != null) {
      rejoining.abandon();
    }
    rejoining =
        new Rejoining(
            world.loop(),
            machine.store(),
            peers,
            () -> machine.persist().thenRunAsync(() -> admitted = true, world.loop()));
  }

  private void askForInventory(RpcPeer peer, Run from, Consumer<Optional<Inventory>> done) {
    int index = group.indexOf(peer.node());
    peer.call(
        INVENTORY,
        stamp(LedgerWire.SLOT.encode(from.slot(0))),
        TIMEOUT,
        result -> {
          Optional<Inventory> inventory = Optional.empty();
          if (result instanceof RpcResult.Reply(byte[] bytes)) {
            Stamped reply = Stamped.FORMAT.decode(bytes);
            Long boot = reply.boots().get(index);
            if (boots.get(index) == UNHEARD) {
              hear(index, boot);
            }
            if (boot.equals(boots.get(index))) {
              long now = world.loop().nanoTime();
              inventory = Optional.of(Decoder.parse(reply.body(), in -> Inventory.decode(in, now)));
            }
          }
          done.accept(inventory);
        });
  }

  /** Every vote after this one tells gateways to discount the caller's earlier lives. */
  private void giveInventory(RpcRequest request) {
    if (rejoining == null) {
      request.decline("this replica is replaying its log");
      return;
    }
    int index = group.indexOf(request.caller());
    Stamped asked = Stamped.FORMAT.decode(request.body());
    hear(index, asked.boots().get(index));
    SlotId from = LedgerWire.SLOT.decode(asked.body());
    request.reply(stamp(Inventory.take(machine.store(), files, from.run()).toBytes()));
  }

  private void hear(int index, long boot) {
    // A peer that restarts midway may have lost what it showed, or our boot id.
    if (bootsSeen.add(boot) && boots.set(index, boot) != UNHEARD && !admitted) {
      rejoin();
    }
  }

  private byte[] stamp(byte[] body) {
    return Stamped.FORMAT.encode(new Stamped(boots, body));
  }

  private final class WatchedSeat implements Replication, Replica.Listener {
    @Override
    public <R> Replica<R> open(StateMachine.Factory<R> machines, Replica.Listener unused) {
      return world
          .replication()
          .open(
              directory -> {
                StateMachine<R> opened = machines.open(directory);
                machine = (LedgerMachine) opened;
                return opened;
              },
              this);
    }

    @Override
    public void leadershipGained() {
      rejoin();
    }
  }

  /** Settlements and lists of doubts pass at all times, or a contest could never end. */
  private final class GuardedRpc implements Rpc {
    @Override
    public void serve(RpcMethod method, Loop loop, Consumer<RpcRequest> handler) {
      Consumer<RpcRequest> voting =
          request -> {
            if (admitted) {
              handler.accept(new Stamping(request));
            } else {
              request.decline("this replica is rejoining");
            }
          };
      world.rpc().serve(method, loop, VOTING.contains(method) ? voting : handler);
    }

    @Override
    public RpcPeer connect(String node, Loop loop) {
      return world.rpc().connect(node, loop);
    }
  }

  private final class Stamping implements RpcRequest {
    private final RpcRequest request;

    Stamping(RpcRequest request) {
      this.request = request;
    }

    @Override
    public String caller() {
      return request.caller();
    }

    @Override
    public Role callerRole() {
      return request.callerRole();
    }

    @Override
    public byte[] body() {
      return request.body();
    }

    @Override
    public void reply(byte[] body) {
      request.reply(body.length == 0 ? body : stamp(body));
    }

    @Override
    public void decline(String why) {
      request.decline(why);
    }
  }
}
