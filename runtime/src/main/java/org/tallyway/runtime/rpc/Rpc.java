package org.tallyway.runtime.rpc;

import java.util.function.Consumer;
import org.tallyway.runtime.Loop;

/** A node's calls to and from other nodes. Any thread may use it. */
public interface Rpc {
  /** The largest request or reply. */
  int MAX_MESSAGE_BYTES = 32 << 20;

  /**
   * Serves a method on this node's peer port, running the handler on the given loop. A connection
   * lives on the loop of the first method called over it, so such calls cross no thread.
   *
   * <p>A handler that throws an {@code InvalidException} or a {@code DamagedException} gives its
   * caller {@link RpcResult.Unknown}. Any other failure halts the node, whose state may be half
   * changed.
   */
  void serve(RpcMethod method, Loop loop, Consumer<RpcRequest> handler);

  /**
   * Returns a connection of its own to the named node, whose I/O and callbacks run on the given
   * loop. It dials on first use, and again after any failure. Give bulk transfers their own.
   */
  RpcPeer connect(String node, Loop loop);
}
