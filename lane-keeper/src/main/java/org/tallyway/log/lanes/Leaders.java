package org.tallyway.log.lanes;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.LeaderCalls;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;

/** Calls from any log node to the leader of any lane, which may be itself. Any thread may call. */
public final class Leaders {
  private static final RpcMethod LEADS = RpcMethod.of("log.leads", Role.LOG);

  /**
   * A leader that is behind still does all that it was sent. If its answers were no longer awaited,
   * each decision would come again, and it would never catch up.
   */
  private static final Duration BUSY_LEADER_WAIT = Duration.ofSeconds(10);

  private final Loop loop;
  private final Rpc rpc;
  private final IntFunction<List<String>> nodesOfLane;
  private final BooleanSupplier leading;
  private final Map<Integer, LeaderCalls> groups = new HashMap<>();

  /** {@code loop} carries these calls in both directions, and should not be the replica's. */
  public Leaders(
      Loop loop, Rpc rpc, IntFunction<List<String>> nodesOfLane, BooleanSupplier leading) {

    this.loop = loop;
    this.rpc = rpc;
    this.nodesOfLane = nodesOfLane;
    this.leading = leading;
    serve(LEADS, request -> request.reply(new byte[0]));
  }

  /** Opens the connections to these lanes, so that no call waits for a handshake. */
  public void connect(int lanes) {
    loop.execute(() -> IntStream.range(0, lanes).forEach(this::callsTo));
  }

  public Loop loop() {
    return loop;
  }

  /** Serves a method on {@link #loop}, while this node leads its lane. */
  public void serve(RpcMethod method, Consumer<RpcRequest> handler) {
    rpc.serve(
        method,
        loop,
        request -> {
          if (leading.getAsBoolean()) {
            handler.accept(request);
          } else {
            request.decline("this node does not lead");
          }
        });
  }

  /** The call must be safe to repeat. The callback runs on {@link #loop}. */
  public void call(int lane, RpcMethod method, byte[] body, LeaderCalls.Ending done) {
    call(lane, done, calls -> calls.call(method, body, done));
  }

  /** The same, for a call that the leader may hold for {@code longest} beyond the usual wait. */
  public void callInParts(int lane, RpcMethod method, Duration longest, LeaderCalls.LongCall call) {
    call(lane, call, calls -> calls.callInParts(method, BUSY_LEADER_WAIT.plus(longest), call));
  }

  private void call(int lane, LeaderCalls.Ending done, Consumer<LeaderCalls> calling) {
    loop.dispatch(
        () ->
            callsTo(lane)
                .ifPresentOrElse(
                    calling,
                    () ->
                        done.ended(
                            new RpcResult.NotDone("the lane's nodes are not known yet"), false)));
  }

  private Optional<LeaderCalls> callsTo(int lane) {
    if (!groups.containsKey(lane) && !nodesOfLane.apply(lane).isEmpty()) {
      groups.put(
          lane, new LeaderCalls(loop, rpc, () -> nodesOfLane.apply(lane), LEADS, BUSY_LEADER_WAIT));
    }
    return Optional.ofNullable(groups.get(lane));
  }
}
