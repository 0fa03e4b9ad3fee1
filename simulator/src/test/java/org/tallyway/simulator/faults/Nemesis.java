package org.tallyway.simulator.faults;

import static java.util.stream.Collectors.toCollection;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Deployment;
import org.tallyway.simulator.cluster.Host;

/** Strikes the cluster with overlapping faults, and undoes them all when told to stop. */
public final class Nemesis {
  private static final String HOST = "nemesis";
  private static final Duration CALM_DELAY = Duration.ofNanos(100_000);
  private static final Duration UNTIL_STOPPED = Duration.ofHours(1);
  private static final Duration BANK_PATIENCE = Duration.ofSeconds(1);

  /** The longest outage of a lane that the promises forgive, less the time that a restart takes. */
  private static final int SIEGE_MILLIS = 9700;

  private final Cluster cluster;
  private final List<String> everyone;
  private final Dice dice;
  private final Journal journal;
  private final Loop loop;
  private final HttpClient http;
  private final List<Fault> kinds = new ArrayList<>();
  private final Set<Runnable> undoings = new LinkedHashSet<>();
  private final int longestGapMillis;
  private final int longestFaultMillis;

  /** The role that most faults go to, so that they meet. */
  private final Role target;

  private final boolean siege;
  private final boolean longRepair;
  private boolean stopped;

  /**
   * @param clients the hosts besides the nodes that partitions may cut off
   * @param longOutages whether faults may outlast the board's deadline for a seal
   */
  public Nemesis(
      Cluster cluster, List<String> clients, boolean longOutages, Dice dice, Journal journal) {
    this.cluster = cluster;
    this.dice = dice;
    this.journal = journal;
    everyone = Stream.concat(cluster.hosts().stream().map(Host::name), clients.stream()).toList();
    loop = cluster.newLoop();
    http = cluster.http(HOST, loop);
    siege = longOutages && dice.oneIn(2);
    longRepair = longOutages && !siege && dice.oneIn(3);
    kinds.add(dice.oneOf(List.of(Fault.values())));
    kinds.addAll(dice.someOf(List.of(Fault.values())));
    longestGapMillis =
        dice.oneOf(longOutages ? List.of(3000, 8000, 15_000) : List.of(300, 1000, 2500));
    longestFaultMillis =
        dice.oneOf(longOutages && !siege ? List.of(5000, 9500, 40_000) : List.of(300, 1500, 5000));
    target = dice.oneOf(List.of(Role.BOARD, Role.LOG, Role.LOG, Role.LEDGER, Role.GATEWAY));
  }

  public void start() {
    strikeNowAndThen();
    if (siege) {
      besiege();
    } else if (longRepair) {
      loop.schedule(dice.millis(2000, 3000), this::loseOneDuringRepair);
    }
  }

  /** May strike within milliseconds, to catch what a client has just sent on its way. */
  public void ambush() {
    if (dice.oneIn(5)) {
      strikeAfter(dice.millis(0, 8), Nemesis::nothing);
    }
  }

  public void stop() {
    stopped = true;
    List.copyOf(undoings).forEach(Runnable::run);
    // An earlier order to a bank may have been lost, or may still be on its way.
    loop.schedule(BANK_PATIENCE, () -> Deployment.BANKS.forEach(bank -> setBank(bank, "up")));
  }

  private void strikeNowAndThen() {
    strikeAfter(dice.millis(0, longestGapMillis), this::strikeNowAndThen);
  }

  private void strikeAfter(Duration delay, Runnable then) {
    loop.schedule(
        delay,
        () -> {
          if (!stopped) {
            strike(dice.oneOf(kinds));
            then.run();
          }
        });
  }

  /** Takes a lane out again and again, each time for almost as long as must be forgiven. */
  private void besiege() {
    loop.schedule(
        dice.millis(2500, 4000),
        () -> {
          if (!stopped) {
            Duration time = dice.millis(SIEGE_MILLIS - 1000, SIEGE_MILLIS);
            journal.note("fault SIEGE", time.toMillis() + " ms");
            undoAfter(time, "SIEGE", takeOutLane());
            loop.schedule(time, this::besiege);
          }
        });
  }

  /** Copying a long history takes hours, in which another replica of the lane may fail. */
  private void loseOneDuringRepair() {
    List<Host> lane = cluster.group(Role.LOG, 0);
    Host repaired = dice.oneOf(lane);
    Host lost = dice.oneOf(lane.stream().filter(host -> !host.equals(repaired)).toList());
    if (repaired.awake() && mayLoseState(repaired)) {
      journal.note("fault LONG_REPAIR", repaired);
      undoAfter(UNTIL_STOPPED, "LONG_REPAIR", repaired.stallCopies());
      repaired.damage();
      loop.schedule(
          dice.millis(2500, 3000),
          () -> undoAfter(UNTIL_STOPPED, "CRASH " + lost, crash(List.of(lost), dice.oneIn(2))));
    }
  }

  private Runnable takeOutLane() {
    List<Host> lane = cluster.group(Role.LOG, 0);
    List<Host> majority = lane.subList(dice.between(0, lane.size() / 2), lane.size());
    return switch (dice.between(1, 3)) {
      case 1 -> crash(majority, dice.oneIn(2));
      case 2 -> all(majority.stream().filter(Host::running).map(Host::pause).toList());
      default ->
          partition(
              cluster.deployment().names(Role.LOG, 0), cluster.deployment().names(Role.BOARD, 0));
    };
  }

  private void strike(Fault fault) {
    Host host = victim();
    if (!host.running()) {
      return;
    }
    Duration time = dice.millis(0, longestFaultMillis);
    journal.note("fault " + fault, host + " for " + time.toMillis() + " ms");
    undoAfter(time, fault + " " + host, inflict(fault, host));
  }

  private void undoAfter(Duration time, String what, Runnable undo) {
    var once =
        new Runnable() {
          @Override
          public void run() {
            if (undoings.remove(this)) {
              journal.note("fault ended", what);
              undo.run();
            }
          }
        };
    undoings.add(once);
    loop.schedule(time, once);
  }

  private Runnable inflict(Fault fault, Host host) {
    return switch (fault) {
      case CRASH -> crash(List.of(host), dice.oneIn(2));
      case POWER_CUT_OF_GROUP ->
          crash(dice.oneIn(2) ? groupOf(host) : dice.someOf(groupOf(host)), true);
      case POWER_CUT_OF_ALL -> dice.oneIn(3) ? crash(cluster.hosts(), true) : Nemesis::nothing;
      case REPLACED_DISK -> replaceDisk(host);
      case DAMAGED_STATE ->
          now(host.awake() && host.node().role().replicated() && mayLoseState(host), host::damage);
      case SECOND_COPY ->
          host.node().role().replicated() && mayLoseState(host)
              ? host.startSecondCopy(dice.oneIn(2))
              : Nemesis::nothing;
      case SLOW_DISK ->
          all(oneOrGroup(host).stream().map(each -> each.slowDisk(dice.millis(10, 150))).toList());
      case LOW_DISK -> all(oneOrGroup(host).stream().map(Host::fillDisk).toList());
      case PAUSE -> host.pause();
      case HAND_OVER -> now(host.leads(), host::handOver);
      case ISOLATION -> partition(List.of(host.name()), everyone);
      case PARTITION -> partition(dice.someOf(everyone), everyone);
      case LOG_CUT_FROM_BOARD -> cutLogFromBoard();
      case BAD_NETWORK -> spoilNetwork();
      case REPEATED_MESSAGES -> repeatMessages();
      case BANK_FAULT -> spoilBank();
      case CLOCK_JUMP ->
          now(true, () -> host.jumpClock(Duration.ofMinutes(dice.between(-600, 600))));
    };
  }

  /** Leaders are hit more often than their share. */
  private Host victim() {
    Role role = dice.oneIn(2) ? target : dice.oneOf(List.of(Role.values()));
    List<Host> hosts = cluster.hosts().stream().filter(host -> host.node().role() == role).toList();
    List<Host> leaders = hosts.stream().filter(Host::leads).toList();
    return dice.oneOf(leaders.isEmpty() || dice.oneIn(2) ? hosts : leaders);
  }

  private Runnable crash(List<Host> hosts, boolean silently) {
    List<Host> running = hosts.stream().filter(Host::running).toList();
    journal.note("crashed", running);
    for (Host host : running) {
      host.crash(silently);
      if (dice.oneIn(2)) {
        host.backUp();
      }
    }
    return () -> running.forEach(host -> loop.schedule(dice.millis(0, 200), host::start));
  }

  private Runnable replaceDisk(Host host) {
    if (host.node().role() == Role.BANK || !mayLoseState(host)) {
      return Nemesis::nothing;
    }
    host.crash(dice.oneIn(2));
    host.replaceDisk(dice.oneIn(2));
    journal.note("replaced a disk", host);
    return host::start;
  }

  /** The promises hold while fewer than half of a group lack state. */
  private boolean mayLoseState(Host host) {
    List<Host> group = groupOf(host);
    return group.stream().filter(other -> other.equals(host) || other.lacksState()).count()
        <= group.size() / 2;
  }

  private Runnable cutLogFromBoard() {
    List<String> logs = cluster.deployment().names(Role.LOG, 0);
    List<String> board = cluster.deployment().names(Role.BOARD, 0);
    return partition(
        dice.oneIn(2) ? logs : dice.someOf(logs), dice.oneIn(2) ? board : dice.someOf(board));
  }

  /** Cuts one side from the others, both ways or only one. */
  private Runnable partition(List<String> side, List<String> others) {
    Set<String> near = new TreeSet<>(side);
    Set<String> far =
        others.stream().filter(name -> !near.contains(name)).collect(toCollection(TreeSet::new));
    String ways = dice.oneOf(List.of("<->", "<->", "->", "<-"));
    journal.note("cut", near + " " + ways + " " + far);
    Runnable outward = ways.endsWith(">") ? cluster.links().cut(near, far) : Nemesis::nothing;
    Runnable inward = ways.startsWith("<") ? cluster.links().cut(far, near) : Nemesis::nothing;
    return all(List.of(outward, inward));
  }

  private Runnable spoilNetwork() {
    cluster.network().setConditions(CALM_DELAY, dice.millis(1, 80), dice.between(0, 5) / 100.0);
    return () -> cluster.network().setConditions(CALM_DELAY, CALM_DELAY.multipliedBy(2), 0);
  }

  private Runnable repeatMessages() {
    cluster.network().setRepeats(dice.between(1, 20) / 100.0);
    return () -> cluster.network().setRepeats(0);
  }

  private Runnable spoilBank() {
    String bank = dice.oneOf(Deployment.BANKS);
    setBank(bank, dice.oneOf(List.of("down", "slow", "lose_replies")));
    return () -> setBank(bank, "up");
  }

  private void setBank(String bank, String mode) {
    journal.note("bank mode", bank + " " + mode);
    byte[] body =
        Json.object(
            out -> {
              out.writeStringField("bank", bank);
              out.writeStringField("mode", mode);
            });
    http.send(Request.post(cluster.deployment().bankUrl(), "/v1/faults", body, BANK_PATIENCE));
  }

  private List<Host> groupOf(Host host) {
    return cluster.group(host.node().role(), host.node().group());
  }

  private List<Host> oneOrGroup(Host host) {
    return dice.oneIn(2) ? List.of(host) : groupOf(host);
  }

  private static Runnable all(List<Runnable> steps) {
    return () -> steps.forEach(Runnable::run);
  }

  private static Runnable now(boolean possible, Runnable fault) {
    if (possible) {
      fault.run();
    }
    return Nemesis::nothing;
  }

  private static void nothing() {}
}
