package org.tallyway.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.function.IntSupplier;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Pace;

/**
 * Reads a busy connection once a beat, since waking for a message costs several times as much as
 * handling it. Beats fall on multiples of their length by {@link System#nanoTime}, so all loops
 * read together, just before a lane's round leaves. See journal/http-on-netty.md.
 */
final class ReadBeat extends ChannelInboundHandlerAdapter {
  static final long BEAT_NANOS = Pace.BEAT.toNanos();

  /** A caller with fewer open requests may be waiting for one before it sends the next. */
  static final int LEAST_OPEN_REQUESTS = 8;

  /** Fewer answers than this in a beat would save too few wake-ups to be worth their wait. */
  static final int LEAST_ANSWERS = 8;

  /** Fewer, since all but the first in a beat would wait for their lane's next round anyway. */
  static final int LEAST_CASH_OUTS = 2;

  /** Such a read has paid for its wake-up, and has probably left more behind. */
  private static final int LARGE_READ_BYTES = 32 << 10;

  private final Loop loop;
  private final IntSupplier openRequests;
  private final int leastMessages;
  private long beat;
  private int messagesInBeat;
  private int bytesInRead;
  private boolean filledBuffer;

  /** It goes first in its pipeline. */
  ReadBeat(Loop loop, IntSupplier openRequests, int leastMessages) {
    this.leastMessages = leastMessages;
    this.loop = loop;
    this.openRequests = openRequests;
  }

  /** Counts a message of the kind that may wait for a beat. */
  void heard() {
    messagesInBeat++;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    long now = Math.floorDiv(loop.nanoTime(), BEAT_NANOS);
    if (now != beat) {
      beat = now;
      messagesInBeat = 0;
    }
    var bytes = (ByteBuf) message;
    bytesInRead += bytes.readableBytes();
    filledBuffer = !bytes.isWritable();
    context.fireChannelRead(bytes);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // First, since handlers that find reading switched off ask for one more read.
    context.fireChannelReadComplete();
    ChannelConfig config = context.channel().config();
    long restNanos = (beat + 1) * BEAT_NANOS - loop.nanoTime();
    if (messagesInBeat >= leastMessages
        && !filledBuffer
        && bytesInRead < LARGE_READ_BYTES
        && restNanos > 0
        && openRequests.getAsInt() >= LEAST_OPEN_REQUESTS
        && config.isAutoRead()) {
      config.setAutoRead(false);
      loop.schedule(Duration.ofNanos(restNanos), () -> resume(context.channel()));
    }
    bytesInRead = 0;
  }

  private static void resume(Channel channel) {
    if (channel.isActive()) {
      channel.config().setAutoRead(true);
    }
  }
}
