package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.rules.Execution;
import org.tallyway.board.state.BoardStore;
import org.tallyway.board.state.Head;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.window.CountsPledge;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Level;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.testkit.MemoryDisk;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedNetwork;

/** Seven production cores and a client in simulated time. Board-0 leads at first. */
public final class BoardRig {
  public static final List<String> NAMES =
      IntStream.range(0, Genesis.PARTIES).mapToObj(i -> "board-" + i).toList();

  public final SimulatedClock clock = new SimulatedClock();
  public final SimulatedLoop loop = clock.newLoop();
  public final SimulatedNetwork network;
  public final Cast cast;
  public final Trust trust;
  public final BoardClient client;
  public final List<RigNode> nodes;
  private boolean isFoundedAnew = true;

  public BoardRig(long seed, Timing timing) {
    this(seed, timing, _ -> {});
  }

  /** {@code beforeStart} may fill the disks and cut links. */
  public BoardRig(long seed, Timing timing, Consumer<BoardRig> beforeStart) {
    cast = new Cast(seed, timing);
    trust =
        trustOf(
            cast.genesis,
            replica("log-0-a", Role.LOG, 0),
            replica("ledger-0-a", Role.LEDGER, 0),
            replica("ledger-0-b", Role.LEDGER, 0),
            replica("ledger-1-a", Role.LEDGER, 1));
    network = new SimulatedNetwork(clock, cast.random);
    Path root = Jimfs.newFileSystem(Configuration.unix()).getPath("/board");
    var contents = new MemoryDisk.Contents();
    nodes =
        IntStream.range(0, Genesis.PARTIES)
            .mapToObj(party -> new RigNode(this, party, root, contents))
            .toList();
    beforeStart.accept(this);
    nodes.forEach(RigNode::start);
    client = newClient();
    elect(0);
    clock.runFor(Duration.ofSeconds(1));
  }

  /** One that lists the board's nodes, and these. */
  public static Trust trustOf(Genesis genesis, Node... others) {
    List<Node> nodes =
        Stream.concat(
                IntStream.range(0, Genesis.PARTIES)
                    .mapToObj(seat -> nodeOf(NAMES.get(seat), genesis.parties().get(seat))),
                Stream.of(others))
            .toList();
    return new Trust(1, genesis.fingerprint().hex(), genesis, List.of(), nodes, List.of(), null);
  }

  private static Node replica(String name, Role role, int group) {
    var address = new Address(name, 1);
    return new Node(name, role, group, role.label(), address.url(), address, null);
  }

  public static Node nodeOf(String name, Genesis.Party party) {
    var address = new Address(name, 1);
    return new Node(
        name, Role.BOARD, 0, party.name(), address.url(), address, party.key().base64());
  }

  /** The node that leads, once one does. */
  public int leader() {
    assertThat(clock.runUntil(() -> nodes.stream().anyMatch(RigNode::leads), Duration.ofSeconds(5)))
        .as("a node leads")
        .isTrue();
    return nodes.stream().filter(RigNode::leads).findFirst().orElseThrow().party;
  }

  /** Has each leader hand over until this node leads. */
  public void elect(int node) {
    for (int turns = 0; leader() != node; turns++) {
      assertThat(turns).as("hand-overs").isLessThan(4 * Genesis.PARTIES);
      clock.await(nodes.get(leader()).handOver());
    }
  }

  /** A client that asks board-0 first. */
  public BoardClient newClient() {
    return new BoardClient(cast.genesis, loop, newTransport(), () -> 0);
  }

  /** A log node's connections to the board. */
  public BoardTransport newTransport() {
    return BoardTransport.overPeerPort(NAMES::get, network.attach("log", Role.LOG), loop);
  }

  /** Calls one node's peer port as a node of that role. */
  public RpcResult call(Role caller, int node, RpcMethod method, Wire request) {
    return call(network.attach("caller", caller), node, method, request);
  }

  /** Calls one node's peer port in the name of another, which then restarts. */
  public RpcResult callAs(int caller, int node, RpcMethod method, Wire request) {
    RpcResult result = call(network.attach(NAMES.get(caller), Role.BOARD), node, method, request);
    crash(caller);
    return result;
  }

  private RpcResult call(Rpc from, int node, RpcMethod method, Wire request) {
    var result = new CompletableFuture<RpcResult>();
    from.connect(NAMES.get(node), loop)
        .call(method, request.toBytes(), Duration.ofSeconds(5), result::complete);
    return clock.await(result);
  }

  /** Restarts a node on what its disk had made durable, and some part of the rest. */
  public void crash(int node) {
    nodes.get(node).kill();
    nodes.get(node).start();
  }

  /** Lets a long time pass in which no node does anything. */
  public void sleep(Duration time) {
    nodes.forEach(node -> node.loop().pause());
    clock.runFor(time);
    nodes.forEach(node -> node.loop().resume());
  }

  /** These nodes hear and tell nobody anything. */
  public void silence(int... nodes) {
    List<String> silent = IntStream.of(nodes).mapToObj(NAMES::get).toList();
    network.setReachable((from, to) -> !silent.contains(from) && !silent.contains(to));
  }

  /** Loses the board's replies to the client, until the next {@link #silence}. */
  public void cutOffClient() {
    network.setReachable((_, to) -> NAMES.contains(to));
  }

  public <T> Certified<T> await(CompletableFuture<Certified<T>> call) {
    return clock.await(call);
  }

  public Status status() {
    return await(client.status(0, true)).status();
  }

  public Head committed(int node) {
    return nodes.get(node).store().head();
  }

  /** Gives the first lane's pledges, which it needs for its first window. */
  public void pledge() {
    var toDeliver = Signed.sign(new ComplaintItem.DeliveryPledge(0), cast.genesis, cast.signing);
    clock.await(client.askAll(BoardCalls.COMPLAIN, new ComplaintItem.Pledge(toDeliver)));
    clock.await(client.pledge(Signed.sign(new CountsPledge(0), cast.genesis, cast.signing)));
    clock.runFor(Duration.ofMillis(500));
  }

  /** Stands in for a log that can seal, for which the board waits after a full stop. */
  public void keepLaneReady() {
    loop.every(Duration.ofMillis(500), () -> client.ready(0));
  }

  /** Fills every disk with the first block of a board that release 0.2.0 founded. */
  public void continueAnOlderBoard() {
    isFoundedAnew = false;
    var first =
        new Block(
            1,
            cast.genesis.fingerprint(),
            50,
            0,
            Hash.ZERO,
            WriteKind.EMPTY,
            0,
            Bytes.wrap(new byte[0]));
    for (RigNode node : nodes) {
      try (KeyValue files = node.open(new StateDirectories(node.dataDir()).live())) {
        Execution.run(
            new BoardStore(files, cast.genesis),
            first.raisingTo(Level.SECOND).toBytes(),
            1,
            cast.genesis);
      }
    }
  }

  public ReservedWindow reserve(long window) {
    if (window == 0 && isFoundedAnew) {
      pledge();
    }
    Certified<List<Progress>> reply =
        await(client.write(new WindowWrite(List.of(), List.of(cast.reservation(0, window)))));
    assertThat(reply.value()).containsExactly(new Progress.Confirmed());
    return reply.status().lane(0).open().getLast();
  }

  public void seal(Signed<Seal> seal) {
    assertThat(await(client.write(new WindowWrite(List.of(seal), List.of()))).value())
        .containsExactly(new Progress.Confirmed());
  }
}
