package org.tallyway.simulator.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tallyway.runtime.Loop;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.cluster.Host;

/** Follows who leads a lane, and adds up the work that is done by whoever does. */
final class Leaders {
  private static final Duration GLANCE = Duration.ofMillis(10);

  private final Loop loop;
  private final List<Host> lane;
  private final Machines machines;
  private final Journal journal;
  private final Map<Host, Bill> lastSeen = new HashMap<>();
  private final NavigableMap<Long, Bill> totals = new TreeMap<>(Map.of(0L, new Bill()));
  private final List<Long> changes = new ArrayList<>();
  private List<Host> leading = List.of();
  private Host newest;

  Leaders(Loop loop, List<Host> lane, Machines machines, Journal journal) {
    this.loop = loop;
    this.lane = lane;
    this.machines = machines;
    this.journal = journal;
    newest = lane.getFirst();
    loop.every(GLANCE, this::glance);
  }

  Host newest() {
    return newest;
  }

  long changesSince(long nanos) {
    return changes.stream().filter(at -> at > nanos).count();
  }

  Bill workBetween(long fromNanos, long toNanos) {
    return totals.floorEntry(toNanos).getValue().minus(totals.floorEntry(fromNanos).getValue());
  }

  private void glance() {
    Bill total = totals.lastEntry().getValue();
    for (Host host : lane) {
      if (host.leads() && !leading.contains(host)) {
        newest = host;
        changes.add(loop.nanoTime());
        journal.note("new leader", host);
      }
      Bill bill = machines.billOf(host);
      if (host.equals(newest)) {
        total = total.plus(bill.minus(lastSeen.getOrDefault(host, new Bill())));
      }
      lastSeen.put(host, bill);
    }
    leading = lane.stream().filter(Host::leads).toList();
    totals.put(loop.nanoTime(), total);
  }
}
