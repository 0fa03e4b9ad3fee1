package org.tallyway.simulator.load;

import static java.util.stream.Collectors.toCollection;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.tallyway.runtime.config.Role;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Host;

/** The one fault of a run under load. */
public enum Upset {
  NONE(0, 0),
  /** The lane's leader stands still for 10 s. Its successor has never led. */
  FROZEN_LEADER(10_000, 400),
  /** For a minute, the host of the lane's leader keeps 40% of the time that its machine wants. */
  STARVED_LEADER(60_000, 3_000),
  /** The same, but its machine reports none of that. */
  SLOW_LEADER(60_000, 3_000),
  /** As {@link #STARVED_LEADER} on every machine of the lane, so that no change of leader helps. */
  STARVED_LANE(60_000, 60_000),
  /** The site of the lane's leader, with a third of every role, is cut off for 10 s. */
  SITE_CUT(10_000, 700),
  /** The same, while each gateway has a tenth of a core, as where dozens share a machine. */
  CROWDED_SITE_CUT(10_000, 700),
  /** The lane is without power for 1 s, and its processes take 2 s to start. */
  POWER_CUT(3_000, 3_500),
  /** The whole lane stands still for 5 s. */
  OUTAGE(5_000, 5_000),
  /** The ledger's leader stands still for 10 s. */
  FROZEN_LEDGER(10_000, 400),
  /** The whole ledger stands still for 3 s, so that every claim that is out times out. */
  LEDGER_OUTAGE(3_000, 3_000),
  /** For 15 s, the ledger's processors are so slow that it can take only part of the load. */
  SLOW_LEDGER(15_000, 15_000),
  /** The gateway that has done the most work stands still for 10 s. */
  FROZEN_GATEWAY(10_000, 400),
  /** For 5 s, the engine sends each cash-out again while it is at its bank. */
  EARLY_REPEATS(5_000, 5_000),
  /** The same, once it has been paid. */
  LATE_REPEATS(5_000, 5_000);

  private static final double OF_OTHER_GATEWAYS = 0.9;
  private static final double SLOWNESS = 10;
  private static final double WITHHELD = 0.4;

  final Duration length;

  /** For how long it keeps any design from working as usual. */
  final Duration floor;

  Upset(long lengthMillis, long floorMillis) {
    length = Duration.ofMillis(lengthMillis);
    floor = Duration.ofMillis(floorMillis);
  }

  /** How long after its first try a cash-out is sent again for no reason, if it is. */
  Optional<Duration> repeatAfter() {
    return switch (this) {
      case EARLY_REPEATS -> Optional.of(LoadRun.BANK_TIME.dividedBy(2));
      case LATE_REPEATS -> Optional.of(LoadRun.BANK_TIME.multipliedBy(3).dividedBy(2));
      default -> Optional.empty();
    };
  }

  /** Gives the steps that undo it. */
  List<Runnable> strike(Cluster cluster, Machines machines, Host leader) {
    List<Host> lane = cluster.groupOf(leader);
    return switch (this) {
      case NONE, EARLY_REPEATS, LATE_REPEATS -> List.of();
      case FROZEN_LEADER -> List.of(leader.pause());
      case STARVED_LEADER -> List.of(machines.starve(leader, WITHHELD));
      case SLOW_LEADER -> List.of(machines.slowDown(leader, WITHHELD));
      case STARVED_LANE -> lane.stream().map(host -> machines.starve(host, WITHHELD)).toList();
      case SITE_CUT -> cut(cluster, Set.copyOf(machines.sites().around(leader.name())));
      case CROWDED_SITE_CUT ->
          Stream.concat(
                  cluster.hosts().stream()
                      .filter(host -> host.node().role() == Role.GATEWAY)
                      .map(host -> machines.starve(host, OF_OTHER_GATEWAYS)),
                  SITE_CUT.strike(cluster, machines, leader).stream())
              .toList();
      case POWER_CUT -> {
        lane.forEach(machines::cutPower);
        yield lane.stream().<Runnable>map(host -> host::start).toList();
      }
      case FROZEN_LEDGER -> List.of(busiest(cluster, machines, Role.LEDGER).pause());
      case LEDGER_OUTAGE -> cluster.group(Role.LEDGER, 0).stream().map(Host::pause).toList();
      case SLOW_LEDGER -> List.of(machines.slowLedger(SLOWNESS));
      case FROZEN_GATEWAY -> List.of(busiest(cluster, machines, Role.GATEWAY).pause());
      case OUTAGE -> lane.stream().map(Host::pause).toList();
    };
  }

  private static Host busiest(Cluster cluster, Machines machines, Role role) {
    return cluster.hosts().stream()
        .filter(host -> host.node().role() == role)
        .max(Comparator.comparingLong(host -> machines.billOf(host).nanos()))
        .orElseThrow();
  }

  private static List<Runnable> cut(Cluster cluster, Set<String> inside) {
    Set<String> outside =
        cluster.hosts().stream().map(Host::name).collect(toCollection(TreeSet::new));
    outside.addAll(List.of(LoadRun.CASH_OUTS_HOST, LoadRun.FILE_HOST));
    outside.removeAll(inside);
    return List.of(cluster.links().cut(inside, outside), cluster.links().cut(outside, inside));
  }
}
