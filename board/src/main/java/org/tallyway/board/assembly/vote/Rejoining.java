package org.tallyway.board.assembly.vote;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tallyway.board.assembly.message.Motion;
import org.tallyway.board.assembly.message.Quorum;
import org.tallyway.board.assembly.message.Stance;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.replication.restart.Silences;

/**
 * Decides when one life of a node may acknowledge and hold. A node cannot tell that its disk is
 * old, so every start is suspect. There are three ways in, and after each it locks on the best
 * quorum shown.
 *
 * <p><em>Welcome</em>: four others have decided a block that is newer than this life, and this node
 * has applied it. <em>Roll call</em>: all six others have answered this life, and have then moved
 * on to a later term, so that nothing which an earlier life held can still be decided unseen.
 * <em>Resume</em>: the disk holds the lock in the last life's {@link RestartMark}, three others
 * have met no other copy of this node since, and the mark's term has ended. The node has then
 * forgotten nothing that binds it, as if it had only paused.
 */
public final class Rejoining {
  /**
   * After a party reports another copy of this node, how long this one waits for a second report.
   */
  private static final int TICKS_OF_DOUBT = 6;

  /** How a party has seen this life. */
  private record Seen(long theirBoot, long lives, long term, OptionalLong welcomedAt) {}

  private final int self;
  private final long backsAbove;
  private final RandomGenerator random;
  private final Map<Integer, Seen> seenBy = new HashMap<>();
  private final Set<Integer> sawAnotherCopy = new HashSet<>();
  private final Set<Integer> excused = new HashSet<>();
  private final Silences<Integer> silences = new Silences<>();

  /** The parties as the last life knew them, or none. */
  private List<RestartMark.Peer> marked;

  /** The last life's mark, until this one is admitted. */
  private Optional<RestartMark> inherited;

  private OptionalLong termCalled = OptionalLong.empty();
  private long boot;
  private boolean rooted;
  private boolean admitted;
  private boolean forced;
  private long spentTerm = -1;
  private long ownTerm;
  private int doubtTicks;

  /**
   * @param backsAbove a height that covers all which an earlier holder of the seat may have backed
   * @param rooted whether this disk founded the board or has been admitted to it. An empty one
   *     cannot vouch for anything, and must be welcomed.
   * @param continuing whether this life was admitted under Raft, and so has promised nothing yet
   */
  public Rejoining(
      int self,
      long backsAbove,
      RandomGenerator random,
      boolean rooted,
      boolean continuing,
      Optional<RestartMark> inherited) {
    this.backsAbove = backsAbove;
    this.self = self;
    this.random = random;
    this.rooted = rooted;
    this.inherited = inherited;
    marked = inherited.map(RestartMark::peers).orElse(List.of());
    admitted = continuing;
    long drawn = random.nextLong();
    boot =
        inherited
            .map(mark -> (long) mark.lineage() << Integer.SIZE | drawn >>> Integer.SIZE)
            .orElse(drawn);
  }

  public long boot() {
    return boot;
  }

  public boolean rooted() {
    return rooted;
  }

  public boolean admitted() {
    return admitted;
  }

  public boolean mayBack() {
    return admitted && doubtTicks == 0;
  }

  /** An earlier life may have proposed in any term up to the one in which this one was admitted. */
  public boolean mayLead(long term) {
    return admitted && term > spentTerm;
  }

  /** Whether this life waits for this term to end. */
  public boolean needsEndOf(long term) {
    return callsEndOf(term) || resumable().filter(mark -> term <= mark.term()).isPresent();
  }

  private boolean callsEndOf(long term) {
    return !admitted && termCalled.isPresent() && term <= termCalled.getAsLong();
  }

  public void tick() {
    doubtTicks = Math.max(0, doubtTicks - 1);
    silences.pass(Watchdog.TICK);
  }

  public void hear(int party, Stance stance) {
    Stance.Sighting sighting = stance.sightings().get(self);
    Optional<Seen> before =
        Optional.ofNullable(seenBy.get(party)).filter(seen -> seen.theirBoot() == stance.boot());
    if (admitted && before.filter(seen -> seen.lives() != sighting.lives()).isPresent()) {
      noteAnotherCopy(party);
    } else if (sighting.boot() == boot) {
      OptionalLong welcomedAt = before.map(Seen::welcomedAt).orElseGet(OptionalLong::empty);
      if (welcomedAt.isEmpty() && sighting.welcome()) {
        welcomedAt = OptionalLong.of(stance.decided().height());
      }
      seenBy.put(party, new Seen(stance.boot(), sighting.lives(), stance.term(), welcomedAt));
      // One that stays in a term which the others have left holds the roll call up just the same.
      if (!callsEndOf(stance.term()) || callsEndOf(ownTerm)) {
        silences.heard(party);
      }
    }
  }

  /** Returns whether this life has just been admitted. */
  public boolean advance(long term, long decidedHeight) {
    if (admitted) {
      return false;
    }
    ownTerm = term;
    if (termCalled.isEmpty() && rooted && awaited().isEmpty()) {
      termCalled = OptionalLong.of(term);
    }
    long welcomes =
        seenBy.values().stream()
            .filter(seen -> seen.welcomedAt().orElse(Long.MAX_VALUE) <= decidedHeight)
            .count();
    admitted =
        (forced || decidedHeight > backsAbove)
            && (welcomes >= Genesis.QUORUM
                || (termCalled.isPresent() && awaited().isEmpty())
                || resumable().filter(mark -> term > mark.term()).isPresent());
    if (admitted) {
      rooted = true;
      spentTerm = Math.max(term, inherited.map(RestartMark::term).orElse(term));
      inherited = Optional.empty();
    }
    return admitted;
  }

  /**
   * The mark for the next life, unless this one may have forgotten something.
   *
   * @param shown the newest stance whose pledge is on the disk
   */
  public Optional<RestartMark> mark(Stance shown, Voting voting, Roll roll) {
    boolean whole = admitted && shown.admitted() && shown.boot() == boot;
    if (!sawAnotherCopy.isEmpty() || !(whole || inherited.isPresent())) {
      return Optional.empty();
    }
    Optional<Motion> lock = shown.support().lock().map(Quorum::motion);
    return Optional.of(
        new RestartMark(
            RestartMark.lineageOf(boot),
            Math.max(voting.term(), inherited.map(RestartMark::term).orElse(spentTerm)),
            lock.map(Motion::term).orElse(-1L),
            lock.map(motion -> motion.mark().height()).orElse(0L),
            voting.highestBacked(),
            IntStream.range(0, Genesis.PARTIES).mapToObj(party -> peer(party, roll)).toList()));
  }

  private RestartMark.Peer peer(int party, Roll roll) {
    int lineage = roll.lineageOf(party);
    Seen seen = seenBy.get(party);
    char ownLives = 0;
    if (admitted && seen != null && RestartMark.lineageOf(seen.theirBoot()) == lineage) {
      ownLives = (char) seen.lives();
    } else if (!marked.isEmpty() && marked.get(party).lineage() == lineage) {
      ownLives = marked.get(party).ownLives();
    }
    return new RestartMark.Peer(lineage, (char) roll.livesOf(party), ownLives);
  }

  /** The inherited mark, if enough parties bear it out. One that disputes it may be lying. */
  private Optional<RestartMark> resumable() {
    if (inherited.isEmpty()) {
      return inherited;
    }
    int agreeing = 0;
    int disputing = 0;
    for (Map.Entry<Integer, Seen> each : seenBy.entrySet()) {
      RestartMark.Peer then = marked.get(each.getKey());
      Seen now = each.getValue();
      if (then.ownLives() != 0 && then.lineage() == RestartMark.lineageOf(now.theirBoot())) {
        agreeing += then.ownLives() == (char) now.lives() ? 1 : 0;
        disputing += then.ownLives() == (char) now.lives() ? 0 : 1;
      }
    }
    return agreeing + 1 >= Genesis.QUORUM && disputing < Tally.WITNESSES
        ? inherited
        : Optional.empty();
  }

  /** The parties that have left the roll call unanswered for seconds. */
  public List<Integer> absent() {
    return silences.absent(others());
  }

  /** Whether it is too early to say which parties are {@link #absent}. */
  public boolean isUnsureWhoIsAbsent() {
    return silences.isUnsureOf(others());
  }

  private List<Integer> others() {
    return IntStream.range(0, Genesis.PARTIES).filter(party -> party != self).boxed().toList();
  }

  /** The parties that the roll call waits for. */
  private List<Integer> awaited() {
    long after = termCalled.orElse(-1);
    return others().stream()
        .filter(party -> !excused.contains(party))
        .filter(
            party ->
                Optional.ofNullable(seenBy.get(party))
                    .filter(seen -> seen.term() > after)
                    .isEmpty())
        .toList();
  }

  /** The override: this life stops waiting for these parties, whatever they held. */
  public void excuse(Collection<Integer> parties) {
    excused.addAll(parties);
    forced = true;
    rooted = true;
  }

  /** Another copy of this node may have promised things that this one lacks. */
  private void noteAnotherCopy(int witness) {
    seenBy.remove(witness);
    if (sawAnotherCopy.add(witness)) {
      doubtTicks = TICKS_OF_DOUBT;
    }
    if (sawAnotherCopy.size() >= Tally.WITNESSES) {
      boot = random.nextLong();
      admitted = false;
      marked = List.of();
      seenBy.clear();
      sawAnotherCopy.clear();
      excused.clear();
      silences.reset();
      forced = false;
      termCalled = OptionalLong.empty();
    }
  }
}
