package org.tallyway.runtime;

import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Has a port accept many waiting connections in one turn of its loop. Left alone, Netty's epoll
 * port accepts one. A busy loop then falls behind callers that time out and connect again, and
 * never catches up.
 */
final class AcceptsInTurn extends DefaultMaxMessagesRecvByteBufAllocator {
  /** Few enough for the descriptors that {@link ConnectionPlaces} leaves spare. */
  private static final int MOST = 128;

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      private int accepted;

      @Override
      public void reset(ChannelConfig config) {
        super.reset(config);
        accepted = 0;
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier mayBeMore) {
        return ++accepted < MOST;
      }

      // A port reads no bytes.
      @Override
      public int guess() {
        return 0;
      }
    };
  }
}
