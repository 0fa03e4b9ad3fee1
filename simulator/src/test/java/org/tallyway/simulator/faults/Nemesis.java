package org.tallyway.simulator.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.tallyway.runtime.config.Role;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Host;

/** Strikes the cluster with overlapping faults, and undoes them all when told to stop. */
public final class Nemesis {
  private final Cluster cluster;
  private final List<String> clients;
  private final boolean longRun;
  private final Dice dice;
  private final Timeline timeline;
  private final Blows blows;
  private final List<Fault> kinds = new ArrayList<>();
  private final int longestGapMillis;
  private final int longestFaultMillis;

  /** The role that most faults go to, so that they meet. */
  private final Role target;

  /**
   * @param clients the hosts besides the nodes that partitions may cut off
   * @param longRun whether the faults will outlast the board's deadline for a seal
   */
  public Nemesis(
      Cluster cluster, List<String> clients, boolean longRun, Dice dice, Journal journal) {
    this.cluster = cluster;
    this.longRun = longRun;
    this.dice = dice;
    this.clients = clients;
    timeline = new Timeline(cluster.newLoop(), journal);
    blows = new Blows(cluster, dice, journal);
    kinds.add(dice.oneOf(List.of(Fault.values())));
    kinds.addAll(dice.someOf(List.of(Fault.values())));
    longestGapMillis = dice.oneOf(longRun ? List.of(3000, 8000, 15_000) : List.of(300, 1000, 2500));
    longestFaultMillis =
        dice.oneOf(longRun ? List.of(5000, 9500, 40_000) : List.of(300, 1500, 5000));
    target = dice.oneOf(List.of(Role.BOARD, Role.LOG, Role.LOG, Role.LEDGER, Role.GATEWAY));
  }

  public void start() {
    strikeNowAndThen();
    var campaigns = new Campaigns(cluster, dice, timeline, blows);
    if (longRun) {
      dice.oneOf(
              List.<Runnable>of(
                  campaigns::besiege,
                  campaigns::besiege,
                  campaigns::cutLeaderFromBoard,
                  campaigns::loseOneDuringRepair,
                  Blows::nothing))
          .run();
    } else if (target.replicated() && dice.oneIn(5)) {
      timeline.after(
          dice.millis(0, 2000), () -> campaigns.loseTheWitnesses(cluster.group(target, 0)));
    }
  }

  /** Rolls every replica of a shard back to one moment, besides the other faults. */
  public void planRollback() {
    var campaigns = new Campaigns(cluster, dice, timeline, blows);
    timeline.after(dice.millis(0, 1500), () -> campaigns.rollBack(cluster.group(Role.LEDGER, 0)));
  }

  /** The same for every shard and every watch at once. */
  public void planRollbackOfSite(IntToLongFunction paidByShard) {
    var campaigns = new Campaigns(cluster, dice, timeline, blows);
    timeline.after(dice.millis(0, 3000), () -> campaigns.rollBackSite(paidByShard));
  }

  /** Takes one bank down now, beside whatever else is drawn. */
  public void stopBankFor(Duration time) {
    timeline.after(time, blows.stopBank());
  }

  /** May strike within milliseconds, to catch what a client has just sent on its way. */
  public void ambush() {
    if (dice.oneIn(5)) {
      timeline.after(dice.millis(0, 8), this::strike);
    }
  }

  public void stop() {
    timeline.stop();
    blows.mendBanks();
  }

  private void strikeNowAndThen() {
    timeline.after(
        dice.millis(0, longestGapMillis),
        () -> {
          strike();
          strikeNowAndThen();
        });
  }

  private void strike() {
    Fault fault = dice.oneOf(kinds);
    Host host = victim();
    if (host.running() && isPossible(fault, host)) {
      timeline.hold(
          fault.name(), host, dice.millis(0, longestFaultMillis), () -> inflict(fault, host));
    }
  }

  private boolean isPossible(Fault fault, Host host) {
    return switch (fault) {
      case DAMAGED_STATE, SECOND_COPY ->
          host.node().role().replicated() && host.awake() && blows.mayLoseState(host);
      case HAND_OVER -> host.leads();
      // It hides most other faults, so it comes less often.
      case POWER_CUT_OF_ALL -> dice.oneIn(3);
      default -> true;
    };
  }

  private Runnable inflict(Fault fault, Host host) {
    List<Host> group = cluster.groupOf(host);
    return switch (fault) {
      case CRASH -> blows.crash(List.of(host), dice.oneIn(2));
      case POWER_CUT_OF_GROUP -> blows.crash(allOrSome(group), true);
      case POWER_CUT_OF_ALL -> blows.crash(cluster.hosts(), true);
      case REPLACED_DISK -> blows.replaceDisk(host);
      case DAMAGED_STATE -> once(host::damage);
      case SECOND_COPY -> host.startSecondCopy(dice.oneIn(2));
      case SLOW_DISK ->
          Blows.all(
              allOrSome(group).stream().map(each -> each.slowDisk(dice.millis(10, 150))).toList());
      case LOW_DISK ->
          Blows.all(allOrSome(cluster.group(Role.LOG, 0)).stream().map(Host::fillDisk).toList());
      case PAUSE -> host.pause();
      case HAND_OVER -> once(host::handOver);
      case ISOLATION -> blows.partition(List.of(host.name()), everyone());
      case PARTITION -> blows.partition(dice.someOf(everyone()), everyone());
      case LOG_CUT_FROM_BOARD ->
          blows.cutFromBoard(allOrSome(cluster.group(Role.LOG, 0)), dice.oneIn(2));
      case BAD_NETWORK -> blows.spoilNetwork();
      case REPEATED_MESSAGES -> blows.repeatMessages();
      case BANK_FAULT -> blows.spoilBank();
      case CLOCK_JUMP -> once(() -> host.jumpClock(Duration.ofMinutes(dice.between(-600, 600))));
    };
  }

  private List<String> everyone() {
    return Stream.concat(cluster.hosts().stream().map(Host::name), clients.stream()).toList();
  }

  /** Leaders are hit more often than their share. */
  private Host victim() {
    Role role = dice.oneIn(2) ? target : dice.oneOf(List.of(Role.values()));
    List<Host> hosts = cluster.hosts().stream().filter(host -> host.node().role() == role).toList();
    List<Host> leaders = hosts.stream().filter(Host::leads).toList();
    return dice.oneOf(leaders.isEmpty() || dice.oneIn(2) ? hosts : leaders);
  }

  private List<Host> allOrSome(List<Host> hosts) {
    return dice.oneIn(2) ? hosts : dice.someOf(hosts);
  }

  private static Runnable once(Runnable fault) {
    fault.run();
    return Blows::nothing;
  }
}
