package org.tallyway.runtime.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.impl.ConnectionBase;
import java.net.InetAddress;
import org.tallyway.runtime.AnonymousConnections;
import org.tallyway.runtime.ConnectionCharge;

/** One client's connection, on which nothing may stay too long in any {@link Phase}. */
abstract sealed class Connection permits SerialConnection, MultiplexedConnection {
  /** One request's place on its connection. */
  interface Turn {
    void enter(Phase next);

    /** Says whether a caller's share now pays for the request. */
    default void paid(boolean byShare) {}

    /** The whole answer has left. */
    default void written() {}

    /** Drops what is unsent, in a way that the client cannot take for a whole answer. */
    void breakOff();
  }

  /** Or the system would take megabytes of each unread answer, where no share counts them. */
  private static final long MAX_UNSENT_BYTES = 64 << 10;

  /** What a connection's place pays for: the request being decoded, and the one before. */
  private static final int FREE_BYTES = 2 * HeadLimit.HEAP_BYTES;

  /** The library's own handler. */
  final ChannelHandlerContext context;

  private final ServerLimits serverLimits;
  private final InetAddress peer;
  private final Allowance allowance;
  private final ConnectionCharge unpaid;

  /** It has shown no token. A pass buys a share of its own, and lifts no limit. */
  private boolean stranger = true;

  Connection(HttpConnection socket, ServerLimits serverLimits) {
    this.serverLimits = serverLimits;
    context = ((ConnectionBase) socket).channelHandlerContext();
    peer = InetAddress.ofLiteral(socket.remoteAddress().hostAddress());
    allowance = serverLimits.allowance(peer);
    unpaid = serverLimits.chargeConnection(peer, context.channel());
    AnonymousConnections.takenUp(context.channel());
    // One read brings 200 payouts, and the usual 16 would keep the loop from answering for so long
    // that clients would take the node for dead. What is not read waits in the sender's buffers.
    context
        .channel()
        .config()
        .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(1);
  }

  static Connection of(HttpConnection socket, ServerLimits serverLimits) {
    return socket.protocolVersion() == HttpVersion.HTTP_2
        ? new MultiplexedConnection(socket, serverLimits)
        : new SerialConnection(socket, serverLimits);
  }

  /** Starts a request, with what gives back its memory should it be abandoned. */
  abstract Turn begin(HttpServerRequest request, Runnable onAbandon);

  /** What a stranger's request costs besides its body. */
  abstract int strangersOverheadBytes();

  abstract void secondPassed();

  void closed() {}

  /** Lifts the limits on strangers. */
  void recognised() {}

  final InetAddress peer() {
    return peer;
  }

  final Allowance allowance() {
    return allowance;
  }

  final boolean isStranger() {
    return stranger;
  }

  /** Charges a stranger for this much that no request's share pays for, or cuts it off. */
  final void chargeUnpaid(long bytes) {
    long wanted = stranger ? Math.max(0, bytes - FREE_BYTES) : 0;
    if (wanted > unpaid.bytes() && serverLimits.cutsAreBehind()) {
      unpaid.end();
    } else {
      var _ = unpaid.set(wanted);
    }
  }

  final boolean isCut() {
    return AnonymousConnections.isCut(context.channel());
  }

  /** This node's pass came over it. */
  final void countAgainst(Requester node) {
    if (stranger) {
      AnonymousConnections.countAgainst(node, context.channel());
    }
  }

  /** A token came over it, so the limits on strangers' connections no longer apply. */
  final void recognise() {
    if (stranger && context.channel().isActive()) {
      stranger = false;
      chargeUnpaid(0);
      AnonymousConnections.recognise(context.channel());
      recognised();
    }
  }

  /** A socket closes a moment before its requests hear of it, and then takes no option. */
  final void aboutToWrite(int bytes) {
    Channel channel = context.channel();
    if (stranger
        && bytes > MAX_UNSENT_BYTES
        && channel instanceof EpollSocketChannel
        && channel.isOpen()) {
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
    }
  }

  final void cut() {
    AnonymousConnections.cut(context.channel());
  }
}
