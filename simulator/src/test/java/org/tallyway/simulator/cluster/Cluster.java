package org.tallyway.simulator.cluster;

import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.objects.StoreUrl;
import org.tallyway.replication.rig.Worlds;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.simulator.Dice;
import org.tallyway.testkit.MemoryDisk;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedHttp;
import org.tallyway.testkit.SimulatedNetwork;
import org.tallyway.testkit.SimulatedStore;

/** Every node of one run, and the network between them. */
public final class Cluster implements AutoCloseable {
  final SimulatedClock clock;
  final Deployment deployment;
  final Dice dice;
  final Taps taps;
  final Onlooker onlooker;
  final SimulatedNetwork network;
  final SimulatedHttp http;
  final MemoryDisk.Contents contents = new MemoryDisk.Contents();
  final Path root = Worlds.memoryDirectory();

  private final Map<StoreUrl, SimulatedStore> stores = new HashMap<>();
  private final Links links = new Links();
  private List<Host> hosts;

  public Cluster(
      SimulatedClock clock, Deployment deployment, Dice dice, Taps taps, Onlooker onlooker) {
    this.clock = clock;
    this.deployment = deployment;
    this.dice = dice;
    this.taps = taps;
    this.onlooker = onlooker;
    network = new SimulatedNetwork(clock, dice.random().split());
    network.setReachable(links::reaches);
    http = new SimulatedHttp(network);
    hosts = deployment.trust().nodes().stream().map(node -> new Host(this, node)).toList();
  }

  public Deployment deployment() {
    return deployment;
  }

  public SimulatedNetwork network() {
    return network;
  }

  public Links links() {
    return links;
  }

  public List<Host> hosts() {
    return hosts;
  }

  /** The machine of a node that an amendment has listed. It is not started yet. */
  public Host add(Node node) {
    var host = new Host(this, node);
    if (node.role() == Role.BOARD) {
      host.replaceDisk(false);
    }
    hosts = Stream.concat(hosts.stream(), Stream.of(host)).toList();
    return host;
  }

  /** Leaves out a node that has lost its seat. */
  public List<Host> group(Role role, int group) {
    return deployment.names(role, group).stream()
        .flatMap(name -> hosts.stream().filter(host -> host.name().equals(name)))
        .toList();
  }

  public List<Host> groupOf(Host host) {
    return group(host.node().role(), host.node().group());
  }

  public Loop newLoop() {
    return clock.newLoop();
  }

  /** An HTTP client on the named host, which need not be a node. */
  public HttpClient http(String host, Loop loop) {
    return taps.http(host, http.client(host, loop));
  }

  /** A client of the board's public port. */
  public BoardClient board(String host, Loop loop) {
    return board(host, loop, BoardTransport.overHttp(deployment::trust, http(host, loop)));
  }

  BoardClient board(String host, Loop loop, BoardTransport transport) {
    BoardTransport overheard =
        (node, call, request, done) ->
            transport.send(
                node,
                call,
                request,
                result -> {
                  if (result instanceof RpcResult.Reply(byte[] body)
                      && !call.equals(BoardCalls.READY)) {
                    onlooker.certified(call.answered().parse(body).certificate());
                  }
                  done.accept(result);
                });
    return new BoardClient(deployment.genesis(), loop, taps.board(host, overheard), dice.random());
  }

  @Override
  public void close() {
    FileSystem files = root.getFileSystem();
    FileWork.orHalt("drop the simulated disks", files::close);
  }

  /** The object store at a URL, which is there as soon as someone asks. */
  public SimulatedStore store(StoreUrl url) {
    return stores.computeIfAbsent(url, _ -> new SimulatedStore(url.place(), clock.newLoop()));
  }
}
