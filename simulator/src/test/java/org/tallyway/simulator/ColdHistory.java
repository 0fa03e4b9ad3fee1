package org.tallyway.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.log.node.ObjectStoreRoutes;
import org.tallyway.objects.StorePlan;
import org.tallyway.objects.StoreUrl;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Host;
import org.tallyway.testkit.SimulatedStore;
import org.tallyway.testkit.SimulatedStore.Condition;

/**
 * A run in which the log and the watches drop their local copies, and their stores fail. Each
 * object can be spoilt in only one of its two stores, so that a sound copy is always left.
 */
final class ColdHistory implements Simulation.Defect {
  static final Duration RUN = Duration.ofSeconds(24);

  private static final StorePlan LOGS = planOf("log");
  private static final StorePlan WATCHES = planOf("watch");

  private static StorePlan planOf(String owner) {
    return StorePlan.NONE.changedTo(
        Stream.of("a", "b").map(host -> StoreUrl.parse("http://" + host + "/" + owner)).toList(),
        true);
  }

  @Override
  public StorePlan watchStores() {
    return WATCHES;
  }

  @Override
  public void begin(Cluster cluster, Dice dice, Journal journal) {
    Loop loop = cluster.newLoop();
    tellLog(cluster, loop);
    List<SimulatedStore> all = new ArrayList<>();
    List<Loop.Timer> faults = new ArrayList<>();
    for (StorePlan plan : List.of(LOGS, WATCHES)) {
      List<SimulatedStore> pair = plan.stores().stream().map(cluster::store).toList();
      all.addAll(pair);
      faults.add(loop.every(dice.millis(1500, 4000), () -> upset(pair, dice, journal)));
    }
    loop.schedule(
        RUN,
        () -> {
          faults.forEach(Loop.Timer::cancel);
          all.forEach(ColdHistory::heal);
        });
    loop.every(Duration.ofSeconds(1), () -> countColdReads(cluster, journal));
  }

  /** It goes on asking, since a lane that is rolled back may forget. */
  private static void tellLog(Cluster cluster, Loop loop) {
    HttpClient http = cluster.http("operator", loop);
    byte[] change =
        Json.object(
            json -> {
              json.writeNumberField("version", 0);
              ObjectStoreRoutes.writeChoice(json, LOGS);
            });
    Duration period = Duration.ofMillis(500);
    loop.every(
        period,
        () ->
            cluster.group(Role.LOG, 0).stream()
                .filter(Host::leads)
                .forEach(
                    leader ->
                        http.send(
                            Request.post(
                                leader.node().url(), ObjectStoreRoutes.PATH, change, period))));
  }

  private static void upset(List<SimulatedStore> pair, Dice dice, Journal journal) {
    if (!dice.oneIn(5)) {
      pair.forEach(ColdHistory::heal);
    }
    int which = dice.between(0, 1);
    SimulatedStore store = pair.get(which);
    List<String> spoilable =
        store.keys().stream().filter(key -> Math.floorMod(key.hashCode(), 2) == which).toList();
    switch (dice.between(0, 4)) {
      case 0, 1 -> {
        Condition condition = dice.oneOf(List.of(Condition.values()));
        store.set(condition);
        journal.note("a store's condition changes", store.name() + " " + condition);
      }
      case 2 -> {
        store.delay(dice.millis(100, 3000));
        journal.note("a store is slow", store.name());
      }
      case 3 -> {
        spoilable.forEach(store::lose);
        journal.note("a store loses objects", store.name() + " " + spoilable.size());
      }
      default -> {
        spoilable.forEach(key -> store.damage(key, dice.random().nextLong()));
        journal.note("a store changes objects", store.name() + " " + spoilable.size());
      }
    }
  }

  private static void heal(SimulatedStore store) {
    store.set(Condition.WELL);
    store.delay(Duration.ofMillis(20));
  }

  private static void countColdReads(Cluster cluster, Journal journal) {
    cluster.hosts().stream()
        .filter(Host::hasReadDroppedHistory)
        .forEach(
            host -> journal.count("a " + host.node().role().label() + " reads dropped history"));
  }
}
