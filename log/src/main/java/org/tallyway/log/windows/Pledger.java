package org.tallyway.log.windows;

import java.time.Duration;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Progress;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.CountsPledge;
import org.tallyway.runtime.Loop;

/**
 * Gives the board the lane's {@link CountsPledge}. A confirmation may be one node's lie, and a
 * repeat costs no write, so it never stops. Used on the replica's loop.
 */
final class Pledger {
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final Duration REPEAT = Duration.ofMinutes(1);

  private final int lane;
  private final Operator operator;
  private final Loop loop;
  private final BoardApi board;
  private boolean waiting;

  Pledger(int lane, Operator operator, Loop loop, BoardApi board) {
    this.lane = lane;
    this.operator = operator;
    this.loop = loop;
    this.board = board;
  }

  /** Call it only once this replica's group has worked the lane, since it speaks for that group. */
  void review(Status status) {
    PublicKey key = status.keys().keyFor(lane, status.lane(lane).sealedWindows());
    if (waiting || !operator.holds(key)) {
      return;
    }
    operator.sign(new CountsPledge(lane), key).ifPresent(this::send);
  }

  private void send(Signed<CountsPledge> pledge) {
    waiting = true;
    var _ =
        board
            .pledge(pledge)
            .whenCompleteAsync(
                (reply, _) ->
                    loop.schedule(
                        reply instanceof Progress.Confirmed ? REPEAT : RETRY,
                        () -> waiting = false),
                loop);
  }
}
