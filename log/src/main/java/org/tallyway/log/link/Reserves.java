package org.tallyway.log.link;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.tallyway.client.payout.Priority;

/**
 * Keeps warm the gateways that the work would move to, by giving each a few real rows. One that has
 * never paid is several times slower, and would meet the whole load at once
 * (journal/warm-reserves.md). Used on one loop.
 */
final class Reserves {
  /** Few, so that the code which runs once a request is warmed with that which runs once a row. */
  static final int BULK_ROWS = 16;

  /** A distant gateway delays a cash-out, so they are too few to move the 99th percentile. */
  private static final int CASH_OUTS_FOR_ONE = 200;

  /** The optimising compiler wants about this many calls. */
  private static final int REQUESTS_TO_WARM = 5000;

  private static final long COLD_PAUSE_NANOS = Duration.ofMillis(25).toNanos();

  /** Enough to keep its connections open. */
  private static final long WARM_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** One that has said nothing for longer may be gone, and is asked first. */
  private static final long HEARD_NANOS = Duration.ofSeconds(2).toNanos();

  private final LinkedGateways gateways;
  private int cashOuts;
  private int turn;

  Reserves(LinkedGateways gateways) {
    this.gateways = gateways;
  }

  /**
   * The gateways that should get a row of this frame in place of the usual one, once for each row.
   * None does while a gateway at work is late, or was a moment ago.
   */
  Queue<LinkedGateway> forFrame(LinkedGateway usual, Priority priority, int rows) {
    boolean bulk = priority == Priority.BULK;
    cashOuts = bulk ? cashOuts : Math.min(cashOuts + rows, CASH_OUTS_FOR_ONE);
    int spare = bulk ? rows / 2 : cashOuts / CASH_OUTS_FOR_ONE;
    Queue<LinkedGateway> seats = new ArrayDeque<>(0);
    if (spare == 0 || !gateways.isCalm()) {
      return seats;
    }
    List<LinkedGateway> team = gateways.team();
    long now = gateways.nanoTime();
    for (int i = 0; i < team.size() && seats.size() < spare; i++) {
      turn = (turn + 1) % team.size();
      LinkedGateway gateway = team.get(turn);
      if (!gateway.equals(usual) && isDue(gateway, now)) {
        if (now - gateway.heardAt() >= HEARD_NANOS) {
          gateway.probe(true);
        } else {
          seats.addAll(Collections.nCopies(Math.min(BULK_ROWS, spare - seats.size()), gateway));
        }
      }
    }
    cashOuts = bulk ? cashOuts : 0;
    return seats;
  }

  private static boolean isDue(LinkedGateway gateway, long now) {
    long pause = gateway.shares < REQUESTS_TO_WARM ? COLD_PAUSE_NANOS : WARM_PAUSE_NANOS;
    return gateway.isFit()
        && !gateway.isAbsent()
        && gateway.untaken == 0
        && now - gateway.sharedAt >= pause;
  }
}
