package org.tallyway.board.assembly.vote;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tallyway.board.assembly.message.Acknowledgement;
import org.tallyway.board.assembly.message.Mandate;
import org.tallyway.board.assembly.message.Mark;
import org.tallyway.board.assembly.message.Motion;
import org.tallyway.board.assembly.message.Quorum;
import org.tallyway.board.assembly.message.Stance;
import org.tallyway.board.assembly.message.Tabling;

/**
 * One party's promises. Within a term it acknowledges and holds blocks of one line only. Four
 * acknowledgements lock it, and in later terms it leaves the locked line only for one that a quorum
 * at least as good has carried.
 */
public final class Voting {
  /**
   * How long a party listens for dissent before its hold counts among four. A fork needs every link
   * between two sets of three honest parties to take longer than this, there and back.
   */
  public static final Duration RIPENING = Duration.ofMillis(150);

  private record Shown(Mark held, long sinceNanos) {}

  private final Deque<Shown> ripening = new ArrayDeque<>();
  private Mandate mandate;
  private Optional<Quorum> lock;
  private Optional<Quorum> best;
  private Optional<Acknowledgement> acknowledged = Optional.empty();
  private Optional<Mark> held = Optional.empty();
  private Optional<Mark> ripe = Optional.empty();
  private Optional<Mark> lastShown = Optional.empty();
  private long highestBacked;

  public Voting(Mandate mandate, Optional<Quorum> lock, long highestBacked) {
    this.highestBacked = highestBacked;
    this.mandate = mandate;
    this.lock = lock;
    best = lock;
  }

  public Mandate mandate() {
    return mandate;
  }

  public long term() {
    return mandate.term();
  }

  public int leader() {
    return Mandate.leaderOf(term());
  }

  /** The best quorum seen, of any term. */
  public Optional<Quorum> best() {
    return best;
  }

  /** The highest block carried in this term. */
  public Optional<Mark> carried() {
    return lock.filter(quorum -> quorum.motion().term() == term()).map(Quorum::mark);
  }

  /** The greatest height that this lineage has acknowledged or seen carried. */
  public long highestBacked() {
    return Math.max(highestBacked, best.map(quorum -> quorum.mark().height()).orElse(0L));
  }

  public Stance.Support support() {
    return new Stance.Support(acknowledged, lock, held, ripe);
  }

  /** Moves to a later term, whose votes have been checked. */
  public void enter(Mandate later) {
    mandate = later;
    acknowledged = Optional.empty();
    held = Optional.empty();
    ripe = Optional.empty();
    lastShown = Optional.empty();
    ripening.clear();
  }

  public boolean wouldBeBest(Motion motion) {
    return best.isEmpty() || motion.outranks(best.get().motion());
  }

  /**
   * Takes a checked quorum that {@link #wouldBeBest}. One of an ended term locks nobody, or a liar
   * could spoil each new term by showing one that it had kept back.
   */
  public void see(Quorum quorum) {
    best = Optional.of(quorum);
    if (quorum.motion().term() == term()) {
      lock = best;
    }
  }

  /** Stands in for whatever an earlier life was locked on. */
  public void lockOnBest() {
    lock = best;
  }

  /** For a tabling of this term, whose signatures have been checked. */
  public boolean mayAcknowledge(Tabling tabling, Lineage lineage) {
    Mark mark = tabling.mark();
    return lineage.reaches(mark)
        && acknowledged.stream()
            .allMatch(last -> tabling.proposal().motion().outranks(last.motion()))
        && backed().allMatch(earlier -> lineage.leadsTo(earlier, mark))
        && lock.stream().allMatch(bound -> permits(bound, tabling, lineage));
  }

  public void acknowledge(Acknowledgement own) {
    acknowledged = Optional.of(own);
    highestBacked = Math.max(highestBacked, own.motion().mark().height());
  }

  /** Holds the block that this term has carried, unless this party has backed a rival. */
  public void hold(Lineage lineage) {
    carried()
        .filter(lineage::reaches)
        .filter(mark -> backed().allMatch(own -> lineage.inOneLine(own, mark)))
        .ifPresent(mark -> held = Optional.of(mark));
  }

  /** Starts the wait for a hold that has now been sent to the others. Returns whether it is new. */
  public boolean shown(Stance sent, long nowNanos) {
    Optional<Mark> mark = sent.support().held();
    if (sent.term() != term() || mark.isEmpty() || mark.equals(lastShown)) {
      return false;
    }
    lastShown = mark;
    return ripening.add(new Shown(mark.get(), nowNanos));
  }

  /** {@code proposed} is what the leader of this term is known to have proposed to anybody. */
  public void ripen(List<Mark> proposed, Lineage lineage, long nowNanos) {
    ripening.removeIf(each -> each.held().height() <= lineage.decided().height());
    Predicate<Shown> isRipe =
        shown ->
            nowNanos - shown.sinceNanos() >= RIPENING.toNanos()
                && proposed.stream().allMatch(other -> lineage.inOneLine(other, shown.held()));
    while (!ripening.isEmpty() && isRipe.test(ripening.element())) {
      ripe = Optional.of(ripening.remove().held());
    }
  }

  private Stream<Mark> backed() {
    return Stream.concat(acknowledged.map(own -> own.motion().mark()).stream(), held.stream());
  }

  private static boolean permits(Quorum lock, Tabling tabling, Lineage lineage) {
    return lineage.leadsTo(lock.mark(), tabling.mark())
        || tabling
            .grounds()
            .filter(grounds -> !lock.motion().outranks(grounds.motion()))
            .filter(grounds -> lineage.leadsTo(grounds.mark(), tabling.mark()))
            .isPresent();
  }
}
