package org.tallyway.runtime.http;

import io.netty.channel.Channel;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import org.tallyway.runtime.ConnectionCharge;
import org.tallyway.runtime.ConnectionPlaces;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.Loop;

/** One client's connection, on which nothing may stay too long in any {@link Phase}. */
abstract sealed class Connection permits SerialConnection, MultiplexedConnection {
  /** Or the system would take megabytes of each unread answer, where no share counts them. */
  private static final long MAX_UNSENT_BYTES = 64 << 10;

  /** What a connection's place pays for: the request being decoded, and the one before. */
  private static final int FREE_BYTES = 2 * HeadLimit.HEAP_BYTES;

  final Channel channel;
  final ServerLoop server;

  private final Runnable flush = this::flush;
  private final ServerLimits serverLimits;
  private final InetAddress peer;
  private final ConnectionCharge unpaid;

  /** It has shown no token. A pass buys a share of its own, and lifts no limit. */
  private boolean stranger = true;

  private boolean flushQueued;
  private long refusalsSeen;

  Connection(Channel channel, ServerLoop server) {
    this.channel = channel;
    this.server = server;
    serverLimits = server.limits;
    peer = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    unpaid = serverLimits.chargeConnection(peer, channel);
    ConnectionPlaces.takenUp(channel);
    refusalsSeen = ConnectionPlaces.refusals(channel);
    // One read brings 200 payouts, and the usual 16 would keep the loop from answering for so long
    // that clients would take the node for dead. What is not read waits in the sender's buffers.
    channel
        .config()
        .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(1);
  }

  /** Whether flow control can make its caller wait. */
  abstract boolean hasWindow();

  /** What a stranger's request costs besides its body. */
  abstract int strangersOverheadBytes();

  abstract void secondPassed();

  abstract void closed();

  /** Counts a payout's request, and gives another loop to handle it on, if it needs one. */
  Optional<Loop> helper() {
    return Optional.empty();
  }

  /** Lifts the limits on strangers. */
  void recognised() {}

  /** It has been refused a place, so its caller should not keep it. */
  void closeAfterAnswer() {}

  final InetAddress peer() {
    return peer;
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
    return ConnectionPlaces.isCut(channel);
  }

  /** This node's pass came over it. */
  final void countAgainst(Requester node) {
    if (stranger) {
      ConnectionPlaces.countAgainst(node, channel);
    }
  }

  /**
   * A token came over it, so the limits on strangers' connections no longer apply. It throws if
   * token holders have no place left for it.
   */
  final void recognise(Caller caller, RouteTable.Route route) {
    if (stranger && channel.isActive()) {
      String use = String.join(" ", caller.name(), route.name(), hasWindow() ? "2" : "1");
      if (!ConnectionPlaces.admitTokenHolder(use, channel)) {
        closeAfterAnswer();
        throw Problem.overloaded();
      }
      stranger = false;
      chargeUnpaid(0);
      recognised();
    }
  }

  /** Call once a second. Whether it has a token holder's place that another has lately wanted. */
  final boolean isInTheWay() {
    long before = refusalsSeen;
    refusalsSeen = ConnectionPlaces.refusals(channel);
    return !stranger && refusalsSeen > before;
  }

  /** A socket closes a moment before its requests hear of it, and then takes no option. */
  final void aboutToWrite(int bytes) {
    if (stranger
        && bytes > MAX_UNSENT_BYTES
        && channel instanceof EpollSocketChannel
        && channel.isOpen()) {
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
    }
  }

  /** All that a turn of the loop writes leaves together. */
  final void flushSoon() {
    if (!flushQueued) {
      flushQueued = true;
      server.loop.execute(flush);
    }
  }

  void flush() {
    flushQueued = false;
    channel.flush();
  }

  /** An exception or a lack of buffers may be a stranger's doing, and ends only its connection. */
  final void failed(Throwable failure) {
    cut();
    if (failure instanceof Error error && !(error instanceof OutOfMemoryError)) {
      EventLoop.run(
          () -> {
            throw error;
          });
    }
  }

  final void cut() {
    ConnectionPlaces.cut(channel);
  }
}
