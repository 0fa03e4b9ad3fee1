package org.tallyway.runtime.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

/** Calls between nodes over real sockets. Its connections end with their loops. */
public final class TlsRpc implements Rpc, AutoCloseable {
  /** From a connection's first packet until it is authenticated. */
  static final Duration SETUP_TIMEOUT = Duration.ofSeconds(10);

  record Service(RpcMethod method, Loop loop, Consumer<RpcRequest> handler) {}

  private final EventLoop acceptor;
  private final @Nullable Address listen;
  private final PeerTls tls;
  private final PeerVersions versions;
  private final Map<Integer, Service> services = new ConcurrentHashMap<>();
  private final AtomicBoolean opening = new AtomicBoolean();
  private volatile @Nullable Channel port;
  private volatile @Nullable Address onlyAddress;
  private volatile Consumer<RpcMethod> onServe = _ -> {};

  /**
   * @param listen the peer port, or null for a node that only makes calls
   */
  public TlsRpc(
      Role role,
      Loop acceptor,
      @Nullable Address listen,
      Supplier<Trust> trust,
      Supplier<Credentials> credentials) {
    this.acceptor = EventLoop.of(acceptor);
    this.listen = listen;
    tls = new PeerTls(trust, credentials);
    versions = new PeerVersions(role);
  }

  /**
   * Calls from a node to itself, over a loopback port that the system picks. Call it on no loop.
   */
  public static TlsRpc toItself(
      Role role, Loop acceptor, Supplier<Trust> trust, Supplier<Credentials> credentials) {
    var rpc = new TlsRpc(role, acceptor, null, trust, credentials);
    rpc.opening.set(true);
    String host = InetAddress.getLoopbackAddress().getHostAddress();
    Channel opened = rpc.bind(host, 0).syncUninterruptibly().channel();
    rpc.port = opened;
    rpc.onlyAddress = new Address(host, ((InetSocketAddress) opened.localAddress()).getPort());
    return rpc;
  }

  /** A sentence for each node whose calls are being refused because its release is older. */
  public List<String> concerns() {
    return versions.concerns();
  }

  /** Sets who is told of each method served from now on. */
  public void onServe(Consumer<RpcMethod> listener) {
    onServe = listener;
  }

  /**
   * The first call opens the port. Make that one from no loop, so that it can throw if it fails.
   */
  @Override
  public void serve(RpcMethod method, Loop loop, Consumer<RpcRequest> handler) {
    Service old = services.put(method.id(), new Service(method, loop, handler));
    if (old != null && !old.method().name().equals(method.name())) {
      throw new IllegalArgumentException(method + " and " + old.method() + " share a number");
    }
    onServe.accept(method);
    // No lock is held while the port opens: the loop that binds it may be serving a method too.
    if (opening.compareAndSet(false, true)) {
      port = open(Objects.requireNonNull(listen, "this role has no peer port"));
    }
  }

  @Override
  public RpcPeer connect(String node, Loop loop) {
    return new DialledPeer(
        node,
        EventLoop.of(loop),
        tls,
        versions,
        () -> Optional.ofNullable(onlyAddress).or(() -> tls.trust().node(node).map(Node::peer)));
  }

  @Override
  public void close() {
    Channel opened = port;
    if (opened != null) {
      opened.close();
    }
  }

  private ChannelFuture bind(String host, int number) {
    return acceptor.listen(host, number, channel -> acceptor.adopt(channel, () -> accept(channel)));
  }

  private Channel open(Address address) {
    ChannelFuture bound = bind(address.host(), address.port());
    if (acceptor.inLoop()) {
      bound.addListener(_ -> acceptor.execute(() -> requireBound(address, bound.cause())));
    } else {
      requireBound(address, bound.awaitUninterruptibly().cause());
    }
    return bound.channel();
  }

  private static void requireBound(Address address, @Nullable Throwable failure) {
    if (failure != null) {
      throw ConfigException.cannotListen(address, failure);
    }
  }

  private void accept(Channel channel) {
    Loop.Timer patience = acceptor.schedule(SETUP_TIMEOUT, channel::close);
    channel.closeFuture().addListener(_ -> patience.cancel());
    channel
        .pipeline()
        .addLast(
            new Greeting(
                (version, method) -> {
                  patience.cancel();
                  acceptor.execute(() -> adopt(channel, version, method));
                }));
  }

  /** Moves a connection to the loop of its first method, and starts TLS there. */
  private void adopt(Channel channel, int version, int method) {
    Service first = services.get(method);
    EventLoop home = first != null && first.loop() instanceof EventLoop real ? real : acceptor;
    Runnable start =
        () -> {
          Greeting.send(channel, PeerVersions.answerTo(version), method);
          Link.over(
              channel,
              home,
              tls.accepting(channel.alloc()),
              new Caller(home, services, tls, caller -> versions.admits(caller, version)));
        };
    if (home.equals(acceptor)) {
      start.run();
    } else {
      channel.deregister().addListener(_ -> home.adopt(channel, () -> home.execute(start)));
    }
  }
}
