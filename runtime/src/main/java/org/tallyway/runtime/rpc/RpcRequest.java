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

  /** Answers that nothing was done: the caller gets {@link RpcResult.NotDone}. */
  void decline(String why);
}
