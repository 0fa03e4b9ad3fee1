package org.tallyway.simulator.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toCollection;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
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

/** The things that can be done to a cluster. Each returns what undoes it. */
final class Blows {
  private static final Duration CALM_DELAY = Duration.ofNanos(100_000);
  private static final Duration BANK_PATIENCE = Duration.ofSeconds(1);

  private final Cluster cluster;
  private final Dice dice;
  private final Journal journal;
  private final Loop loop;
  private final HttpClient http;

  Blows(Cluster cluster, Dice dice, Journal journal) {
    this.cluster = cluster;
    this.dice = dice;
    this.journal = journal;
    loop = cluster.newLoop();
    http = cluster.http("nemesis", loop);
  }

  static Runnable all(List<Runnable> steps) {
    return () -> steps.forEach(Runnable::run);
  }

  static void nothing() {}

  static List<String> names(List<Host> hosts) {
    return hosts.stream().map(Host::name).toList();
  }

  Runnable crash(List<Host> hosts, boolean silently) {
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

  Runnable replaceDisk(Host host) {
    if (host.node().role() == Role.BANK || !host.running() || !mayLoseState(host)) {
      return Blows::nothing;
    }
    host.crash(dice.oneIn(2));
    host.replaceDisk(dice.oneIn(2));
    journal.note("replaced a disk", host);
    return host::start;
  }

  /** The promises hold while fewer than half of a group lack state. */
  boolean mayLoseState(Host host) {
    List<Host> group = cluster.groupOf(host);
    return group.stream().filter(other -> other.equals(host) || other.lacksState()).count()
        <= group.size() / 2;
  }

  /** Cuts one side from the others, both ways or only one. */
  Runnable partition(List<String> side, List<String> others) {
    Set<String> near = new TreeSet<>(side);
    Set<String> far =
        others.stream().filter(name -> !near.contains(name)).collect(toCollection(TreeSet::new));
    String ways = dice.oneOf(List.of("<->", "<->", "->", "<-"));
    journal.note("cut", near + " " + ways + " " + far);
    return all(
        List.of(
            ways.endsWith(">") ? cluster.links().cut(near, far) : Blows::nothing,
            ways.startsWith("<") ? cluster.links().cut(far, near) : Blows::nothing));
  }

  Runnable cutFromBoard(List<Host> hosts, boolean wholly) {
    List<String> board = cluster.deployment().names(Role.BOARD, 0);
    return partition(names(hosts), wholly ? board : dice.someOf(board));
  }

  Runnable spoilNetwork() {
    cluster.network().setConditions(CALM_DELAY, dice.millis(1, 80), dice.between(0, 5) / 100.0);
    return () -> cluster.network().setConditions(CALM_DELAY, CALM_DELAY.multipliedBy(2), 0);
  }

  Runnable repeatMessages() {
    cluster.network().setRepeats(dice.between(1, 20) / 100.0);
    return () -> cluster.network().setRepeats(0);
  }

  Runnable spoilBank() {
    String bank = dice.oneOf(Deployment.BANKS);
    setBank(bank, dice.oneOf(List.of("down", "slow", "lose_replies")));
    if (cluster.deployment().hasKeys(bank)) {
      setKeyTerms(
          dice.oneOf(
              List.of(
                  ", 'requests_per_second': 2",
                  ", 'funded': false",
                  ", 'settle_ms': 1500",
                  ", 'look_up_lag_ms': 30000")));
      // The terms outlast the fault, so that they also meet the payments that it left in doubt.
    }
    return () -> setBank(bank, "up");
  }

  Runnable stopBank() {
    String bank = dice.oneOf(Deployment.BANKS);
    setBank(bank, "down");
    return () -> setBank(bank, "up");
  }

  /** An earlier order to a bank may have been lost, or may still be on its way. */
  void mendBanks() {
    loop.schedule(BANK_PATIENCE, () -> Deployment.BANKS.forEach(bank -> setBank(bank, "up")));
    if (cluster.deployment().hasKeys(Deployment.USUAL_BANK)) {
      loop.schedule(BANK_PATIENCE, () -> setKeyTerms(""));
    }
  }

  private void setKeyTerms(String fields) {
    journal.note("key terms", fields);
    byte[] body =
        ("{'bank': '" + Deployment.USUAL_BANK + "'" + fields + "}")
            .replace('\'', '"')
            .getBytes(UTF_8);
    http.send(Request.post(cluster.deployment().bankUrl(), "/v1/faults/keys", body, BANK_PATIENCE));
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
}
