package org.tallyway.runtime;

import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.tallyway.runtime.flow.Shares;

/**
 * The memory that one connection makes a node hold, as part of its caller's share. Limits for each
 * connection would multiply, so all draw on one budget. Once that is used up, the heaviest caller's
 * largest connection is cut. Use it on the connection's thread.
 */
public final class ConnectionCharge {
  private final Channel connection;
  private final Shares.Holding holding;
  private final LongConsumer ended;
  private final AtomicLong charged = new AtomicLong();

  /**
   * @param ended is told, on any thread, of what has left the budget and is yet to be let go
   */
  public ConnectionCharge(Shares budget, String caller, Channel connection, LongConsumer ended) {
    this.connection = connection;
    this.ended = ended;
    holding = budget.open(caller, System::nanoTime, this::end);
    connection.closeFuture().addListener(_ -> end());
  }

  public long bytes() {
    return charged.get();
  }

  /** Charges this much in all, or cuts the connection and returns false. */
  public boolean set(long bytes) {
    if (bytes == charged.get()) {
      return true;
    }
    if (!holding.resize(bytes)) {
      end();
      return false;
    }
    charged.set(bytes);
    return true;
  }

  public void end() {
    holding.release();
    if (connection.isOpen()) {
      ConnectionPlaces.cut(connection);
    }
    long held = charged.getAndSet(0);
    if (held > 0) {
      ended.accept(held);
    }
  }
}
