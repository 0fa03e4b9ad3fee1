package org.tallyway.replication.practice;

import java.time.Duration;
import java.util.function.Consumer;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * One of a pair that share a node's calls to itself. Each has methods of its own, so whoever calls
 * one is the other.
 *
 * @param node the real node, whose certificate both show
 */
record Alias(Rpc shared, String node, String self, String other) implements Rpc {
  @Override
  public void serve(RpcMethod method, Loop loop, Consumer<RpcRequest> handler) {
    shared.serve(of(self, method), loop, request -> handler.accept(new Heard(request, other)));
  }

  @Override
  public RpcPeer connect(String name, Loop loop) {
    return new Line(shared.connect(node, loop), name);
  }

  private static RpcMethod of(String owner, RpcMethod method) {
    return new RpcMethod(owner + "/" + method.name(), method.callers());
  }

  private record Heard(RpcRequest real, String caller) implements RpcRequest {
    @Override
    public Role callerRole() {
      return real.callerRole();
    }

    @Override
    public byte[] body() {
      return real.body();
    }

    @Override
    public void reply(byte[] body) {
      real.reply(body);
    }

    @Override
    public void replyInPart(byte[] body) {
      real.replyInPart(body);
    }

    @Override
    public void decline(String why) {
      real.decline(why);
    }
  }

  private record Line(RpcPeer real, String node) implements RpcPeer {
    @Override
    public void call(RpcMethod method, byte[] body, Duration timeout, Consumer<RpcResult> done) {
      real.call(of(node, method), body, timeout, done);
    }

    @Override
    public void callInParts(
        RpcMethod method,
        byte[] body,
        Duration timeout,
        Consumer<byte[]> parts,
        Consumer<RpcResult> done) {
      real.callInParts(of(node, method), body, timeout, parts, done);
    }

    @Override
    public void send(RpcMethod method, byte[] body) {
      real.send(of(node, method), body);
    }

    @Override
    public boolean connected() {
      return real.connected();
    }

    @Override
    public void onDisconnect(Runnable listener) {
      real.onDisconnect(listener);
    }

    @Override
    public void close() {
      real.close();
    }
  }
}
