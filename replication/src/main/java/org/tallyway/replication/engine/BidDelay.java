package org.tallyway.replication.engine;

/**
 * Holds a node's bid for leadership back while another's is under way. MicroRaft bids at every tick
 * without a leader, even just after voting, which splits votes and unseats leaders as they win.
 */
final class BidDelay {
  private static final int YIELD_TICKS = 4;

  /** Long enough for the bid of a voter that is a site away, and missed the leader a tick later. */
  private static final int ASIDE_TICKS = 4;

  /** A second, in which replicas that were started together have mostly opened their state. */
  private static final int HOME_SITE_TICKS = 40;

  private final String self;
  private int ticksForHomeSite;
  private int termAtLastTick;
  private int biddingTicks;
  private int yieldingTicks;

  BidDelay(String self) {
    this.self = self;
  }

  void tick(int term, boolean leaderKnown, boolean standsAside) {
    biddingTicks = Math.max(0, biddingTicks - 1);
    if (leaderKnown) {
      yieldingTicks = standsAside ? ASIDE_TICKS : 0;
    } else {
      yieldingTicks = term == termAtLastTick ? Math.max(0, yieldingTicks - 1) : YIELD_TICKS;
    }
    termAtLastTick = term;
  }

  /**
   * Holds the bid back for this tick too, unless a restart has waited long enough for that site.
   */
  void awaitHomeSite() {
    if (ticksForHomeSite < HOME_SITE_TICKS) {
      ticksForHomeSite++;
      yieldingTicks = Math.max(yieldingTicks, 1);
    }
  }

  void bid() {
    biddingTicks = YIELD_TICKS;
  }

  /** Notes a pre-vote given. Of two that bid at the same moment, the earlier name goes ahead. */
  void backed(String node, int ownSyncTicks) {
    if (biddingTicks == 0 || node.compareTo(self) < 0) {
      // It will be silent while it syncs its ballot, which may take as long as it did here.
      yieldingTicks = YIELD_TICKS + 2 * ownSyncTicks;
    }
  }

  boolean yields(int term) {
    return yieldingTicks > 0 || term != termAtLastTick;
  }
}
