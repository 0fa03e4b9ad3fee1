package org.tallyway.log.callers;

import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.tallyway.client.control.LogControls;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.Standstills;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.JsonValue;

/**
 * Keeps an order that was held up from undoing a newer one. Its caller may have given up, repeated
 * it elsewhere and gone on since (journal/late-orders-at-the-log.md). Any thread may ask.
 */
public final class LateOrders {
  private static final Duration STANDSTILL = Duration.ofSeconds(3);
  private static final Set<Routes.Access> ORDERS =
      EnumSet.of(
          Routes.Access.FREEZE, Routes.Access.APPROVE, Routes.Access.CANCEL, Routes.Access.MANAGE);
  private static final Pattern SEEN = Pattern.compile("[0-9]{1,16}");

  private final Loop loop;
  private final Standstills standstills;

  /**
   * @param loop one that no load holds up for long
   */
  LateOrders(Loop loop) {
    this.loop = loop;
    standstills = new Standstills(loop, STANDSTILL);
  }

  /** Routes that refuse an order which may have lain in its socket while this node stood still. */
  Routes guarding(Routes server) {
    return (method, path, access, handler) ->
        server.add(
            method,
            path,
            access,
            method.equals("GET") || !ORDERS.contains(access)
                ? handler
                : call -> {
                  if (standstills.mayHaveDelayed(loop.nanoTime())) {
                    call.after(refuseOnceCaughtUp(stoodStill()), _ -> {});
                  } else {
                    handler.accept(call);
                  }
                });
  }

  /** Gives a check that throws the 503 if this node has stood still since about now. */
  Runnable begin() {
    long now = loop.nanoTime();
    return () -> {
      if (standstills.mayHaveDelayed(now)) {
        throw stoodStill();
      }
    };
  }

  /**
   * Fails only once this node takes orders again, so that a caller who is still there may repeat at
   * once.
   */
  <T> CompletableFuture<T> refuseOnceCaughtUp(Problem refusal) {
    var answer = new CompletableFuture<T>();
    if (standstills.mayHaveDelayed(loop.nanoTime())) {
      loop.execute(
          () ->
              loop.schedule(Standstills.CATCHING_UP, () -> answer.completeExceptionally(refusal)));
    } else {
      answer.completeExceptionally(refusal);
    }
    return answer;
  }

  private static Problem stoodStill() {
    return Problem.unavailable(
        "This node has stood still, and the order may be from before that, so it was not carried out. Send it again.");
  }

  /**
   * The last lifting that the sender of a freeze or a stop knew of. One that says nothing knew of
   * all.
   */
  public static long seenIn(JsonValue order) {
    if (!order.has(LogControls.SEEN)) {
      return Long.MAX_VALUE;
    } else if (!SEEN.matcher(order.text(LogControls.SEEN)).matches()) {
      throw Problem.badRequest("'seen' must be \"0\", or the 'seen' of the list.");
    }
    return Long.parseLong(order.text(LogControls.SEEN));
  }

  /** Throws the 409 if a like order was lifted, and the sender of this one had not seen that. */
  public static void requireSeen(long seen, LongStream liftedAtMs) {
    if (liftedAtMs.anyMatch(each -> each > seen)) {
      throw new Problem(
          409,
          "conflict",
          "The same order has been lifted since its sender looked, so this copy does nothing. If you still mean it, send it with the list's 'seen'.");
    }
  }
}
