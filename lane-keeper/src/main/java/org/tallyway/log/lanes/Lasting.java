package org.tallyway.log.lanes;

import java.util.concurrent.CompletableFuture;
import org.tallyway.log.state.Lane;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcResult;

/** Asks any lane's leader for {@link Lane#whenLasting}. Any thread may ask. */
public final class Lasting {
  private static final RpcMethod AWAIT = RpcMethod.of("log.lasting", Role.LOG);

  private Lasting() {}

  public static void serve(Leaders leaders, Lane lane) {
    leaders.serve(
        AWAIT,
        request ->
            lane.whenCurrentAndLasting()
                .thenAccept(lasts -> request.reply(new byte[lasts ? 1 : 0])));
  }

  /** Completes on the loop of {@link Leaders}. */
  public static CompletableFuture<Boolean> in(Leaders leaders, int lane) {
    var lasts = new CompletableFuture<Boolean>();
    leaders.call(
        lane, AWAIT, new byte[0], (result, _) -> lasts.complete(result instanceof RpcResult.Reply));
    return lasts;
  }
}
