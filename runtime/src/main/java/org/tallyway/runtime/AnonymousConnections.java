package org.tallyway.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannel;
import io.netty.util.AttributeKey;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.tallyway.runtime.flow.Shares;
import org.tallyway.runtime.http.Requester;

/**
 * The connections to a process's ports that have shown no token, pass or certificate. They count
 * from the moment they are accepted, before any handshake. Once there are too many, each new one
 * ends the oldest of the address that has most. So strangers never use up the file descriptors, and
 * never keep anyone from connecting. Connections with a pass, or with another party's certificate,
 * have places of their own under the same rule.
 */
public final class AnonymousConnections {
  private static final int MOST = 16_384;

  private static final int FEWEST = 512;

  /**
   * A connection can hold 64 KiB that no share pays for, and all may take an eighth of the heap.
   */
  private static final int HEAP_BYTES_EACH = 512 << 10;

  private static final AttributeKey<Shares.Holding> PLACE = AttributeKey.valueOf("stranger");
  private static final AttributeKey<Shares> PLACES_FOR_NODES = AttributeKey.valueOf("nodes");

  private static final AttributeKey<Boolean> CUT = AttributeKey.valueOf("cut");
  private static final AttributeKey<Future<?>> DEADLINE = AttributeKey.valueOf("first words");
  private static final long FIRST_WORDS_SECONDS = 20;

  private final Shares places;
  private final Shares placesForNodes;

  AnonymousConnections(long most) {
    places = new Shares(most, Duration.ZERO);
    placesForNodes = new Shares(2 * most, Duration.ZERO);
  }

  /** So many that they and the nodes' leave this process a quarter of its file descriptors. */
  static long mostForThisProcess() {
    long descriptors =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
    return Math.min(
        descriptors / 4,
        Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_EACH, FEWEST, MOST));
  }

  /** The connection is a node's that need not be trusted. From now on it counts against that. */
  public static void countAgainst(Requester node, Channel connection) {
    Shares forNodes = connection.attr(PLACES_FOR_NODES).getAndSet(null);
    if (forNodes != null && connection.isOpen()) {
      recognise(connection);
      takePlace(forNodes, node.name(), connection);
    }
  }

  /** The connection is a token holder's or this party's own, and is never ended to make room. */
  public static void recognise(Channel connection) {
    takenUp(connection);
    Shares.Holding place = connection.attr(PLACE).getAndSet(null);
    if (place != null) {
      place.release();
    }
  }

  /** A server has heard enough to take the connection up, and keeps its time from here on. */
  public static void takenUp(Channel connection) {
    Future<?> deadline = connection.attr(DEADLINE).getAndSet(null);
    if (deadline != null) {
      deadline.cancel(false);
    }
  }

  /** A port whose connections count. */
  ServerChannel open(ChannelFactory<? extends ServerChannel> ports) {
    ServerChannel port = ports.newChannel();
    port.pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                Channel connection = count((Channel) accepted);
                connection
                    .attr(DEADLINE)
                    .set(
                        context
                            .executor()
                            .schedule(
                                () -> cut(connection), FIRST_WORDS_SECONDS, TimeUnit.SECONDS));
                context.fireChannelRead(connection);
              }
            });
    return port;
  }

  private Channel count(Channel connection) {
    String caller =
        connection.remoteAddress() instanceof InetSocketAddress remote
            ? Requester.at(remote.getAddress()).name()
            : "";
    connection.attr(PLACES_FOR_NODES).set(placesForNodes);
    connection.closeFuture().addListener(_ -> recognise(connection));
    takePlace(places, caller, connection);
    return connection;
  }

  private static void takePlace(Shares among, String caller, Channel connection) {
    Shares.Holding place = among.open(caller, System::nanoTime, () -> cut(connection));
    connection.attr(PLACE).set(place);
    // With no patience, there is always one to end.
    var _ = place.resize(1);
  }

  /** Whether the connection still takes a place, as a stranger's or as another party's. */
  public static boolean isCounted(Channel connection) {
    return connection.attr(PLACE).get() != null;
  }

  /** A connection closes only in a later task, and nothing more of it should be read meanwhile. */
  public static boolean isCut(Channel connection) {
    return connection.hasAttr(CUT);
  }

  /** Ends a connection from any thread. A polite close would wait for a peer that may not read. */
  public static void cut(Channel connection) {
    connection.attr(CUT).set(true);
    if (connection.isRegistered()) {
      connection.eventLoop().execute(() -> connection.unsafe().close(connection.voidPromise()));
    } else {
      connection
          .pipeline()
          .addFirst(
              new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRegistered(ChannelHandlerContext context) {
                  context.fireChannelRegistered();
                  cut(connection);
                }
              });
    }
  }
}
