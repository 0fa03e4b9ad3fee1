package org.tallyway.runtime.http;

import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.ArrayList;
import java.util.List;

/**
 * How much the caller of one HTTP/2 connection may send next. While it sends requests that
 * {@linkplain Exchange#pushBack push back}, that is its share of their limit, less what it has in
 * flight.
 */
final class ReceiveWindow {
  private static final int FIRST_BYTES = Http2CodecUtil.DEFAULT_WINDOW_SIZE;

  private final class Use {
    final InFlightLimit limit;
    long heldBytes;
    long mostHeldThisSecond;
    boolean usedThisSecond;

    Use(InFlightLimit limit) {
      this.limit = limit;
      limit.countConnections(1);
      uses.add(this);
    }
  }

  private final List<Use> uses = new ArrayList<>(2);
  private long bytesThisSecond;
  private long bytesLastSecond;

  /** Otherwise it doubles with each round trip, so that a long link is soon full. */
  int bytes() {
    if (uses.isEmpty()) {
      return Math.clamp(bytesThisSecond + bytesLastSecond, FIRST_BYTES, ListRequest.MAX_BYTES);
    }
    long room = 0;
    for (Use use : uses) {
      room = Math.max(room, use.limit.shareBytes() - use.heldBytes);
    }
    return (int) room;
  }

  void received(int bytes) {
    bytesThisSecond += bytes;
  }

  /** Counts more bytes as in flight, or fewer. */
  void hold(InFlightLimit limit, int moreBytes) {
    Use use = useOf(limit);
    use.heldBytes += moreBytes;
    use.mostHeldThisSecond = Math.max(use.mostHeldThisSecond, use.heldBytes);
    use.usedThisSecond = true;
  }

  boolean hasNearlyFilled(InFlightLimit limit) {
    for (Use use : uses) {
      if (use.limit.equals(limit)) {
        return nearlyFills(use.heldBytes, limit);
      }
    }
    return false;
  }

  /** The same, at any time in this second. */
  boolean wasNearlyFilled(InFlightLimit limit) {
    return uses.stream()
        .anyMatch(use -> use.limit.equals(limit) && nearlyFills(use.mostHeldThisSecond, limit));
  }

  private static boolean nearlyFills(long bytes, InFlightLimit limit) {
    return bytes >= limit.shareBytes() * 3 / 4;
  }

  private Use useOf(InFlightLimit limit) {
    for (Use use : uses) {
      if (use.limit.equals(limit)) {
        return use;
      }
    }
    return new Use(limit);
  }

  void secondPassed() {
    // What came under a limit earns no window for the time after it.
    bytesLastSecond = uses.isEmpty() ? bytesThisSecond : 0;
    bytesThisSecond = 0;
    for (Use use : List.copyOf(uses)) {
      if (!use.usedThisSecond && use.heldBytes == 0) {
        use.limit.countConnections(-1);
        uses.remove(use);
      }
      use.usedThisSecond = false;
      use.mostHeldThisSecond = use.heldBytes;
    }
  }

  void close() {
    uses.forEach(use -> use.limit.countConnections(-1));
    uses.clear();
  }
}
