package org.tallyway.replication.engine;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.tallyway.replication.Replica;
import org.tallyway.replication.RestoreMarker;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Payload;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.restart.MarkPage;
import org.tallyway.replication.restart.SafeRestart;
import org.tallyway.replication.restart.ShortRound;
import org.tallyway.replication.restart.Silences;
import org.tallyway.replication.restart.Witness;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.wire.Outbox;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.World;

/**
 * Runs the safe restart for this node: calls the roll, answers others, and watches for its join.
 */
final class RestartRollCall {
  private static final System.Logger LOG = System.getLogger(RestartRollCall.class.getName());

  private final Seat seat;
  private final GroupLog log;
  private final Outbox outbox;
  private final MarkPage page;
  private final SafeRestart rule;
  private final Resumption resumption;
  private final RosterCheck rosterCheck;
  private final Claims claims;
  private final RestoreMarker restored;
  private final Duration tick;
  private final Silences<String> silences = new Silences<>();

  /** Each peer's last answer, of whichever round. */
  private final Map<String, Message.Report> lastReports = new TreeMap<>();

  /** Whether the last life ended after a short round, and before the role could record that. */
  private final boolean foundFence;

  /** Where each peer's log ended by its last answer. It outlasts the roll call. */
  private final Map<String, Position> reportedEnds = new TreeMap<>();

  private final BooleanSupplier cold;
  private Message.Willing allowed = Message.Willing.NO;
  private Optional<String> hold = Optional.empty();
  private int forcedTerm;

  /**
   * @param cold whether this process has never served, and knows no leader
   */
  RestartRollCall(
      Seat seat,
      GroupLog log,
      Outbox outbox,
      World world,
      RosterCheck rosterCheck,
      BooleanSupplier cold) {
    this.cold = cold;
    this.rosterCheck = rosterCheck;
    claims = new Claims(seat.dataDir(), world);
    restored = new RestoreMarker(seat.dataDir(), world.keeper());
    this.seat = seat;
    this.log = log;
    this.outbox = outbox;
    tick = world.tuning().tick();
    foundFence =
        !log.blank() && log.outline().risesSinceLastCommand().anyMatch(ShortRound::isFence);
    page = new MarkPage(world.disk().lastingMemory(seat.name(), seat.dataDir(), MarkPage.BYTES));
    rule =
        new SafeRestart(
            seat.name(),
            world.random(),
            page,
            mark -> log.ballot().term() >= mark.term() && log.covers(mark.last()));
    rule.synced(log.ballot().term(), log.last());
    log.onDurable(rule::synced);
    resumption = new Resumption(seat, log, outbox, rule, new Witness(world.random()));
  }

  MarkPage page() {
    return page;
  }

  long boot() {
    return rule.boot();
  }

  boolean admitted() {
    return rule.admitted();
  }

  boolean caughtUp() {
    return !log.blank() && rule.caughtUp(log.last());
  }

  boolean mayVoteFor(Message.AskVote ask) {
    // A pre-vote promises nothing, and refusing one for a spent term would stall its sender.
    return rule.mayVoteFor(ask.trial() ? Integer.MAX_VALUE : ask.term(), ask.last())
        && !isOfOtherHistory(ask);
  }

  /** The term that this node must be in, at least, before it acts. */
  int leastTerm() {
    return Math.max(rule.spentTerm(), forcedTerm);
  }

  /** Call it for every message, before anything else is done with it. */
  void observe(String from, Message message) {
    resumption.receive(from, message);
  }

  void tick() {
    resumption.tick();
    if (rule.marked()) {
      restored.clear();
    }
    if (caughtUp()) {
      silences.reset();
      lastReports.clear();
    } else {
      silences.pass(tick);
      rosterCheck.tickWaiting();
      closeRound();
      callRoll();
    }
  }

  void allowOneAbsent(boolean sameMachine, boolean pressed) {
    allowed = sameMachine ? Message.Willing.AT_ONCE : Message.Willing.IF_PRESSED;
    rule.setPressed(pressed);
  }

  Replica.Absence absence() {
    if (rule.admittedByShortRound() || (foundFence && admitted())) {
      return Replica.Absence.PASSED_OVER;
    }
    return lacksOneVoter() ? Replica.Absence.AWAITED : Replica.Absence.NONE;
  }

  private boolean lacksOneVoter() {
    if (admitted() || willing() == Message.Willing.NO) {
      return false;
    }
    SortedSet<String> others = otherVoters();
    return others.size() + 1 >= ShortRound.LEAST_VOTERS
        && others.stream().filter(silences::isSlow).count() == 1;
  }

  void holdForAbsent(Optional<String> why) {
    hold = why;
    rule.setHeld(why.isPresent());
  }

  /** Why the role keeps the group waiting for its absent voter, if this node's word counts. */
  Optional<String> hold() {
    return hold.filter(_ -> lacksOneVoter() && ShortRound.isNewest(report(0), answers()));
  }

  /** The term that this node should be in, at least, as it answers. */
  int termToAnswer(Message.RollCall call) {
    return willing() == Message.Willing.NO ? 0 : call.fence();
  }

  /**
   * A node that has served may have seen the group at work, and would vouch for copies of the
   * others. One whose disk is known to be sound needs no other proof, and one whose disk is known
   * to be old would leave no slack.
   */
  private Message.Willing willing() {
    if (allowed == Message.Willing.NO || log.blank() || !cold.getAsBoolean()) {
      return Message.Willing.NO;
    }
    if (rule.mayResume() || caughtUp()) {
      return Message.Willing.AT_ONCE;
    }
    return restored.isThere() ? Message.Willing.NO : allowed;
  }

  void answer(String from, Message.RollCall call) {
    Runnable answer =
        () -> {
          Message.Report report = report(call.nonce());
          if (call.fence() == 0) {
            outbox.send(from, report);
          } else {
            log.afterSync(() -> outbox.send(from, report));
          }
        };
    call.claim().ifPresentOrElse(claim -> claims.keep(from, claim, answer), answer);
  }

  /** The claim of a peer's last roll call, unless a life of that peer has joined since. */
  Optional<Entry> claimOf(String peer) {
    return claims
        .of(peer)
        .filter(
            claim ->
                log.blank()
                    || log.outline()
                        .lastJoinOf(peer)
                        .filter(join -> placeOf(join).reaches(placeOf(claim)))
                        .isEmpty());
  }

  /** Takes a peer's record of the last roll call in this node's name. */
  void seeClaim(Entry claim) {
    see(claim, false);
  }

  void hear(String from, Message.Report report) {
    silences.heard(from);
    lastReports.put(from, report);
    reportedEnds.put(from, report.last());
    rule.hear(from, report);
    boolean wasAdmitted = admitted();
    if (closeRound() && !admitted() && rule.disputing().isEmpty()) {
      callRoll();
    }
    if (admitted() && !wasAdmitted && rule.fence() > 0) {
      LOG.log(System.Logger.Level.WARNING, "The roll call is over, with one voter absent");
    }
  }

  /** Whether a peer has answered the roll call, with a log that this node would vote for. */
  boolean hasReportedLogAsNew(String peer) {
    Position end = reportedEnds.get(peer);
    return end != null && end.reaches(log.last());
  }

  /** Call it whenever the log or its commit index has changed. */
  void watchForJoin() {
    log.outline()
        .lastJoinOf(seat.name())
        .ifPresent(entry -> see(entry, entry.index() <= log.commitIndex()));
  }

  /**
   * A candidate that could win this node's vote may know that another copy of the node has run
   * since. That copy may have confirmed commands that neither of them holds.
   */
  void watchForTwin(Message.AskVote ask) {
    if (ask.last().reaches(log.last()) && mayVoteFor(ask)) {
      ask.join().ifPresent(entry -> see(entry, false));
    }
  }

  /** The voters that have left the roll call unanswered for seconds. */
  List<String> absent() {
    return silences.absent(otherVoters());
  }

  /** Whether it is too early to say which voters are {@link #absent}. */
  boolean isUnsureWhoIsAbsent() {
    return silences.isUnsureOf(otherVoters());
  }

  /** Says which voters' disks are of different histories, while that keeps this node out. */
  Optional<String> dispute() {
    return Optional.of(rule.disputing())
        .filter(nodes -> !nodes.isEmpty())
        .map(
            nodes ->
                "The disks of %s are not all of one history, or are too many elections apart to tell, as after a restore, and no majority of the voters has this node's. Move aside the data directories of the history to give up, and start those nodes empty: see docs/operating/replicas.md."
                    .formatted(String.join(", ", nodes)));
  }

  /** Says that confirmed commands are in no log, while that keeps this node out. */
  Optional<String> loss() {
    if (isUnsureWhoIsAbsent()) {
      return Optional.empty();
    }
    return whatIsLost()
        .map(
            what ->
                what
                    + " It waits for a sound disk, or for `tallyway recover --force`, which gives them up: see docs/operating/replicas.md.");
  }

  /** What going on without any other disk would give up, in a sentence. */
  Optional<String> whatIsLost() {
    if (lacksCommitted()) {
      long through =
          answers().stream()
              .mapToLong(report -> report.lostEnd().index())
              .reduce(log.lostCommit(), Math::max);
      return Optional.of(
          "Damage has taken confirmed commands from the log of %s or its peers, up to about entry %d, and no replica that answers has them."
              .formatted(seat.name(), through));
    }
    return lacksRoster()
        ? Optional.of(
            "The board has recorded a change of members that %s and every replica that answers have missed, so they have been replaced or their disks are old, and they lack confirmed commands."
                .formatted(seat.name()))
        : Optional.empty();
  }

  private boolean lacksCommitted() {
    if (forcedTerm > 0 || admitted()) {
      return false;
    }
    List<Message.Report> answers = answers();
    Position newest =
        answers.stream().map(Message.Report::last).max(Position::compareTo).orElseThrow();
    long held = answers.stream().filter(report -> !newest.reaches(report.lostEnd())).count();
    // A node with no log may have held those entries too.
    long blank = answers.stream().filter(report -> report.rosterIndex() < 0).count();
    return (held > 0 && held + blank > voters().size() / 2)
        || Stream.concat(answers.stream(), lastReports.values().stream())
            .allMatch(report -> report.last().index() < log.lostCommit());
  }

  private boolean lacksRoster() {
    return forcedTerm == 0 && !admitted() && !log.blank() && rosterCheck.outdates(answers());
  }

  /** A silent node that is listed, and that no log here knows as a voter, may be a successor. */
  boolean awaitsBoard() {
    SortedSet<String> voters = otherVoters();
    return forcedTerm == 0
        && !admitted()
        && rosterCheck.awaitsBoard(
            seat.others().stream()
                .anyMatch(node -> !voters.contains(node) && !lastReports.containsKey(node)));
  }

  /** This node's own report, and each other voter's last. */
  private List<Message.Report> answers() {
    return Stream.concat(
            Stream.of(report(0)),
            otherVoters().stream().map(lastReports::get).filter(Objects::nonNull))
        .toList();
  }

  private static Position placeOf(Entry entry) {
    return new Position(entry.term(), entry.index());
  }

  /** All voters, as far as this node and those that answered know. */
  List<String> voters() {
    return Stream.concat(otherVoters().stream(), Stream.of(seat.name())).sorted().toList();
  }

  /** Stops waiting for the absent voters. */
  void force() {
    LOG.log(System.Logger.Level.WARNING, "Recovering by force, without {0}", absent());
    rule.excuse(absent());
    forcedTerm = rosterCheck.forcedTerm();
  }

  /** Why this node has not caught up, in a sentence for its operator. */
  String waitingFor() {
    if (log.blank()) {
      return seat.name()
          + " has no log, and waits for a leader to send one. Only init starts a new group.";
    }
    Optional<String> obstacle = dispute().or(this::loss).or(this::hold);
    if (obstacle.isPresent()) {
      return obstacle.get();
    }
    if (awaitsBoard()) {
      return "%s waits for the board, to learn whether the listed nodes that do not answer have replaced its voters."
          .formatted(seat.name());
    }
    return admitted()
        ? seat.name() + " waits for the newest log of its group."
        : "%s waits for a leader, or for a roll call that %s must answer. If those are lost for good, see `tallyway recover`."
            .formatted(seat.name(), String.join(", ", absent()));
  }

  /** Whether a candidate's log passes for newer, though it lacks what is committed here. */
  private boolean isOfOtherHistory(Message.AskVote ask) {
    long end = ask.last().index();
    return ask.last().reaches(log.last())
        && (end < log.commitIndex() || !log.agreesWith(ask.eras(), end));
  }

  private SortedSet<String> otherVoters() {
    return rule.roster(report(0), lastReports.values());
  }

  private void see(Entry entry, boolean committed) {
    if (entry.payload() instanceof Payload.Join join) {
      rule.seeJoin(entry.index(), join.boot(), committed, log.ballot().term());
    }
  }

  /** A blank node has nothing to vote with, so it waits for a leader however many have answered. */
  private boolean closeRound() {
    return !log.blank()
        && hasHeardListedNodes()
        && !lacksCommitted()
        && !lacksRoster()
        && !awaitsBoard()
        && rule.closeRound(report(0));
  }

  /**
   * All the voters that this disk knows may have been replaced since, and only a node that it does
   * not know can say so. One that is not running holds nothing up for long.
   */
  private boolean hasHeardListedNodes() {
    return seat.others().stream().allMatch(node -> rule.hasAnswered(node) || silences.isSlow(node));
  }

  private void callRoll() {
    seat.others()
        .forEach(
            node ->
                outbox.send(node, new Message.RollCall(rule.nonce(), rule.claim(), rule.fence())));
  }

  private Message.Report report(long nonce) {
    int term = log.ballot().term();
    if (log.blank()) {
      return new Message.Report(nonce, boot(), term, Position.START, -1, seat.directory().get());
    }
    Anchor committed = log.outline().anchorAt(log.commitIndex());
    List<String> roster =
        Stream.concat(
                committed.members().voters().stream(), log.outline().members().voters().stream())
            .distinct()
            .toList();
    // A lone voter's disk may date from before the group grew, so it must hear whoever is listed.
    List<String> toHear = roster.size() == 1 ? seat.directory().get() : roster;
    return new Message.Report(
        nonce,
        boot(),
        term,
        log.last(),
        committed.membersIndex(),
        toHear,
        log.outline().erasThrough(log.last().index()),
        log.commitIndex(),
        rosterCheck.newestChange(),
        log.lostEnd().orElse(Position.START),
        willing());
  }
}
