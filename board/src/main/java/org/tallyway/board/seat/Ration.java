package org.tallyway.board.seat;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Allowance;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * Bounds how many messages of one kind each party may have checked on the loop. Use it only for
 * messages that their sender repeats, since the excess is dropped.
 */
public final class Ration {
  /** An honest node sends about 100 stances a second when the board is busiest. */
  private static final int PER_SECOND = 400;

  private Ration() {}

  /** The handler, which now refuses a seat's excess with an {@code InvalidException}. */
  public static BiConsumer<Integer, RpcRequest> of(
      Loop loop, BiConsumer<Integer, RpcRequest> handler) {
    List<Allowance> bySeat =
        Stream.generate(() -> new Allowance(PER_SECOND, loop.nanoTime()))
            .limit(Genesis.PARTIES)
            .toList();
    return (seat, request) -> {
      require(bySeat.get(seat).tryRequest(loop.nanoTime()), "the caller sends too many of these");
      handler.accept(seat, request);
    };
  }
}
