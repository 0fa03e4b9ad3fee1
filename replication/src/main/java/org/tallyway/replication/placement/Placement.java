package org.tallyway.replication.placement;

import static java.util.Comparator.comparing;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.wire.Links;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.CallerRoundTrips;
import org.tallyway.runtime.rpc.RpcMethod;

/** Tells a leader when to hand over, and to whom. Every member makes one. Used on its loop. */
public final class Placement {
  /** How often {@link #review} is to be called. */
  public static final Duration PERIOD = Duration.ofMillis(100);

  private static final System.Logger LOG = System.getLogger(Placement.class.getName());

  private static final long LOAD_SMOOTHING_NANOS = Duration.ofMillis(500).toNanos();

  /** To a slow leader, its followers seem to come and go. */
  private static final long STILL_FIT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Duration STALLED_AFTER = Duration.ofSeconds(2);
  private static final int GAIN_FOR_STALLED = 8;
  private static final String STALLED =
      "Its disk has left a write unfinished for seconds, so it leads only if no other replica can. Check the disk.";

  /** A hand-over that fails holds commands up, so the next try leaves them some time. */
  private static final long RETRY_NANOS = Duration.ofSeconds(2).toNanos();

  /** A voter stands aside for one under which callers would wait this much less. */
  private static final long BETTER_PLACED_NANOS = Duration.ofMillis(10).toNanos();

  /** A voter that has not answered two soundings may have been lost with the leader. */
  private static final long ALIVE_NANOS = 2 * PERIOD.toNanos();

  /** A replay that will be over within this many reviews is not worth another election. */
  private static final int SHORT_REPLAY_REVIEWS = 3;

  /**
   * A replica in another site would soon have to hand the lead back, and the payouts would meet a
   * second cold leader. So it gets the lead only for a replay of this many.
   */
  private static final int LONG_REPLAY_REVIEWS = 15;

  /**
   * A replay moves in bursts, so one review cannot show that it is long. They count from the
   * election, after which a neighbour needs a moment to say that it serves.
   */
  private static final int REVIEWS_OF_LONG_REPLAY = 3;

  /**
   * After a restart every replica is cold, and a second cold leader would stall the backlog again.
   * By this time that has drained, and the others have had their warm-up.
   */
  private static final long COLD_NANOS = Duration.ofSeconds(20).toNanos();

  private final String self;
  private final Supplier<List<String>> listed;
  private final World world;
  private final GroupLog log;
  private final RpcMethod sounding;
  private final Role callerRole;
  private final LatencyProbes latencyProbes;
  private final Callers callers;
  private final SlownessRule slowness;
  private final DistanceRule distance;
  private final StarvationRule starvation;
  private final OwnWork ownWork;
  private final HomeSite home;
  private final Map<String, Long> fitAt = new TreeMap<>();
  private Optional<String> roleUnfit = Optional.empty();
  private List<Reading.Prospect> prospects = List.of();
  private boolean serving;
  private long unapplied = Long.MAX_VALUE;
  private int reviewsOfLongReplay;
  private long retryAt;
  private long coldUntil;
  private long reviewedAt;
  private long unreviewedBytes;
  private long load;
  private volatile Duration quorumDistance = Duration.ZERO;

  /**
   * @param seat as the trust file alone gives it
   */
  public Placement(Seat seat, World world, GroupLog log, Links links) {
    self = seat.name();
    listed = seat.directory();
    this.world = world;
    this.log = log;
    sounding = RpcMethod.of("raft.sounding", seat.role());
    callerRole = seat.role() == Role.LEDGER ? Role.GATEWAY : seat.role();
    latencyProbes = new LatencyProbes(world.loop(), log, links, sounding);
    callers = new Callers(self);
    distance = new DistanceRule(self);
    starvation = new StarvationRule(world.loop());
    ownWork = new OwnWork(world.loop());
    home = new HomeSite(seat.dataDir(), world);
    reviewedAt = world.loop().nanoTime();
    retryAt = reviewedAt;
    coldUntil = reviewedAt;
    slowness = new SlownessRule(reviewedAt);
  }

  public void listen() {
    world.rpc().serve(sounding, world.loop(), request -> request.reply(reading().toBytes()));
    world
        .rpc()
        .serve(
            RpcMethod.of(CallerRoundTrips.METHOD.name(), callerRole),
            world.loop(),
            request -> {
              Map.Entry<Long, String> said =
                  Decoder.parse(
                      request.body(),
                      in -> Map.entry(in.number(), in.text(CallerRoundTrips.MAX_CHARS)));
              noteCaller(said.getValue(), said.getKey());
            });
  }

  /** Any thread. */
  public void noteCaller(String whereabouts, long bytes) {
    callers.note(whereabouts, bytes);
  }

  /** As it was when this node last led. */
  public Duration quorumDistance() {
    return quorumDistance;
  }

  public void setUnfit(Optional<String> why) {
    roleUnfit = why;
  }

  /** Why this node could not do a leader's work, if so. */
  public Optional<String> unfitness() {
    // A loop that stands still hears late of a write that the disk has long finished.
    boolean stalled =
        latencyProbes.syncOwedFor().compareTo(STALLED_AFTER) > 0
            && 2 * (log.diskOwedNanos() + log.recentDiskNanos()) > STALLED_AFTER.toNanos();
    return stalled ? Optional.of(STALLED) : roleUnfit;
  }

  /** Whether another voter has lately said that it could not do a leader's work. */
  public boolean isUnfit(String voter) {
    Reading reading = latencyProbes.readings().get(voter);
    return reading != null && !reading.fit();
  }

  /** Whether another voter has lately said that its trust file lists a node. */
  public boolean lists(String voter, String node) {
    Reading reading = latencyProbes.readings().get(voter);
    return reading != null && reading.listed().contains(node);
  }

  /**
   * Whether another voter that still runs would make a better successor, by the leader's last word.
   * Electing this one would then cost a second change of leader a moment later.
   */
  public boolean hasBetterSuccessorTo(String leader) {
    List<Reading.Prospect> all =
        latencyProbes.lastOf(leader).map(Reading::prospects).orElse(List.of());
    long own =
        all.stream()
            .filter(each -> each.node().equals(self))
            .mapToLong(Reading.Prospect::nanos)
            .findAny()
            .orElse(0);
    return all.stream()
        .anyMatch(
            other ->
                other.nanos() + BETTER_PLACED_NANOS <= own
                    && latencyProbes.hasAnsweredWithin(other.node(), ALIVE_NANOS));
  }

  /** Whether another site led before this node's start, and one of its voters passes the test. */
  public boolean isAwayFromHome(Predicate<String> couldWin) {
    return !home.holds(self) && home.atStart().stream().anyMatch(couldWin);
  }

  /** Call it after each review in which a leader is known. */
  public void noteLeader(String leader) {
    Survey survey = survey();
    // A voter that is away may be anywhere, and must not make one site look like several.
    List<String> heard = log.voters().stream().filter(survey.readings()::containsKey).toList();
    // A far leader that is kept only while the group is cold says nothing of the callers.
    if (serving && reviewedAt - coldUntil >= 0 && heard.contains(leader)) {
      home.review(
          heard.stream().filter(v -> survey.distance(leader, v) < BETTER_PLACED_NANOS).toList(),
          heard);
    }
  }

  /** Takes the time by which a timer on the replica's loop was late. */
  public void notePause(long nanos) {
    latencyProbes.notePause(nanos);
  }

  public void noteCommand(int bytes) {
    unreviewedBytes += bytes;
  }

  /**
   * Measures again, and names the voter that should take the lead now, if there is one.
   *
   * @param successors the voters that are fit to take over; none unless this node leads
   * @param toApply the committed entries that it has yet to apply, if it does not serve yet
   */
  public Optional<String> review(boolean leading, List<String> successors, OptionalLong toApply) {
    serving = toApply.isEmpty();
    long appliedLately = unapplied - toApply.orElse(0);
    unapplied = toApply.orElse(0);
    reviewsOfLongReplay =
        leading && unapplied / LONG_REPLAY_REVIEWS > Math.max(0, appliedLately)
            ? reviewsOfLongReplay + 1
            : 0;
    long now = world.loop().nanoTime();
    long sinceLast = Math.max(1, now - reviewedAt);
    reviewedAt = now;
    if (!serving && !home.atStart().isEmpty()) {
      coldUntil = now + COLD_NANOS;
    }
    long lately = (long) (1e9 * unreviewedBytes / sinceLast);
    load += (lately - load) * Math.min(sinceLast, LOAD_SMOOTHING_NANOS) / LOAD_SMOOTHING_NANOS;
    unreviewedBytes = 0;
    latencyProbes.sound(
        log.voters().stream().filter(voter -> !voter.equals(self)).toList(),
        serving && (!leading || load < SlownessRule.LEAST_LOAD));
    distance.measured(latencyProbes.trips());
    ownWork.review(now, leading);
    starvation.measure(now, leading);
    if (!log.blank()) {
      // Followers relay and may soon lead, so they need it too.
      Duration toQuorum = Duration.ofNanos(survey().leastCommit(self));
      if (toQuorum.compareTo(LatencyProbes.UNREACHABLE) < 0) {
        quorumDistance = toQuorum;
      }
    }
    if (!leading) {
      fitAt.clear();
      prospects = List.of();
      callers.forget();
      slowness.forgetTerm(now);
      distance.forgetTerm();
      starvation.forgetTerm();
      if (slowness.isResting(now) && !log.blank()) {
        slowness.reviewRest(survey(), self, now);
      }
      return Optional.empty();
    }
    Survey survey = survey();
    callers.review(survey);
    successors.forEach(voter -> fitAt.put(voter, now));
    fitAt.values().removeIf(at -> now - at > STILL_FIT_NANOS);
    prospects =
        fitAt.keySet().stream()
            .filter(voter -> isFit(survey, voter) && !survey.isShunned(voter))
            .map(voter -> new Reading.Prospect(voter, leastWait(survey, voter)))
            .toList();
    if (unapplied / SHORT_REPLAY_REVIEWS > Math.max(0, appliedLately)) {
      return yieldToOneThatServes(survey, successors, now);
    }
    // One long pause of this node's is not a long spell of slowness.
    long elapsed = Math.min(sinceLast, 3 * PERIOD.toNanos());
    return best(survey, fitAt.keySet())
        .filter(
            best ->
                unfitness().isPresent()
                    ? wouldHelp(survey, best) && mustYield(best, now)
                    : isBetter(survey, best, now, elapsed));
  }

  /** The best of these to lead next, if any has been measured, is fit and serves. */
  public Optional<String> best(List<String> successors) {
    return best(survey(), successors);
  }

  private Optional<String> best(Survey survey, Collection<String> successors) {
    Comparator<String> byWait =
        Comparator.comparingLong(
            voter -> callers.distanceTo(voter, survey) + survey.usualCommit(voter));
    return successors.stream()
        .filter(voter -> isFit(survey, voter) && survey.of(voter).serving())
        .min(comparing(survey::isShunned).thenComparing(byWait));
  }

  private static boolean isFit(Survey survey, String voter) {
    return survey.readings().containsKey(voter) && survey.of(voter).fit();
  }

  private long leastWait(Survey survey, String voter) {
    return callers.distanceTo(voter, survey) + survey.leastCommit(voter);
  }

  /**
   * After a restart only the newest log can be elected, and its replica may have far more to apply
   * again than another, since each persists in its own time.
   */
  private Optional<String> yieldToOneThatServes(Survey survey, List<String> successors, long now) {
    // Just after a start, round trips and syncs say more about cold code than about distance.
    List<String> near =
        successors.stream()
            .filter(v -> home.holds(v) || survey.distance(self, v) < BETTER_PLACED_NANOS)
            .toList();
    Optional<String> ready =
        best(survey, near)
            .or(
                () ->
                    best(survey, successors)
                        .filter(_ -> reviewsOfLongReplay >= REVIEWS_OF_LONG_REPLAY))
            .filter(_ -> now - retryAt >= 0);
    if (ready.isPresent()) {
      retryAt = now + RETRY_NANOS;
      count("behind");
      LOG.log(
          System.Logger.Level.INFO,
          "Handing over to {0}, since this node is still applying its log.",
          ready.get());
    }
    return ready;
  }

  /** If the quorum's disks are all slow, an election would only add several syncs to the wait. */
  private boolean wouldHelp(Survey survey, String best) {
    return roleUnfit.isPresent()
        || GAIN_FOR_STALLED * survey.usualCommit(best) < latencyProbes.syncOwedFor().toNanos();
  }

  private boolean mustYield(String best, long now) {
    if (now - retryAt < 0) {
      return false;
    }
    retryAt = now + RETRY_NANOS;
    count("unfit");
    LOG.log(
        System.Logger.Level.WARNING, "Handing over to {0}. {1}", best, unfitness().orElseThrow());
    return true;
  }

  private boolean isBetter(Survey survey, String best, long now, long elapsed) {
    if (isStarved(survey, best, elapsed)) {
      announceStarved(survey, best);
      starvation.handedOver(now);
      return true;
    }
    if (ownWork.explains(
            survey.usualCommit(self) - survey.usualCommit(best),
            log.recentDiskNanos() - survey.of(best).sync())
        && !distance.isNearerCallers(best, voter -> callers.distanceTo(voter, survey))) {
      return false;
    }

    long callersLose = callers.distanceTo(best, survey) - callers.distanceTo(self, survey);
    slowness.noteHoldUp(latencyProbes.heldUpJustNow() - survey.usualCommit(best));
    if (slowness.review(survey, self, best, callersLose, load, elapsed)) {
      slowness.handedOver(survey, self, now);
      announce("slow", survey, best);
      return true;
    }
    boolean bearable = slowness.isBearable(load, survey);
    if (!survey.isShunned(best)
        && now - coldUntil >= 0
        && distance.review(
            survey, voter -> callers.distanceTo(voter, survey), best, bearable, now, elapsed)) {
      distance.handedOver(now);
      announce("far", survey, best);
      return true;
    }
    return false;
  }

  private boolean isStarved(Survey survey, String best, long elapsed) {
    int withheld = starvation.withheldPercent();
    return starvation.review(
        StarvationRule.isStarvedBeside(withheld, survey.of(best).withheldPercent())
            && !survey.of(best).resting()
            && load >= SlownessRule.LEAST_LOAD
            && ownWork.fillsWhatIsLeft(withheld),
        elapsed);
  }

  private void announceStarved(Survey survey, String best) {
    count("starved");
    LOG.log(
        System.Logger.Level.WARNING,
        "Handing over to {0}, since this machine''s host withholds {1}% of its processors'' time, against {2}% there. Check the host.",
        best,
        starvation.withheldPercent(),
        survey.of(best).withheldPercent());
  }

  private void count(String reason) {
    world
        .metrics()
        .counter(
            "tallyway_raft_hand_overs_total", "Times this node gave up the lead", "reason", reason)
        .increment();
  }

  private void announce(String reason, Survey survey, String best) {
    count(reason);
    LOG.log(
        System.Logger.Level.INFO,
        "Handing over to {0}, since this node is {1}. Callers and commits take {2} here, and {3} there.",
        best,
        reason,
        describe(survey, self),
        describe(survey, best));
  }

  private String describe(Survey survey, String voter) {
    return "%d + %d ms"
        .formatted(
            Duration.ofNanos(callers.distanceTo(voter, survey)).toMillis(),
            Duration.ofNanos(survey.usualCommit(voter)).toMillis());
  }

  private Survey survey() {
    Map<String, Reading> readings = latencyProbes.readings();
    readings.put(self, reading());
    return new Survey(log.outline().members(), readings);
  }

  private Reading reading() {
    return new Reading(
        latencyProbes.trips(),
        latencyProbes.sync(),
        slowness.provenLoad(),
        starvation.expectedPercent(world.loop().nanoTime()),
        slowness.gaveUpLately(world.loop().nanoTime()),
        slowness.isResting(world.loop().nanoTime()),
        unfitness().isEmpty(),
        serving,
        prospects,
        listed.get());
  }
}
