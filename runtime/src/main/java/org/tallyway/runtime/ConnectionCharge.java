package org.tallyway.runtime;

import io.netty.channel.Channel;
import org.tallyway.runtime.flow.Shares;

/**
 * The memory that one connection makes a node hold, as part of its caller's share. Limits for each
 * connection would multiply, so all draw on one budget. Once that is used up, the heaviest caller's
 * largest connection is cut. Use it on the connection's thread.
 */
public final class ConnectionCharge {
  private final Channel connection;
  private final Shares.Holding holding;
  private long charged;

  public ConnectionCharge(Shares budget, String caller, Channel connection) {
    this.connection = connection;
    holding = budget.open(caller, System::nanoTime, () -> AnonymousConnections.cut(connection));
    connection.closeFuture().addListener(_ -> holding.release());
  }

  /** Charges this much in all, or cuts the connection and returns false. */
  public boolean set(long bytes) {
    if (bytes != charged && !holding.resize(bytes)) {
      AnonymousConnections.cut(connection);
      return false;
    }
    charged = bytes;
    return true;
  }
}
