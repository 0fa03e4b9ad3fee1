package org.tallyway.log.lanes;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcResult;

/** Has a lane's leader move its book's time on. Any thread may ask. */
public final class LaneTime {
  private static final RpcMethod ADVANCE = RpcMethod.of("log.time.advance", Role.LOG);

  private final Leaders leaders;
  private final int lane;
  private final AtomicLong passedMs = new AtomicLong();

  public LaneTime(Leaders leaders, int lane) {
    this.leaders = leaders;
    this.lane = lane;
  }

  /** {@code advance} replicates a time no earlier than its argument, and says whether it did. */
  public static void serve(Leaders leaders, LongFunction<CompletableFuture<Boolean>> advance) {
    leaders.serve(
        ADVANCE,
        request ->
            advance
                .apply(Decoder.parse(request.body(), Decoder::number))
                .thenAccept(entered -> request.reply(new byte[entered ? 1 : 0])));
  }

  /** Completes on the loop of {@link Leaders}, with whether the book's time is now the present. */
  public CompletableFuture<Boolean> advance() {
    return askFor(0);
  }

  /** The same for a time that the lane's clocks may not have reached. */
  CompletableFuture<Boolean> reach(long utcMs) {
    return utcMs <= passedMs.get() ? CompletableFuture.completedFuture(true) : askFor(utcMs);
  }

  private CompletableFuture<Boolean> askFor(long leastMs) {
    var done = new CompletableFuture<Boolean>();
    Wire question = out -> out.number(leastMs);
    leaders.call(
        lane,
        ADVANCE,
        question.toBytes(),
        (result, _) -> {
          boolean entered = result instanceof RpcResult.Reply(byte[] body) && body.length > 0;
          if (entered) {
            passedMs.accumulateAndGet(leastMs, Math::max);
          }
          done.complete(entered);
        });
    return done;
  }
}
