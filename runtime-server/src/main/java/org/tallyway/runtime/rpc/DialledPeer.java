package org.tallyway.runtime.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import java.lang.System.Logger.Level;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.Timeouts;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Trust;

/**
 * The calling end of a connection. Messages wait for the first dial only. After a failure it
 * redials in the background and turns messages away meanwhile, so that callers can try elsewhere.
 */
final class DialledPeer implements RpcPeer, Link.Listener {
  private static final System.Logger LOG = System.getLogger(DialledPeer.class.getName());
  private static final int MAX_OPEN_CALLS = 1 << 16;
  private static final long MIN_REDIAL_MILLIS = 10;
  private static final long MAX_REDIAL_MILLIS = 250;

  private enum State {
    UNUSED,
    FIRST_DIAL,
    UP,
    DOWN,
    CLOSED
  }

  private final class OpenCall extends Timeouts.Entry {
    final int number;
    final Consumer<byte[]> parts;
    final Consumer<RpcResult> done;

    OpenCall(int number, Consumer<byte[]> parts, Consumer<RpcResult> done) {
      this.number = number;
      this.parts = parts;
      this.done = done;
    }

    @Override
    protected void timedOut() {
      expire(number);
    }
  }

  private final String node;
  private final EventLoop loop;
  private final Timeouts timeouts;
  private final PeerTls tls;
  private final PeerVersions versions;
  private final Supplier<Optional<Address>> whereTo;
  private final Map<Integer, OpenCall> calls = new LinkedHashMap<>();
  private final List<Frame> unsent = new ArrayList<>();
  private volatile State state = State.UNUSED;
  private volatile Runnable disconnected = () -> {};
  private @Nullable Channel channel;
  private @Nullable Link link;
  private @Nullable Recognised callee;
  private Loop.@Nullable Timer redial;
  private long unsentBytes;
  private int firstMethod;
  private int answeredWith;
  private int lastCall;
  private long redialMillis = MIN_REDIAL_MILLIS;
  private String whyDown = "";

  DialledPeer(
      String node,
      EventLoop loop,
      PeerTls tls,
      PeerVersions versions,
      Supplier<Optional<Address>> whereTo) {
    this.whereTo = whereTo;
    this.node = node;
    this.loop = loop;
    timeouts = new Timeouts(loop);
    this.tls = tls;
    this.versions = versions;
  }

  @Override
  public String node() {
    return node;
  }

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
    loop.dispatch(
        () -> {
          int call = ++lastCall;
          String obstacle =
              calls.size() >= MAX_OPEN_CALLS
                  ? "too many calls are open"
                  : offer(new Frame(Frame.Kind.CALL, call, method.id(), body));
          if (obstacle == null) {
            var open = new OpenCall(call, parts, done);
            calls.put(call, open);
            timeouts.start(open, timeout);
          } else {
            loop.execute(() -> done.accept(new RpcResult.NotDone(node + ": " + obstacle)));
          }
        });
  }

  @Override
  public void send(RpcMethod method, byte[] body) {
    loop.dispatch(() -> offer(new Frame(Frame.Kind.MESSAGE, 0, method.id(), body)));
  }

  @Override
  public boolean connected() {
    return state == State.UP;
  }

  @Override
  public void onDisconnect(Runnable listener) {
    disconnected = listener;
  }

  @Override
  public void close() {
    loop.execute(
        () -> {
          abandon(State.CLOSED, "the connection was closed");
          if (channel != null) {
            channel.close();
          }
        });
  }

  /** Sends or queues a frame, or else says what stands in the way. */
  private @Nullable String offer(Frame frame) {
    if (frame.body().length > Rpc.MAX_MESSAGE_BYTES) {
      return "the message is too large";
    }
    if (state == State.UNUSED) {
      state = State.FIRST_DIAL;
      firstMethod = frame.method();
      loop.execute(this::dial);
    }
    if (state == State.UP && link != null && link.hasRoom()) {
      link.send(frame);
      return null;
    }
    if (state == State.FIRST_DIAL && unsentBytes < Rpc.MAX_MESSAGE_BYTES) {
      unsent.add(frame);
      unsentBytes += Frame.HEADER_BYTES + frame.body().length;
      return null;
    }
    return state == State.DOWN || state == State.CLOSED
        ? whyDown
        : "too much is waiting to be sent";
  }

  private void expire(int call) {
    if (state == State.FIRST_DIAL) {
      finish(call, new RpcResult.NotDone(node + ": no connection in time"));
    } else {
      finish(call, new RpcResult.Unknown(node + ": no answer in time"));
    }
  }

  private void finish(int call, RpcResult result) {
    OpenCall open = calls.remove(call);
    if (open != null) {
      open.cancelTimeout();
      open.done.accept(result);
    }
  }

  @Override
  public void redialNow() {
    loop.dispatch(
        () -> {
          if (redial != null) {
            redial.cancel();
            dial();
          }
        });
  }

  private void dial() {
    redial = null;
    if (state == State.CLOSED) {
      return;
    }
    Address address = whereTo.get().orElse(null);
    if (address == null) {
      lost("the trust file lists no peer port for it");
      return;
    }
    ChannelFuture connecting =
        loop.dial(
            address,
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel fresh) {
                fresh.pipeline().addLast(new Greeting((version, _) -> secure(fresh, version)));
              }
            });
    Channel dialled = connecting.channel();
    channel = dialled;
    link = null;
    Loop.Timer patience =
        loop.schedule(
            TlsRpc.SETUP_TIMEOUT,
            () -> {
              if (state != State.UP) {
                dialled.close();
              }
            });
    int version =
        tls.trust().node(node).map(Node::role).map(versions::with).orElse(PeerVersions.NEWEST);
    Runnable ended =
        () -> {
          patience.cancel();
          lost(whyEnded(address, connecting.isSuccess()));
        };
    connecting.addListener(
        outcome -> {
          if (outcome.isSuccess()) {
            dialled.closeFuture().addListener(_ -> loop.execute(ended));
            Greeting.send(dialled, version, firstMethod);
          } else {
            loop.execute(ended);
          }
        });
  }

  private String whyEnded(Address address, boolean connected) {
    if (link != null) {
      return link.whyClosed();
    }
    return connected
        ? address + " did not answer the greeting. It may run an older release, or be stopping."
        : "cannot connect to " + address;
  }

  private void secure(Channel greeted, int version) {
    answeredWith = version;
    link = Link.over(greeted, loop, tls.dialling(greeted.alloc()), this);
  }

  @Override
  public void secured(Link secured, X509Certificate peer) {
    Trust trust = tls.trust();
    trust
        .identify(peer)
        .filter(identity -> identity.name().equals(node))
        .ifPresentOrElse(
            identity -> {
              callee = new Recognised(identity, peer, trust);
              secured.recognise(identity, tls.isOwnParty(identity));
            },
            () ->
                secured.close(
                    peer.getSubjectX500Principal()
                        + " answered in its place, or with a retired certificate"));
  }

  @Override
  public void received(Link from, Frame frame) {
    if (callee != null && callee.cutsOff(from, tls.trust())) {
      return;
    }
    if (callee != null && !versions.worksWith(callee.identity().role(), answeredWith)) {
      from.close("it runs an older release");
      return;
    }
    if (state == State.FIRST_DIAL || state == State.DOWN) {
      state = State.UP;
      redialMillis = MIN_REDIAL_MILLIS;
      whyDown = "";
      // A call that timed out while it waited was reported as not done, so it must not go now.
      unsent.removeIf(held -> held.kind() == Frame.Kind.CALL && !calls.containsKey(held.call()));
      unsent.forEach(from::send);
      unsent.clear();
    }
    switch (frame.kind()) {
      case REPLY -> finish(frame.call(), new RpcResult.Reply(frame.body()));
      case DECLINED -> finish(frame.call(), new RpcResult.NotDone(new String(frame.body(), UTF_8)));
      case FAILED -> finish(frame.call(), new RpcResult.Unknown(new String(frame.body(), UTF_8)));
      case PART ->
          Optional.ofNullable(calls.get(frame.call()))
              .ifPresent(open -> open.parts.accept(frame.body()));
      case HEARTBEAT, CALL, MESSAGE -> {}
    }
  }

  private void lost(String why) {
    if (state == State.CLOSED) {
      return;
    }
    if (!why.equals(whyDown)) {
      LOG.log(Level.INFO, "No connection to {0}: {1}", node, why);
    }
    boolean wasUp = state == State.UP;
    redial = loop.schedule(Duration.ofMillis(redialMillis), this::dial);
    redialMillis = Math.min(2 * redialMillis, MAX_REDIAL_MILLIS);
    abandon(State.DOWN, why);
    if (wasUp) {
      disconnected.run();
    }
  }

  private void abandon(State next, String why) {
    String reason = node + ": " + why;
    RpcResult result =
        state == State.UP ? new RpcResult.Unknown(reason) : new RpcResult.NotDone(reason);
    state = next;
    whyDown = why;
    unsent.clear();
    List.copyOf(calls.keySet()).forEach(call -> finish(call, result));
  }
}
