package org.tallyway.runtime.config;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.tallyway.protocol.genesis.Genesis;

/**
 * The processes of one watch: a party's nodes that have the same vouch key. They deal the lanes out
 * in turn, so none holds the whole log.
 */
public record WatchTeam(List<Node> processes) {
  public static WatchTeam of(Node watch, Trust trust) {
    return new WatchTeam(
        trust.nodes(Role.WATCH).stream()
            .filter(node -> node.party().equals(watch.party()))
            .filter(node -> Objects.equals(node.key(), watch.key()))
            .sorted(Comparator.comparingInt(Node::group))
            .toList());
  }

  /** The process of this one's watch that holds a lane, or itself if it is no longer listed. */
  public static Node holder(Node watch, int lane, Trust trust) {
    WatchTeam team = of(watch, trust);
    return team.processes.isEmpty() ? watch : team.holderOf(lane);
  }

  public static boolean holds(Node process, int lane, Trust trust) {
    return holder(process, lane, trust).name().equals(process.name());
  }

  /** The process of each watch that holds a lane. */
  public static List<Node> holders(int lane, Trust trust) {
    return trust.nodes(Role.WATCH).stream().filter(watch -> holds(watch, lane, trust)).toList();
  }

  private Node holderOf(int lane) {
    return processes.get(lane % processes.size());
  }

  /** The most that one process holds, of this many lanes. */
  public int mostLanesOf(int lanes) {
    return Math.ceilDiv(lanes, processes.size());
  }

  /** The most lanes that a log may have before a process holds more than {@code held} of them. */
  public int lanesUntil(Node process, long held) {
    int place = Math.max(0, processes.stream().map(Node::name).toList().indexOf(process.name()));
    return (int) Math.min(Genesis.MAX_LANES, place + held * Math.max(1, processes.size()));
  }

  /** The lane's holder, and then the rest, of which one may still have it from before. */
  public List<Node> askedAbout(int lane) {
    return IntStream.range(lane, lane + processes.size()).mapToObj(this::holderOf).toList();
  }
}
