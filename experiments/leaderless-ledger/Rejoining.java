package org.tallyway.ledger;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.tallyway.client.ledger.Run;
import org.tallyway.client.ledger.SlotId;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.Inventory;
import org.tallyway.runtime.Loop;

/**
 * A start of a replica, which cannot tell whether its disk is old. It reads every page of every
 * other replica, and takes on each vote that it may have cast.
 */
final class Rejoining {
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** Another replica. It gives nothing while it is out of reach. */
  interface Peer {
    void inventory(Run from, Consumer<Optional<Inventory>> done);
  }

  private final NavigableSet<SlotId> contested = new TreeSet<>();
  private final Loop loop;
  private final ClaimStore store;
  private final List<Peer> peers;
  private final Runnable done;
  private boolean abandoned;

  Rejoining(Loop loop, ClaimStore store, List<Peer> peers, Runnable done) {
    this.loop = loop;
    this.store = store;
    this.peers = peers;
    this.done = done;
    readFrom(SlotId.FIRST.run());
  }

  void abandon() {
    abandoned = true;
  }

  private void readFrom(Run from) {
    gather(
        from,
        all -> {
          Optional<Run> last = lastCovered(all);
          var runs = new TreeSet<Run>();
          all.forEach(inventory -> runs.addAll(inventory.pages().keySet()));
          for (Run run : last.map(it -> runs.headSet(it, true)).orElse(runs)) {
            for (int offset = 0; offset < Run.SLOTS; offset++) {
              if (!Inventory.restore(store, run.slot(offset), all)) {
                contested.add(run.slot(offset));
              }
            }
          }
          store.writeBack();
          last.ifPresentOrElse(run -> readFrom(new Run(run.lane(), run.number() + 1)), this::revisit);
        });
  }

  /** Gateways end each contest: a loser gives its votes back, and a dead one is fenced. */
  private void revisit() {
    if (contested.isEmpty()) {
      done.run();
      return;
    }
    Consumer<List<Inventory>> decide =
        all -> {
          Optional<Run> last = lastCovered(all);
          contested.removeIf(
              slot ->
                  last.filter(run -> run.compareTo(slot.run()) < 0).isEmpty()
                      && Inventory.restore(store, slot, all));
          revisit();
        };
    loop.schedule(PAUSE, () -> gather(contested.first().run(), decide));
  }

  private static Optional<Run> lastCovered(List<Inventory> all) {
    return all.stream()
        .filter(inventory -> inventory.pages().size() == Inventory.PAGES)
        .map(inventory -> inventory.pages().lastKey())
        .min(Comparator.naturalOrder());
  }

  private void gather(Run from, Consumer<List<Inventory>> next) {
    var all = new ArrayList<Inventory>();
    Consumer<Inventory> arrived =
        inventory -> {
          for (int lane = 0; lane < inventory.begun().size(); lane++) {
            store.begin(lane, inventory.begun().get(lane));
          }
          all.add(inventory);
          if (all.size() == peers.size()) {
            next.accept(all);
          }
        };
    peers.forEach(peer -> fetch(peer, from, arrived));
  }

  private void fetch(Peer peer, Run from, Consumer<Inventory> arrived) {
    peer.inventory(
        from,
        reply -> {
          if (!abandoned) {
            reply.ifPresentOrElse(
                arrived, () -> loop.schedule(PAUSE, () -> fetch(peer, from, arrived)));
          }
        });
  }
}
