package org.tallyway.ledger;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledger.store.Origin;
import org.tallyway.ledger.store.Origin.Rank;
import org.tallyway.ledgerapi.FoundingCall;
import org.tallyway.ledgerapi.ShardFounding;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.replication.Replica;
import org.tallyway.runtime.Loop;

/**
 * Settles with the board whether this group is the first to have begun its shard, which nothing
 * inside the group can tell. A group that knows itself the first still asks at each change of
 * leader, without waiting, so that a board which lacks the record gets it. On the replica's loop.
 */
final class Founder {
  private static final System.Logger LOG = System.getLogger(Founder.class.getName());
  private static final Duration PAUSE_WHILE_WAITING = Duration.ofMillis(100);
  private static final Duration PAUSE_WHILE_SERVING = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Optional<String> UNCONFIRMED =
      Optional.of(
          "It grants nothing until the board has recorded its shard's founding. Its leader must"
              + " reach the board's peer ports.");
  private static final Optional<String> FOUNDED_AGAIN =
      Optional.of(
          "Its shard was founded a second time, as from kept first packs. It has forgotten what was"
              + " paid, so it grants nothing. Stop all of the shard's nodes, empty their data"
              + " directories, and bring back their earlier disks or a backup: see"
              + " docs/operating/disasters.md.");

  private final int shard;
  private final Ledger.World world;
  private final Replica<?> replica;
  private final Supplier<Optional<Origin>> origin;
  private @Nullable BoardPoll poll;
  private Loop.Timer next = () -> {};
  private boolean committing;
  private long askingSince;

  Founder(int shard, Ledger.World world, Replica<?> replica, Supplier<Optional<Origin>> origin) {
    this.shard = shard;
    this.world = world;
    this.replica = replica;
    this.origin = origin;
  }

  /** Why the group may answer no call, if so. */
  Optional<String> obstacle() {
    return switch (origin.get().map(Origin::rank).orElse(Rank.UNKNOWN)) {
      case UNKNOWN -> UNCONFIRMED;
      case FIRST -> Optional.empty();
      case SECOND -> FOUNDED_AGAIN;
    };
  }

  /** A group from release 0.1.0 serves before the board has recorded it. */
  Optional<String> concern() {
    boolean overdue =
        poll != null
            && origin.get().equals(Optional.of(Origin.UNNAMED))
            && world.loop().nanoTime() - askingSince > PATIENCE.toNanos();
    return overdue
        ? Optional.of(
            "The board has not confirmed the founding of ledger shard "
                + shard
                + ", so a second founding might go unnoticed. Its leader must reach the peer ports"
                + " of all seven board nodes.")
        : Optional.empty();
  }

  /** Call when this replica gains the lead. It goes on until the matter is settled. */
  void review() {
    next.cancel();
    Origin own = origin.get().orElse(null);
    if (!replica.leading()) {
      hangUp();
    } else if (own == null) {
      // One release founds a group, so it starts at the newest level.
      var unconfirmed = new Origin(Hash.random(world.random()), Rank.UNKNOWN);
      commit(found(unconfirmed), Command.beginEra(world.random()));
    } else if (own.rank() == Rank.SECOND) {
      LOG.log(Level.ERROR, FOUNDED_AGAIN.orElseThrow());
    } else {
      ask(own);
    }
  }

  private void ask(Origin own) {
    List<String> board = world.board().get();
    if (poll == null || !poll.names().equals(board)) {
      hangUp();
      askingSince = world.loop().nanoTime();
      poll =
          new BoardPoll(
              board.stream().map(node -> world.rpc().connect(node, world.loop())).toList());
    }
    Optional<Hash> agreed = poll.agreed();
    if (agreed.isPresent()) {
      hangUp();
      conclude(own, agreed.get().equals(own.id()));
      return;
    }
    // An unnamed group's board may be partway through its upgrade, and a node that does not know
    // this call cannot run the block that it leads to.
    boolean mayRecord = !own.equals(Origin.UNNAMED) || poll.allAnswered();
    poll.ask(new FoundingCall(new ShardFounding(shard, own.id()), mayRecord));
    reviewAfter(own.rank() == Rank.UNKNOWN ? PAUSE_WHILE_WAITING : PAUSE_WHILE_SERVING);
  }

  private void conclude(Origin own, boolean held) {
    if (own.rank() == Rank.UNKNOWN) {
      commit(found(new Origin(own.id(), held ? Rank.FIRST : Rank.SECOND)));
    } else if (held) {
      LOG.log(Level.INFO, "The board holds this shard's founding.");
    } else {
      // Stopping would leave the shard to a group that has forgotten more than this one.
      LOG.log(
          Level.ERROR,
          "The board holds another founding of this shard, whose payments this ledger does not"
              + " know. Treat it as restored from a backup: see docs/operating/disasters.md.");
    }
  }

  private static Command found(Origin learned) {
    return new Command(Command.Type.FOUND, learned.toBytes());
  }

  private void commit(Command... commands) {
    if (!committing) {
      committing = true;
      replica
          .submit(Command.join(List.of(commands)))
          .thenRun(
              () -> {
                committing = false;
                reviewAfter(PAUSE_WHILE_WAITING);
              });
    }
  }

  private void reviewAfter(Duration pause) {
    next.cancel();
    next = world.loop().schedule(pause, this::review);
  }

  private void hangUp() {
    if (poll != null) {
      poll.close();
      poll = null;
    }
  }
}
