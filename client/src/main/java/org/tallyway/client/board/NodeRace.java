package org.tallyway.client.board;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * One call, put to one board node after another until a reply passes its checks. A node that fails
 * is left at once. A silent one keeps its chance, but the next is asked as well.
 */
final class NodeRace<T> {
  /** The reply, and the node that gave it. */
  record Won<T>(int node, T reply) {}

  private final Loop loop;
  private final BoardTransport transport;
  private final BoardCall<?, ?> call;
  private final byte[] request;
  private final Function<byte[], T> check;
  private final CompletableFuture<Won<T>> result = new CompletableFuture<>();
  private int next;
  private int asked;
  private int failed;

  /** {@code check} reads a reply, and throws {@link InvalidException} for a bad one. */
  NodeRace(
      Loop loop,
      BoardTransport transport,
      BoardCall<?, ?> call,
      byte[] request,
      Function<byte[], T> check) {
    this.loop = loop;
    this.transport = transport;
    this.call = call;
    this.request = request;
    this.check = check;
  }

  CompletableFuture<Won<T>> startAt(int node) {
    next = node;
    askNext();
    return result;
  }

  private void askNext() {
    if (result.isDone() || asked == Genesis.PARTIES) {
      return;
    }
    int node = next;
    next = (next + 1) % Genesis.PARTIES;
    int attempt = ++asked;
    Loop.Timer impatience = loop.schedule(call.patience(), this::askNext);
    transport.send(
        node,
        call,
        request,
        outcome -> {
          impatience.cancel();
          settle(node, outcome);
          if (attempt == asked) {
            askNext();
          }
        });
  }

  private void settle(int node, RpcResult outcome) {
    if (result.isDone()) {
      return;
    }
    switch (outcome) {
      case RpcResult.Reply(byte[] body) -> accept(node, body);
      case RpcResult.NotDone(String why) -> fail(why);
      case RpcResult.Unknown(String why) -> fail(why);
    }
  }

  private void accept(int node, byte[] body) {
    T reply;
    try {
      reply = check.apply(body);
    } catch (InvalidException bad) {
      fail(bad.getMessage());
      return;
    }
    result.complete(new Won<>(node, reply));
  }

  private void fail(String why) {
    if (++failed == Genesis.PARTIES) {
      result.completeExceptionally(new BoardUnreachableException(why));
    }
  }
}
