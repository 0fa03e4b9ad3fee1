package org.tallyway.ledger;

import java.time.Duration;
import java.util.function.Consumer;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;

/** Sends no call of one method, as a release that does not know it. */
record Withholding(Rpc rpc, String methodName) implements Rpc {
  @Override
  public void serve(RpcMethod method, Loop loop, Consumer<RpcRequest> handler) {
    rpc.serve(method, loop, handler);
  }

  @Override
  public RpcPeer connect(String node, Loop loop) {
    RpcPeer peer = rpc.connect(node, loop);
    return new RpcPeer() {
      @Override
      public String node() {
        return peer.node();
      }

      @Override
      public void call(RpcMethod method, byte[] body, Duration timeout, Consumer<RpcResult> done) {
        if (!method.name().equals(methodName)) {
          peer.call(method, body, timeout, done);
        }
      }

      @Override
      public void send(RpcMethod method, byte[] body) {
        peer.send(method, body);
      }

      @Override
      public boolean connected() {
        return peer.connected();
      }

      @Override
      public void onDisconnect(Runnable listener) {
        peer.onDisconnect(listener);
      }

      @Override
      public void close() {
        peer.close();
      }
    };
  }
}
