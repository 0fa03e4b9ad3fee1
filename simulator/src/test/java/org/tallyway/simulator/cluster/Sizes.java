package org.tallyway.simulator.cluster;

import java.time.Duration;
import org.tallyway.archive.window.Packer;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.log.ids.IdSizes;
import org.tallyway.replication.world.Tuning;

/**
 * The sizes that the nodes are given.
 *
 * @param tileBytes the least history that is packed into an object
 * @param recentIds how many ids a log node finds without its stored index
 * @param firstTry after which a lane's leader takes a payout over
 * @param payoutsInHand at a log node
 * @param paymentsInHand at a gateway
 */
public record Sizes(
    Tuning tuning,
    long tileBytes,
    IdSizes ids,
    int recentIds,
    Duration firstTry,
    int payoutsInHand,
    int paymentsInHand) {

  /** As in a real deployment, but for the Raft log's files, which are slow to make in memory. */
  public static final Sizes REAL =
      new Sizes(
          new Tuning(
              Tuning.DEFAULT.electionTimeout(),
              1 << 20,
              2,
              Tuning.DEFAULT.cachedBytes(),
              Tuning.DEFAULT.retainedBytes(),
              Tuning.DEFAULT.persistBytes(),
              Tuning.DEFAULT.persistInterval(),
              Tuning.DEFAULT.copyBytesPerSecond()),
          Packer.LEAST_TILE_BYTES,
          IdSizes.USUAL,
          1 << 17,
          PayoutRules.USUAL_FIRST_TRY,
          100_000,
          100_000);

  /**
   * So small that a short run rolls and outruns the Raft log, packs most of its history, goes back
   * to the stored index of ids, and sees a dead node's payouts taken over and a doubt listed.
   */
  static Sizes small(int raftSegmentBytes) {
    return new Sizes(
        new Tuning(
            Tuning.DEFAULT.electionTimeout(),
            raftSegmentBytes,
            2,
            8 << 10,
            32 << 10,
            16 << 10,
            Duration.ofSeconds(3),
            8 << 20),
        256,
        IdSizes.TINY,
        8,
        Duration.ofSeconds(5),
        64,
        1000);
  }
}
