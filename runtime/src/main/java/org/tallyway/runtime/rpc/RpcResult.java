package org.tallyway.runtime.rpc;

/** How a call ended. */
public sealed interface RpcResult {
  /** The peer answered. */
  record Reply(byte[] body) implements RpcResult {}

  /** The call had no effect and never will: it was never sent, or the peer declined it. */
  record NotDone(String why) implements RpcResult {
    /** Older releases answer in these words, so they must never change. */
    public static final NotDone UNKNOWN_METHOD = new NotDone("the node does not serve this method");
  }

  /** The call was sent and no answer came. It may have run, and may still. */
  record Unknown(String why) implements RpcResult {}
}
