package org.tallyway.simulator;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.LedgerMethods;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.simulator.clients.Amender;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Host;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.SlotState;

/**
 * Adds shards and replaces a board party while a run's work and faults go on. The first shards
 * never hear of it in some runs, since nothing may depend on that.
 */
class Growth implements Simulation.Defect {
  private final Map<SlotId, Integer> grantedBy = new HashMap<>();
  private @Nullable Cluster cluster;
  private @Nullable Journal journal;
  private boolean firstShardsAreDeaf;

  @Override
  public void begin(Cluster cluster, Dice dice, Journal journal) {
    this.cluster = cluster;
    this.journal = journal;
    firstShardsAreDeaf = dice.oneIn(2);
    List<Consumer<Runnable>> steps =
        plan(cluster, new Amender(cluster, dice, journal, this::hears), dice);
    Runnable grown = journal.owe(Promise.PROGRESS, "every step of the growth");
    cluster.newLoop().schedule(dice.millis(0, 3000), () -> take(steps, grown));
  }

  /** Each step is handed what to run when it has ended. */
  List<Consumer<Runnable>> plan(Cluster cluster, Amender amender, Dice dice) {
    int shards = cluster.deployment().genesis().shards() + dice.between(1, 2);
    List<Consumer<Runnable>> steps = new ArrayList<>();
    steps.add(next -> amender.addShards(shards, next));
    if (dice.oneIn(3)) {
      steps.add(next -> amender.addShards(shards + 1, next));
    }
    for (int left = dice.between(0, 2); left > 0; left--) {
      int seat = dice.between(0, Genesis.PARTIES - 1);
      steps.add(dice.between(0, steps.size()), replacing(seat, amender));
    }
    return steps;
  }

  final Consumer<Runnable> replacing(int seat, Amender amender) {
    return next -> amender.replace(seat, newcomer -> awaitService(newcomer, next));
  }

  /** Notes which shard grants each slot. */
  @Override
  public Rpc rpc(String host, Rpc rpc) {
    return new ReplyTap(
        rpc,
        (method, request, reply) -> {
          if (reply.length > 0 && method.equals(LedgerMethods.PRESENT)) {
            noteGrants(host, LedgerWire.BUNDLES.decode(request), LedgerWire.STATES.decode(reply));
          }
          return reply;
        });
  }

  boolean hears(Host host, Change change) {
    return !(firstShardsAreDeaf && isOfFirstShards(host));
  }

  final boolean isOfFirstShards(Host host) {
    return host.node().role() == Role.LEDGER
        && host.node().group() < host.heard().genesis().shards();
  }

  private void take(List<Consumer<Runnable>> steps, Runnable done) {
    if (steps.isEmpty()) {
      done.run();
    } else {
      steps.getFirst().accept(() -> take(steps.subList(1, steps.size()), done));
    }
  }

  private void awaitService(Host newcomer, Runnable next) {
    if (newcomer.serves()) {
      requireNonNull(journal).note("a newcomer serves", newcomer);
      next.run();
    } else {
      requireNonNull(cluster)
          .newLoop()
          .schedule(Duration.ofMillis(200), () -> awaitService(newcomer, next));
    }
  }

  private void noteGrants(String node, List<Bundle> bundles, List<SlotState> states) {
    Trust trust = requireNonNull(cluster).deployment().trust();
    int shard = trust.node(node).orElseThrow().group();
    List<Presentation> presented =
        bundles.stream().flatMap(bundle -> bundle.presentations().stream()).toList();
    for (int i = 0; i < states.size(); i++) {
      if (states.get(i) instanceof SlotState.Granted) {
        SlotId slot = presented.get(i).slot();
        requireNonNull(journal)
            .count(
                shard < trust.genesis().shards()
                    ? "granted by a first shard"
                    : "granted by an added shard");
        journal.check(
            grantedBy.computeIfAbsent(slot, _ -> shard) == shard,
            Promise.PAID_ONCE,
            () -> "two shards granted " + slot);
      }
    }
  }
}
