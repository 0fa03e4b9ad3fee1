package org.tallyway.board.assembly;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.assembly.chain.AssemblyWorld;
import org.tallyway.board.assembly.chain.Branches;
import org.tallyway.board.assembly.message.Mark;
import org.tallyway.board.assembly.message.Motion;
import org.tallyway.board.assembly.message.Proposal;
import org.tallyway.board.assembly.message.Quorum;
import org.tallyway.board.assembly.message.Stance;
import org.tallyway.board.assembly.message.Tabling;
import org.tallyway.board.assembly.vote.Voting;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.metrics.Histogram;

/** One term in which this node leads. It proposes a block only once the last has been carried. */
final class Chair {
  /** How long a new leader waits for the locks of parties that it hears, beyond the first four. */
  private static final int TICKS_TO_GATHER = 3;

  private static final int TICKS_TO_REPEAT = 4;

  private final AssemblyWorld assemblyWorld;
  private final Voting voting;
  private final Consumer<Tabling> toAll;
  private final Histogram carryTime;
  private @Nullable Tabling last;
  private @Nullable CompletableFuture<Outcome<Boolean>> waiting;
  private long openedOnHeight;
  private long tabledAtNanos;
  private int ticks;
  private int carryTicks;
  private int earlierCarryTicks;

  Chair(AssemblyWorld assemblyWorld, Voting voting, Consumer<Tabling> toAll) {
    this.assemblyWorld = assemblyWorld;
    this.voting = voting;
    this.toAll = toAll;
    carryTime =
        assemblyWorld
            .metrics()
            .histogram(
                "tallyway_raft_commit_seconds", "Time from submitting a command to applying it");
  }

  /**
   * Opens the term by proposing the best block that any party is locked on, or notes that the last
   * proposal has been carried.
   *
   * @param present the stances of the admitted parties that are in touch
   */
  void advance(List<Stance> present, Branches branches) {
    if (last == null) {
      long entered = present.stream().filter(stance -> stance.term() == voting.term()).count();
      if (entered >= Genesis.QUORUM && (entered == present.size() || ticks >= TICKS_TO_GATHER)) {
        voting
            .best()
            .map(Quorum::mark)
            .filter(mark -> mark.height() > branches.decided().height())
            .or(() -> Optional.of(branches.decided()))
            .filter(branches::reaches)
            .ifPresent(this::open);
      }
    } else if (waiting != null && carried().isPresent()) {
      carryTime.recordNanos(assemblyWorld.loop().nanoTime() - tabledAtNanos);
      finish(new Outcome.Applied<>(true));
    }
  }

  /** Whether all that earlier terms have carried is applied here. */
  boolean hasTakenOver(Mark decided) {
    return last != null && voting.carried().isPresent() && decided.height() >= openedOnHeight;
  }

  /** The last proposal, if it has been carried. */
  Optional<Mark> carried() {
    return Optional.ofNullable(last)
        .map(Tabling::mark)
        .filter(mark -> voting.carried().equals(Optional.of(mark)));
  }

  /** Completes once the block is carried, or the term is over. */
  CompletableFuture<Outcome<Boolean>> propose(byte[] block) {
    var outcome = new CompletableFuture<Outcome<Boolean>>();
    finish(new Outcome.Applied<>(true));
    waiting = outcome;
    table(Mark.of(block), Optional.of(Bytes.wrap(block)));
    return outcome;
  }

  void tick() {
    carryTicks += carried().isEmpty() ? 1 : 0;
    if (++ticks % TICKS_TO_REPEAT == 0 && last != null && carried().isEmpty()) {
      toAll.accept(last);
    }
  }

  /** The ticks for which this leader has had to wait for the others' disks, block by block. */
  int carryTicks() {
    return Math.max(carryTicks, earlierCarryTicks);
  }

  void end() {
    finish(new Outcome.Unknown<>());
  }

  private void open(Mark mark) {
    openedOnHeight = mark.height();
    assemblyWorld
        .metrics()
        .counter("tallyway_raft_elections_won_total", "Elections won")
        .increment();
    table(mark, Optional.empty());
  }

  private void table(Mark mark, Optional<Bytes> block) {
    var proposal =
        Proposal.sign(
            new Motion(voting.term(), mark), assemblyWorld.key(), assemblyWorld.genesis());
    last = new Tabling(proposal, voting.best(), block);
    tabledAtNanos = assemblyWorld.loop().nanoTime();
    ticks = 0;
    earlierCarryTicks = carryTicks;
    carryTicks = 0;
    toAll.accept(last);
  }

  private void finish(Outcome<Boolean> outcome) {
    CompletableFuture<Outcome<Boolean>> ended = waiting;
    waiting = null;
    if (ended != null) {
      ended.complete(outcome);
    }
  }
}
