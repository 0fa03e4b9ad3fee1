package org.tallyway.client.board;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Race;
import org.tallyway.runtime.rpc.RpcResult;

/** One call, which any board node may answer if its reply passes the checks. */
final class BoardQuestion<T> implements Race.Question<RpcResult, T> {
  private final BoardTransport transport;
  private final List<Integer> order;
  private final BoardCall<?, ?> call;
  private final byte[] request;
  private final Function<byte[], T> check;
  private String lastFailure = "";

  /** {@code check} reads a reply, and throws {@link InvalidException} for a bad one. */
  BoardQuestion(
      BoardTransport transport,
      List<Integer> order,
      BoardCall<?, ?> call,
      byte[] request,
      Function<byte[], T> check) {
    this.transport = transport;
    this.order = order;
    this.call = call;
    this.request = request;
    this.check = check;
  }

  /** Gives the winner's position in the order, or fails with {@link BoardUnreachableException}. */
  CompletableFuture<Race.Won<T>> race(Loop loop, Duration patience) {
    return Race.runInRounds(loop, order.size(), 0, patience, this)
        .thenApply(end -> end.orElseThrow(() -> new BoardUnreachableException(lastFailure)));
  }

  @Override
  public void ask(int position, Consumer<RpcResult> done) {
    transport.send(order.get(position), call, request, done);
  }

  @Override
  public Optional<T> read(RpcResult result) {
    try {
      return switch (result) {
        case RpcResult.Reply(byte[] body) -> Optional.of(check.apply(body));
        case RpcResult.NotDone(String why) -> failed(why);
        case RpcResult.Unknown(String why) -> failed(why);
      };
    } catch (InvalidException bad) {
      return failed(bad.getMessage());
    }
  }

  private Optional<T> failed(String why) {
    lastFailure = why;
    return Optional.empty();
  }
}
