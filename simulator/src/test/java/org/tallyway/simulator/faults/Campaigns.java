package org.tallyway.simulator.faults;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.tallyway.runtime.config.Role;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Host;

/** Faults in an order that matters, and that chance alone would seldom find. */
record Campaigns(Cluster cluster, Dice dice, Timeline timeline, Blows blows) {
  /** The longest outage of a lane that must be forgiven, less the time that a restart takes. */
  private static final int SIEGE_MILLIS = 9700;

  private static final Duration POLL = Duration.ofMillis(250);

  /** A shard's lease, and the longest that a grant takes to reach its bank. */
  private static final Duration LEASE_AND_TRANSIT = Duration.ofSeconds(15 + 9);

  private static final Duration UNTIL_STOPPED = Duration.ofHours(1);

  /** Takes a lane out again and again, each time for almost as long as must be forgiven. */
  void besiege() {
    timeline.after(
        dice.millis(2500, 4000),
        () -> {
          Duration time = dice.millis(SIEGE_MILLIS - 1000, SIEGE_MILLIS);
          timeline.hold("SIEGE", lane(), time, this::takeOutLane);
          timeline.after(time, this::besiege);
        });
  }

  /** Only its followers can now get the leader's seals to the board. */
  void cutLeaderFromBoard() {
    timeline.after(
        dice.millis(500, 2000),
        () -> {
          List<Host> leader = lane().stream().filter(Host::leads).toList();
          timeline.hold(
              "LEADER_CUT_FROM_BOARD",
              leader,
              UNTIL_STOPPED,
              () -> blows.cutFromBoard(leader, true));
        });
  }

  /** Copying a long history takes hours, in which another replica of the lane may fail. */
  void loseOneDuringRepair() {
    Host repaired = dice.oneOf(lane());
    Host lost = dice.oneOf(lane().stream().filter(host -> !host.equals(repaired)).toList());
    timeline.after(
        dice.millis(500, 2000),
        () -> {
          if (repaired.awake() && blows.mayLoseState(repaired)) {
            timeline.hold("LONG_REPAIR", repaired, UNTIL_STOPPED, repaired::stallCopies);
            repaired.damage();
            timeline.after(
                dice.millis(0, 3000),
                () ->
                    timeline.hold(
                        "CRASH",
                        lost,
                        UNTIL_STOPPED,
                        () -> blows.crash(List.of(lost), dice.oneIn(2))));
          }
        });
  }

  /**
   * Leaves a minority behind, then takes the leader away and the disks of the followers that kept
   * up. Without the safe restart, those that remain would elect a leader that lacks what was
   * confirmed.
   */
  void loseTheWitnesses(List<Host> group) {
    List<Host> followers = group.stream().filter(host -> !host.leads()).toList();
    List<Host> behind = followers.subList(0, group.size() / 2);
    List<Host> witnesses = followers.subList(group.size() / 2, followers.size());
    Duration time = dice.millis(500, 1500);
    timeline.hold(
        "LEFT_BEHIND",
        behind,
        time,
        () -> blows.partition(Blows.names(behind), Blows.names(group)));
    timeline.after(
        time,
        () -> {
          List<Host> leader = group.stream().filter(Host::leads).toList();
          timeline.hold(
              "CRASH", leader, dice.millis(1000, 3000), () -> blows.crash(leader, dice.oneIn(2)));
          witnesses.forEach(
              host ->
                  timeline.hold(
                      "REPLACED_DISK", host, dice.millis(0, 200), () -> blows.replaceDisk(host)));
        });
  }

  /**
   * Copies a shard's disks, lets it run, and puts the copies back. It may be running as they are
   * taken, with some or all watches cut off from then on, and a watch may lose its disk at the end.
   * A watch that has gone back to a backup can hide all that, so then the copies stay where they
   * are.
   */
  void rollBack(List<Host> shard) {
    if (shard.stream().anyMatch(Host::lacksState)) {
      return;
    }
    List<Host> watches =
        cluster.hosts().stream().filter(host -> host.node().role() == Role.WATCH).toList();
    Duration time = dice.millis(500, 4000);
    boolean running = dice.oneIn(2);
    Runnable restart = running ? Blows::nothing : blows.crash(shard, dice.oneIn(2));
    Runnable putBack = Blows.all(shard.stream().map(Host::keepForRollback).toList());
    restart.run();
    if (running) {
      List<Host> deaf = dice.oneIn(2) ? watches : dice.someOf(watches);
      timeline.hold(
          "UNWITNESSED", deaf, time, () -> blows.partition(Blows.names(deaf), Blows.names(shard)));
    }
    timeline.after(
        time,
        () -> {
          if (watches.stream().anyMatch(Host::wasRestored)) {
            return;
          }
          timeline.hold(
              "ROLLBACK",
              shard,
              dice.millis(0, 300),
              () -> {
                Runnable start = blows.crash(shard, dice.oneIn(2));
                putBack.run();
                return start;
              });
          if (dice.oneIn(3)) {
            Host watch = dice.oneOf(watches);
            timeline.hold(
                "ROLLBACK_BESIDE_LOST_MARKS",
                watch,
                dice.millis(0, 200),
                () -> blows.replaceDisk(watch));
          }
        });
  }

  /**
   * Copies the disks of the whole ledger and of every watch at one moment, and puts them all back
   * once each shard has granted something a lease later. Only the board can tell.
   *
   * @param paidByShard how many transfers the banks have executed for a shard's slots
   */
  void rollBackSite(IntToLongFunction paidByShard) {
    List<Host> site =
        cluster.hosts().stream()
            .filter(host -> List.of(Role.LEDGER, Role.WATCH).contains(host.node().role()))
            .toList();
    if (site.stream().anyMatch(Host::lacksState)) {
      timeline.after(POLL, () -> rollBackSite(paidByShard));
      return;
    }
    Runnable putBack = Blows.all(site.stream().map(Host::keepForRollback).toList());
    Runnable strike =
        () ->
            timeline.hold(
                "ROLLBACK_OF_SITE",
                site,
                dice.millis(0, 300),
                () -> {
                  Runnable start = blows.crash(site, dice.oneIn(2));
                  putBack.run();
                  return start;
                });
    timeline.after(
        LEASE_AND_TRANSIT,
        () -> {
          int shards = cluster.deployment().genesis().shards();
          long[] before = IntStream.range(0, shards).mapToLong(paidByShard).toArray();
          once(
              () ->
                  IntStream.range(0, shards).allMatch(n -> paidByShard.applyAsLong(n) > before[n]),
              strike);
        });
  }

  private void once(BooleanSupplier condition, Runnable step) {
    if (condition.getAsBoolean()) {
      step.run();
    } else {
      timeline.after(POLL, () -> once(condition, step));
    }
  }

  private Runnable takeOutLane() {
    List<Host> lane = lane();
    List<Host> majority = lane.subList(dice.between(0, lane.size() / 2), lane.size());
    return switch (dice.between(1, 3)) {
      case 1 -> blows.crash(majority, dice.oneIn(2));
      case 2 -> Blows.all(majority.stream().filter(Host::running).map(Host::pause).toList());
      default -> blows.cutFromBoard(lane, true);
    };
  }

  private List<Host> lane() {
    return cluster.group(Role.LOG, 0);
  }
}
