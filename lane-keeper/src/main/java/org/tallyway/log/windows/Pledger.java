package org.tallyway.log.windows;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.CountsPledge;
import org.tallyway.runtime.Loop;

/**
 * Gives the board the lane's pledges to keep its counts and to deliver. A confirmation may be one
 * node's lie, and a repeat costs no write, so it never stops. Used on the replica's loop.
 */
final class Pledger {
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final Duration REPEAT = Duration.ofMinutes(1);

  private final int lane;
  private final Operator operator;
  private final Loop loop;
  private final BoardApi board;
  private final Set<Signable> resting = new HashSet<>();

  Pledger(int lane, Operator operator, Loop loop, BoardApi board) {
    this.lane = lane;
    this.operator = operator;
    this.loop = loop;
    this.board = board;
  }

  /** Call it only once this replica's group has worked the lane, since it speaks for that group. */
  void review(Status status) {
    PublicKey key = status.keys().keyFor(lane, status.lane(lane).sealedWindows());
    if (operator.holds(key)) {
      give(new CountsPledge(lane), key, signed -> board.pledge(signed).thenApply(List::of));
      give(
          new ComplaintItem.DeliveryPledge(lane),
          key,
          signed -> board.askAll(BoardCalls.COMPLAIN, new ComplaintItem.Pledge(signed)));
    }
  }

  private <T extends Signable> void give(
      T pledge, PublicKey key, Function<Signed<T>, CompletableFuture<List<Progress>>> send) {
    if (resting.add(pledge)) {
      rest(
          pledge, operator.sign(pledge, key).map(send).orElseGet(() -> completedFuture(List.of())));
    }
  }

  private void rest(Signable pledge, CompletableFuture<List<Progress>> sent) {
    var _ =
        sent.exceptionally(_ -> List.of())
            .thenAcceptAsync(
                replies ->
                    loop.schedule(
                        Set.copyOf(replies).equals(Set.of(new Progress.Confirmed()))
                            ? REPEAT
                            : RETRY,
                        () -> resting.remove(pledge)),
                loop);
  }
}
