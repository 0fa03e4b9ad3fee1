package org.tallyway.replication.wire;

import java.time.Duration;
import java.util.function.Consumer;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/** A connection that {@code own} encrypts and writes, and that calls back on {@code user}. */
record PeerOnAnotherLoop(RpcPeer peer, Loop own, Loop user) implements RpcPeer {
  @Override
  public String node() {
    return peer.node();
  }

  @Override
  public void call(RpcMethod method, byte[] body, Duration timeout, Consumer<RpcResult> done) {
    peer.call(method, body, timeout, result -> user.execute(() -> done.accept(result)));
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
  public void redialNow() {
    peer.redialNow();
  }

  @Override
  public void onDisconnect(Runnable listener) {
    peer.onDisconnect(() -> user.execute(listener));
  }

  /** From its own loop, so that what was sent before is written first. */
  @Override
  public void close() {
    own.execute(peer::close);
  }
}
