package org.tallyway.replication.restart;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Payload;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.wire.Message;

/**
 * Decides when one life of a node may vote, stand and acknowledge. A node cannot tell that its disk
 * is old, so every start is suspect. The rule holds while at most n − q nodes have lost state and
 * not yet caught up.
 *
 * <p>There are three ways in. <em>Join</em>: the others commit an entry that names this life's boot
 * id. <em>Roll call</em>: all other voters report in two successive rounds with unchanged boot ids,
 * and the newest log reported becomes this node's floor. <em>Resume</em>: the disk holds all that
 * the last life's {@link Mark} names, and a majority, of this node and {@link Witness}es, knows of
 * no other copy since. A roll call may do without one voter: see {@link ShortRound}.
 *
 * <p>It does no I/O and keeps no time. The caller repeats the roll call until {@link #caughtUp},
 * and raises its term to {@link #spentTerm}.
 */
public final class SafeRestart {
  private final String self;
  private final RandomGenerator random;
  private final Map<String, Message.Report> reports = new TreeMap<>();
  private Map<String, Long> earlierBoots = Map.of();
  private final Set<String> excused = new TreeSet<>();
  private Set<String> disputing = Set.of();
  private final Set<String> witnesses = new TreeSet<>();
  private final MarkPage page;

  /** The last life's mark, while it may yet admit this one. */
  private Optional<Mark> inherited;

  private Lineage lineage;
  private long boot;
  private long nonce;
  private boolean admitted;
  private Position floor = Position.START;
  private int spentTerm;
  private long admittedAt;
  private boolean pressed;
  private boolean held;
  private boolean lastRoundWasShort;
  private boolean admittedByShortRound;
  private int fence;

  /** A disk that ends before this may lack what another life confirmed, and gets no mark. */
  private Position markFrom = Position.START;

  private int durableTerm = -1;
  private Position durableEnd = Position.START;
  private boolean marked;
  private Optional<Entry> claim = Optional.empty();

  /**
   * @param diskHolds whether the disk, as it was found, has a mark's term and entry
   */
  public SafeRestart(
      String self, RandomGenerator random, MarkPage page, Predicate<Mark> diskHolds) {
    this.self = self;
    this.random = random;
    this.page = page;
    inherited = page.read().filter(diskHolds);
    lineage = inherited.map(Mark::lineage).orElseGet(() -> new Lineage(random.nextInt()));
    beginLife();
  }

  public long boot() {
    return boot;
  }

  /** The nonce of the current round of the roll call. */
  public long nonce() {
    return nonce;
  }

  /**
   * What the others must keep before they answer, once a round has shown that this life is heard.
   */
  public Optional<Entry> claim() {
    return claim;
  }

  /** The term that the others must be in before they answer, or 0. */
  public int fence() {
    return lastRoundWasShort ? fence : 0;
  }

  /** Says whether waiting longer for an absent voter would do harm. */
  public void setPressed(boolean now) {
    pressed = now;
  }

  /** Says whether this node's log must not stand for an absent voter's. */
  public void setHeld(boolean now) {
    held = now;
  }

  /** Whether a roll call has admitted this node without one voter. */
  public boolean admittedByShortRound() {
    return admittedByShortRound;
  }

  /** Whether acknowledgements count. */
  public boolean admitted() {
    return admitted;
  }

  /** Whether a node whose log ends here may stand and serve. */
  public boolean caughtUp(Position own) {
    return admitted && own.reaches(floor);
  }

  /** Whether this life could be admitted by {@link #hearWitness}. */
  public boolean mayResume() {
    return inherited.isPresent();
  }

  /** Whether the next life could resume from this one, whose peers may then learn its lineage. */
  public boolean marked() {
    return marked;
  }

  /** Call it after every sync, before any vote or acknowledgement that waited for it leaves. */
  public void synced(int term, Position last) {
    durableTerm = term;
    durableEnd = last;
    keepMark();
  }

  /**
   * Takes a peer's word that it knows this life's lineage, and admits the node on a majority.
   *
   * @param voters the voters, on which that peer's log and this node's agree
   */
  public void hearWitness(String from, List<String> voters) {
    witnesses.add(from);
    long agreed =
        voters.stream().filter(voter -> voter.equals(self) || witnesses.contains(voter)).count();
    if (inherited.isPresent() && voters.size() > 1 && agreed > voters.size() / 2) {
      Mark mark = inherited.get();
      admit(mark.term(), Position.START, mark.admittedAt(), Position.START);
    }
  }

  /** Call it when the voters change, since a witness speaks for one set of them. */
  public void forgetWitnesses() {
    witnesses.clear();
  }

  /** The highest term in which an earlier life may have voted. */
  public int spentTerm() {
    return spentTerm;
  }

  public boolean mayVoteFor(int term, Position candidate) {
    return admitted && term > spentTerm && candidate.reaches(floor);
  }

  /**
   * Takes note of the newest entry in the log that admits any life of this node.
   *
   * @param term this node's current term
   */
  public void seeJoin(long index, long joinerBoot, boolean committed, int term) {
    if (!admitted && joinerBoot == boot && committed) {
      admit(term, Position.START, index, new Position(term, index));
    } else if (!Lineage.of(joinerBoot).equals(lineage)
        && index > (admitted ? admittedAt : inherited.map(Mark::admittedAt).orElse(index))) {
      // Another copy of this node has run since, and may have promised things that this one lacks.
      inherited = Optional.empty();
      marked = false;
      page.erase();
      lineage = new Lineage(random.nextInt());
      beginLife();
    }
  }

  /** Takes in an answer to the roll call. Call {@link #closeRound} next. */
  public void hear(String from, Message.Report report) {
    excused.remove(from);
    if (report.nonce() == nonce) {
      reports.put(from, report);
    }
  }

  /**
   * Ends the round if enough have answered, and admits the node if it was the second such round.
   *
   * @param own what this node would report itself
   * @return whether a new round has begun
   */
  public boolean closeRound(Message.Report own) {
    if (caughtUp(own.last())) {
      return false;
    }
    Map<String, Long> boots = new TreeMap<>();
    Map<String, Message.Report> answers = new TreeMap<>(Map.of(self, own));
    int term = own.term();
    SortedSet<String> roster = roster(own);
    for (String voter : roster) {
      Message.Report report = reports.get(voter);
      if (report != null) {
        boots.put(voter, report.boot());
        answers.put(voter, report);
        term = Math.max(term, report.term());
      }
    }
    boolean isShort = !excused.containsAll(missing(own));
    if (isShort && !ShortRound.suffices(answers.values(), roster.size() + 1, pressed)) {
      return false;
    }
    // Only the newest log can lead, so the others need no hold.
    if (isShort && held && ShortRound.isNewest(own, answers.values())) {
      return false;
    }
    lastRoundWasShort = isShort;
    if (isShort && fence == 0) {
      fence = term + ShortRound.TERMS_SKIPPED;
    }
    boolean fenced =
        boots.keySet().stream().map(answers::get).allMatch(its -> its.term() >= fence());
    var histories = new Histories(answers, roster.size() + 1);
    disputing = histories.settleFor(own) ? Set.of() : histories.disputing();
    Position newest = histories.newest();
    long index = Math.max(newest.index(), own.last().index());
    if (disputing.isEmpty() && fenced && boots.equals(earlierBoots)) {
      admit(term, newest, index, newest);
      admittedByShortRound |= isShort;
    }
    claim = Optional.of(new Entry(index + 1, term, new Payload.Join(self, boot)));
    earlierBoots = boots;
    beginRound();
    return true;
  }

  /**
   * The voters whose logs were of different histories in the last round, unless that was settled.
   */
  public Set<String> disputing() {
    return disputing;
  }

  /** The other voters, going by the newest change of members that anybody knows to be committed. */
  public SortedSet<String> roster(Message.Report own) {
    return roster(own, reports.values());
  }

  /** The same, by answers that need not be of the current round. */
  public SortedSet<String> roster(Message.Report own, Collection<Message.Report> answers) {
    List<Message.Report> all =
        Stream.concat(Stream.of(own), answers.stream())
            .filter(report -> !Histories.differ(own, report))
            .toList();
    long newest = all.stream().mapToLong(Message.Report::rosterIndex).max().orElseThrow();
    return all.stream()
        .filter(report -> report.rosterIndex() == newest)
        .flatMap(report -> report.roster().stream())
        .filter(voter -> !voter.equals(self))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The voters that the current round still waits for. */
  public SortedSet<String> missing(Message.Report own) {
    SortedSet<String> missing = roster(own);
    missing.removeAll(reports.keySet());
    return missing;
  }

  /** Whether a node has answered the current round. */
  public boolean hasAnswered(String node) {
    return reports.containsKey(node);
  }

  /**
   * The override: roll calls stop waiting for these voters, whatever they held, until they answer.
   */
  public void excuse(Collection<String> voters) {
    excused.addAll(voters);
  }

  private void admit(int term, Position newFloor, long index, Position newMarkFrom) {
    inherited = Optional.empty();
    disputing = Set.of();
    markFrom = newMarkFrom;
    admitted = true;
    floor = newFloor;
    spentTerm = Math.max(spentTerm, term);
    admittedAt = index;
    keepMark();
  }

  private void keepMark() {
    if (admitted) {
      marked = durableTerm >= spentTerm && durableEnd.reaches(markFrom);
      if (marked) {
        page.write(new Mark(lineage, durableTerm, durableEnd, admittedAt));
      } else {
        page.erase();
      }
    }
  }

  private void beginLife() {
    boot = lineage.draw(random);
    admitted = false;
    claim = Optional.empty();
    earlierBoots = Map.of();
    excused.clear();
    lastRoundWasShort = false;
    fence = 0;
    beginRound();
  }

  private void beginRound() {
    nonce = lineage.draw(random);
    reports.clear();
  }
}
