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
import java.util.concurrent.atomic.AtomicLong;
import org.tallyway.runtime.flow.Shares;
import org.tallyway.runtime.http.Requester;

/**
 * Bounds the connections to a process's ports, so that they never take the file descriptors that it
 * needs for files and peers.
 *
 * <p>A connection counts as a stranger's from the moment it is accepted, before any handshake. Once
 * there are too many, each new one ends the oldest of the address that has most, so strangers never
 * keep anyone from connecting. Connections with a pass, or with another party's certificate, have
 * places of their own under the same rule. So have token holders, of whom the heaviest is refused.
 */
public final class ConnectionPlaces {
  private static final int MOST = 16_384;

  private static final int FEWEST = 512;

  /**
   * A connection can hold 64 KiB that no share pays for, and all may take an eighth of the heap.
   */
  private static final int HEAP_BYTES_EACH = 512 << 10;

  /** A token holder's requests and answers are paid for apart. */
  private static final int HEAP_BYTES_WITH_TOKEN = 32 << 10;

  /** For files, and for connections that a node opens or that its party's nodes do. */
  private static final int MOST_RESERVED = 32_768;

  private static final AttributeKey<ConnectionPlaces> ALL = AttributeKey.valueOf("places");
  private static final AttributeKey<Shares.Holding> PLACE = AttributeKey.valueOf("stranger");
  private static final AttributeKey<Shares> PLACES_FOR_NODES = AttributeKey.valueOf("nodes");

  private static final AttributeKey<Boolean> CUT = AttributeKey.valueOf("cut");
  private static final AttributeKey<Future<?>> DEADLINE = AttributeKey.valueOf("first words");
  private static final long FIRST_WORDS_SECONDS = 20;

  private final Shares places;
  private final Shares placesForNodes;
  private final Shares placesForTokens;
  private final AtomicLong refusals = new AtomicLong();

  /** With few descriptors, strangers get an eighth, and nodes and token holders a quarter each. */
  ConnectionPlaces(long descriptors) {
    long heap = Runtime.getRuntime().maxMemory();
    long strangers = Math.min(descriptors / 8, Math.clamp(heap / HEAP_BYTES_EACH, FEWEST, MOST));
    long reserved = Math.min(descriptors / 8 * 3, MOST_RESERVED);
    places = new Shares(strangers, Duration.ZERO);
    placesForNodes = new Shares(2 * strangers, Duration.ZERO);
    placesForTokens =
        new Shares(Math.min(descriptors - reserved - 3 * strangers, heap / HEAP_BYTES_WITH_TOKEN));
  }

  static long descriptorsOfThisProcess() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }

  /**
   * A token came over the connection. If the places are full, a heavier use loses its oldest.
   *
   * @param use names the caller and what it asks for, so that its payouts keep out no order
   * @return false if it has no place, and stays a stranger's
   */
  public static boolean admitTokenHolder(String use, Channel connection) {
    ConnectionPlaces all = connection.attr(ALL).get();
    if (all != null) {
      Shares.Holding place = all.placesForTokens.open(use, System::nanoTime, () -> cut(connection));
      if (!place.resize(1)) {
        all.refusals.incrementAndGet();
        return false;
      }
      connection.closeFuture().addListener(_ -> place.release());
    }
    recognise(connection);
    return true;
  }

  /** How often a token holder has found no place at the ports of this connection's process. */
  public static long refusals(Channel connection) {
    ConnectionPlaces all = connection.attr(ALL).get();
    return all == null ? 0 : all.refusals.get();
  }

  /** The connection is a node's that need not be trusted. From now on it counts against that. */
  public static void countAgainst(Requester node, Channel connection) {
    Shares forNodes = connection.attr(PLACES_FOR_NODES).getAndSet(null);
    if (forNodes != null && connection.isOpen()) {
      recognise(connection);
      takePlace(forNodes, node.name(), connection);
    }
  }

  /** The connection gives up its place, and with no other is never ended to make room. */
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
    connection.attr(ALL).set(this);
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
