package org.tallyway.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.ceremony.Seat;
import org.tallyway.ceremony.Terms;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Authority;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Trust;

/** A founded deployment on free loopback ports, whose nodes a test starts as bare contexts. */
public final class TestDeployment implements AutoCloseable {
  private static final Set<Address> GIVEN = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final Trust trust;
  private final List<NodeContext> started = new ArrayList<>();

  public TestDeployment(Path directory, String... moreNodes) {
    this.directory = directory;
    List<Seat> seats =
        Stream.of(
                IntStream.range(0, 7).mapToObj(i -> "board-" + i),
                Stream.of("log-0-a", "ledger-0-a", "ledger-0-b", "gateway-0", "watch-0"),
                Stream.of(moreNodes))
            .flatMap(names -> names)
            .map(name -> Seat.of(name, freeAddress(), freeAddress().port()))
            .toList();
    trust = Rehearsal.run(directory, seats, Terms.standard(Timing.DEFAULT), _ -> {});
  }

  /** The system may offer a port again once it is closed, so one that was given is passed over. */
  public static Address freeAddress() {
    return Stream.generate(TestDeployment::unusedNow).filter(GIVEN::add).findFirst().orElseThrow();
  }

  private static Address unusedNow() {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static URI https(Node node) {
    return URI.create("https://" + node.httpAddress());
  }

  public Trust trust() {
    return trust;
  }

  public NodeConfig config(String name) {
    return NodeConfig.load(
        PartyDirectory.within(directory, trust.node(name).orElseThrow().party()), name);
  }

  public NodeContext start(String name) {
    started.add(new NodeContext(config(name)));
    return started.getLast();
  }

  /** A certificate for any node from any party's authority, whether or not it may issue one. */
  public Credentials issue(String party, String name) {
    var authority = Credentials.read(PartyDirectory.within(directory, party).authority());
    return new Authority(authority).issue(trust.node(name).orElseThrow());
  }

  /** Stops the nodes started so far. */
  @Override
  public void close() {
    started.forEach(NodeContext::close);
    started.clear();
  }
}
