package org.tallyway.runtime.rpc;

import org.tallyway.runtime.config.Role;

/** A call, or a one-way message, from another node. */
public interface RpcRequest {
  /** The caller's node name, from its certificate. */
  String caller();

  /** The caller's role, from its certificate. */
  Role callerRole();

  /** The request's bytes, which the handler may keep. */
  byte[] body();

  /** Answers, once, from any thread. For a one-way message it does nothing. */
  void reply(byte[] body);

  /**
   * Sends a piece of the answer ahead of the {@link #reply}, from any thread. Only a caller that
   * used {@link RpcPeer#callInParts} hears it.
   */
  default void replyInPart(byte[] body) {
    throw new UnsupportedOperationException("this request takes only a whole reply");
  }

  /** Answers that nothing was done: the caller gets {@link RpcResult.NotDone}. */
  void decline(String why);
}
