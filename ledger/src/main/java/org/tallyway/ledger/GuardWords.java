package org.tallyway.ledger;

import java.util.List;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.ledgerapi.ShardState;

/** What the {@link RollbackGuard} tells a person. */
final class GuardWords {
  static final String FOR_THE_LEADER =
      "its leader has heard from the board and the pinned watches.";

  private static final String REACH_THE_BOARD =
      "The board must be running, and the shard's leader must reach the peer ports of four board"
          + " nodes whose trust files list it.";

  static final String FOR_THE_BOARD = "the board has recorded that. " + REACH_THE_BOARD;

  static final String MAY_RUN_ELSEWHERE =
      "The shard is stopped, and is not resumed until its mark on the board has stood still for "
          + Stillness.NEEDED.toSeconds()
          + " s, since another copy of it may be paying. Read the reserved windows again, and repeat the order.";

  static final String CANNOT_SEE_OTHER_COPIES =
      "A board below level 4 cannot show whether another copy of the shard is paying. Stop every"
          + " other copy for good, and repeat this with --force.";

  private GuardWords() {}

  /** Takes one of the texts that say what it waits for. */
  static String cold(String awaited) {
    return "Its shard started cold, and grants nothing until " + awaited;
  }

  static String forWatches(List<String> absent, List<String> forgetful, int shard) {
    String force =
        " The board stands in for one lost watch, if it has this shard's mark. Only if the shard"
            + " still waits after that, and nothing can be brought back, run `tallyway doubts resume "
            + shard
            + " --force`, which puts every waiting payout in doubt.";
    if (!absent.isEmpty()) {
      return String.join(" and ", absent)
          + " can tell it how far it had got. Start that watch, and see that it is pinned and that"
          + " this node's trust file lists it."
          + force;
    }
    return forgetful.isEmpty()
        ? "a pinned watch has reached its peer port."
        : "every watch remembers how far it had got, which "
            + String.join(" and ", forgetful)
            + " cannot, as when watches have lost their disks."
            + force;
  }

  static String rolledBack(int shard) {
    return ShardState.ROLLED_BACK_WORDS
        + ": the board or a watch has seen it further on. It has forgotten payments, so it grants"
        + " nothing. Bring back its newer disks, or run `tallyway doubts resume "
        + shard
        + "`: see docs/operating/disasters.md.";
  }

  static String lostReturns(int shard) {
    return "Ledger shard "
        + shard
        + " may have lost returns in a rollback, so its earlier payments read"
        + " unknown. Record each return since the backup again with `tallyway returned`, then run"
        + " `tallyway doubts resume "
        + shard
        + " --returns-recorded`.";
  }

  static String lacksFreezes(ShardFreezes.Lack why, int shard) {
    return why == ShardFreezes.Lack.ADDED
        ? "Ledger shard %d grants nothing until a gateway has told it of any freezes."
            .formatted(shard)
        : "Ledger shard %d may have lost a freeze in a rollback, so it grants nothing. %s"
            .formatted(shard, ShardState.checkTheFreezes(shard));
  }

  static String boardOutOfReach(int shard) {
    return "Ledger shard %d has not reached the board for some seconds, so it grants no payment. %s"
        .formatted(shard, REACH_THE_BOARD);
  }

  static String slowWitness(String watch, int shard) {
    return "%s takes over %d s to witness ledger shard %d, which can delay payments. See to that watch's disk."
        .formatted(watch, WitnessPace.SLOW.toSeconds(), shard);
  }

  static String noWitness(int shard, boolean boardStandsIn) {
    return "No pinned watch witnesses ledger shard "
        + shard
        + (boardStandsIn
            ? ", so each payment waits for a block of the board"
            : ", so it grants no payment")
        + ", and no freeze or cancellation is confirmed. Start one.";
  }
}
