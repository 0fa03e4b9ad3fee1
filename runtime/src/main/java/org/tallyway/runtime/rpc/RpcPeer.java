package org.tallyway.runtime.rpc;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * A connection to one node. Any thread may use it; its own loop does so without a hop. Messages
 * that arrive do so in the order sent, at most once, and all those of one loop turn share a write.
 * The caller must not change an array after handing it over.
 */
public interface RpcPeer extends AutoCloseable {
  /** The name of the node at the other end. */
  String node();

  /**
   * Calls a method. The callback runs exactly once, on this peer's loop, never inside this call.
   */
  void call(RpcMethod method, byte[] body, Duration timeout, Consumer<RpcResult> done);

  /** The same, and {@code parts} gets each {@link RpcRequest#replyInPart} until the call ends. */
  default void callInParts(
      RpcMethod method,
      byte[] body,
      Duration timeout,
      Consumer<byte[]> parts,
      Consumer<RpcResult> done) {
    throw new UnsupportedOperationException("this connection takes only whole replies");
  }

  /** Sends a message that gets no answer. It is dropped if the peer is down or too far behind. */
  void send(RpcMethod method, byte[] body);

  /** Whether the connection is up, and the peer was heard from lately. */
  boolean connected();

  /** Cuts short any pause before the next dial, since the peer is known to be back. */
  default void redialNow() {}

  /** Sets what runs on this peer's loop whenever a working connection is lost. */
  void onDisconnect(Runnable listener);

  /** Ends the connection and its waiting calls. */
  @Override
  void close();
}
