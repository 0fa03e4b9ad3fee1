package org.tallyway.watch.node;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.RpcResult;

/** Asks every board node for its own newest certificate, since a fork shows only between nodes. */
final class BoardSurvey {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private BoardSurvey() {}

  static void start(BoardTransport board, Loop loop, Consumer<Certificate> observer) {
    byte[] request = BoardCalls.STATUS.asked().toBytes(new BoardCall.Asked<>(0, false));
    loop.every(
        PERIOD,
        () -> {
          for (int node = 0; node < Genesis.PARTIES; node++) {
            board.send(
                node,
                BoardCalls.STATUS,
                request,
                result -> certificateIn(result).ifPresent(observer));
          }
        });
  }

  private static Optional<Certificate> certificateIn(RpcResult result) {
    try {
      return result instanceof RpcResult.Reply(byte[] body)
          ? Optional.of(BoardCalls.STATUS.answered().parse(body).certificate())
          : Optional.empty();
    } catch (InvalidException garbled) {
      return Optional.empty();
    }
  }
}
