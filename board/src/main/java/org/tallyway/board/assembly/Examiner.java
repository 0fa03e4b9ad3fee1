package org.tallyway.board.assembly;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.assembly.chain.AssemblyWorld;
import org.tallyway.board.assembly.chain.Branches;
import org.tallyway.board.assembly.chain.Keeper;
import org.tallyway.board.assembly.message.Acknowledgement;
import org.tallyway.board.assembly.message.Mark;
import org.tallyway.board.assembly.message.Motion;
import org.tallyway.board.assembly.message.Quorum;
import org.tallyway.board.assembly.message.Tabling;
import org.tallyway.board.assembly.vote.BoardTimeLimit;
import org.tallyway.board.assembly.vote.Voting;
import org.tallyway.board.assembly.vote.Watchdog;
import org.tallyway.board.block.Block;
import org.tallyway.board.state.BoardStore;
import org.tallyway.protocol.wire.Level;
import org.tallyway.runtime.store.DamagedException;

/** Judges the leader's latest proposal, and acknowledges it once it has passed every check. */
final class Examiner {
  private final AssemblyWorld assemblyWorld;
  private final Voting voting;
  private final Keeper keeper;
  private final Member member;
  private final Upgrades upgrades;
  private final Runnable changed;
  private final BoardTimeLimit boardTimeLimit;
  private @Nullable Tabling pending;
  private @Nullable Motion latest;
  private Optional<String> lie = Optional.empty();
  private boolean objecting;
  private boolean waking;

  Examiner(
      AssemblyWorld assemblyWorld,
      Voting voting,
      Keeper keeper,
      Member member,
      Upgrades upgrades,
      Runnable changed) {
    this.assemblyWorld = assemblyWorld;
    this.voting = voting;
    this.keeper = keeper;
    this.member = member;
    this.upgrades = upgrades;
    this.changed = changed;
    boardTimeLimit = new BoardTimeLimit(assemblyWorld.loop().nanoTime());
  }

  /** Takes a tabling of this term, whose signatures have been checked. */
  void receive(Tabling tabling) {
    Motion motion = tabling.proposal().motion();
    if (lie.isEmpty() && (latest == null || motion.outranks(latest))) {
      latest = motion;
      pending = tabling;
    }
  }

  void termBegan() {
    pending = null;
    latest = null;
    lie = Optional.empty();
    objecting = false;
  }

  void certified(long timeMs) {
    boardTimeLimit.certified(timeMs, assemblyWorld.loop().nanoTime());
  }

  /** What was wrong with a block that this term's leader signed. */
  Optional<String> lie() {
    return lie;
  }

  boolean isObjecting() {
    return objecting;
  }

  /** The block that waits to be judged, if it is near enough to the store. */
  Optional<Mark> wanted(Mark decided) {
    return Optional.ofNullable(pending)
        .map(Tabling::mark)
        .filter(mark -> mark.height() <= decided.height() + Branches.DEPTH);
  }

  void examine(Branches branches, boolean mayBack) {
    long now = assemblyWorld.loop().nanoTime();
    boardTimeLimit.carried(branches.store().head().status().timeMs(), now);
    voting
        .best()
        .map(Quorum::mark)
        .filter(branches::reaches)
        .ifPresent(mark -> boardTimeLimit.carried(branches.timeMs(mark), now));
    objecting = false;
    Tabling tabling = pending;
    if (tabling == null || wanted(branches.decided()).isEmpty()) {
      return;
    }
    try {
      tabling.block().ifPresent(block -> keep(block.array(), tabling.mark()));
      pending = new Tabling(tabling.proposal(), tabling.grounds(), Optional.empty());
      if (!voting.wouldBeBest(tabling.proposal().motion())) {
        pending = null;
      } else if (mayBack
          && voting.mayAcknowledge(tabling, branches)
          && passes(tabling.mark(), branches, now)) {
        voting.acknowledge(
            Acknowledgement.sign(tabling.proposal(), assemblyWorld.key(), assemblyWorld.genesis()));
        pending = null;
      }
    } catch (DamagedException damage) {
      throw damage;
    } catch (RuntimeException bad) {
      // Even a missing record may be the block's doing. If the others apply it, this node will see.
      lie = Optional.of("it proposed a block that cannot be run: " + bad.getMessage());
      pending = null;
    }
  }

  private void keep(byte[] block, Mark mark) {
    require(Mark.of(block).equals(mark), "the block is not the one that was signed");
    keeper.keep(block);
  }

  private boolean passes(Mark mark, Branches branches, long nowNanos) {
    if (mark.equals(branches.decided())) {
      return true;
    }
    BoardStore after = branches.after(mark);
    require(after.head().level() >= Level.SECOND, "the block keeps the first level's rules");
    require(
        after.head().status().utcMs() <= Block.MAX_UTC_MS, "the block's calendar time is no date");
    boolean wasCarried = voting.best().map(Quorum::mark).equals(Optional.of(mark));
    objecting = !wasCarried && member.objectsTo(after);
    Duration wait = boardTimeLimit.until(branches.timeMs(mark), nowNanos);
    if (wait.isPositive() && !waking && wait.compareTo(Watchdog.TICK) < 0) {
      waking = true;
      assemblyWorld
          .loop()
          .schedule(
              wait,
              () -> {
                waking = false;
                changed.run();
              });
    }
    return !objecting && !wait.isPositive() && isConfirmed(mark, branches);
  }

  /**
   * Backing a block backs those beneath it, so each is checked unless four parties have. A node
   * that cannot confirm one accuses nobody: it may hear in a moment, or else the leader times out.
   */
  private boolean isConfirmed(Mark mark, Branches branches) {
    Optional<Mark> carried = voting.best().map(Quorum::mark);
    return branches.marksUpTo(mark).stream()
        .filter(each -> carried.filter(best -> branches.leadsTo(each, best)).isEmpty())
        .map(branches::block)
        .allMatch(block -> mayHaveItsLevel(block) && member.confirms(block));
  }

  /** A new board starts at the newest level, whatever any party says that it knows. */
  private boolean mayHaveItsLevel(Block block) {
    return block.height() == 1
        ? block.version() == Level.NEWEST_OF_BOARD
        : upgrades.allKnow(block.version());
  }
}
