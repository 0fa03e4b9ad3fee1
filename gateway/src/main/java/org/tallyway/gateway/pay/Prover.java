package org.tallyway.gateway.pay;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.runtime.flow.Countdown;

/** Compares receipts with the seal, fetching one proof for all that wait on the same window. */
final class Prover {
  private static final int BATCH_LIMIT = 2048;
  private static final int BATCHES_IN_FLIGHT = 4;
  private static final int WINDOWS_AT_ONCE = 8;

  /** A server may hear of a seal a moment after this gateway does. */
  private static final int TRIES = 3;

  private static final Duration PAUSE = Duration.ofMillis(40);

  private record Wanted(Payment payment, Consumer<Boolean> done) {}

  private final Loop loop;
  private final ArchiveApi archive;
  private final Map<Priority, Conveyor<Wanted>> conveyors = new EnumMap<>(Priority.class);

  Prover(Loop loop, ArchiveApi archive) {
    this.loop = loop;
    this.archive = archive;
    for (Priority priority : Priority.values()) {
      conveyors.put(priority, new Conveyor<>(loop, BATCH_LIMIT, BATCHES_IN_FLIGHT, this::fetchAll));
    }
  }

  /** Notes the outcome in the payment, and says whether a proof was to be had. */
  void compare(Payment payment, Consumer<Boolean> done) {
    requireNonNull(conveyors.get(payment.priority)).add(new Wanted(payment, done));
  }

  private void fetchAll(List<Wanted> batch, Runnable returned) {
    var byWindow = new TreeMap<SlotId, List<Wanted>>();
    for (Wanted wanted : batch) {
      SlotId slot = wanted.payment().slot;
      var first = new SlotId(slot.lane(), Windows.firstSlot(Windows.windowOf(slot.slot())));
      byWindow.computeIfAbsent(first, _ -> new ArrayList<>()).add(wanted);
    }
    // A batch scattered over history is fetched a few windows at a time.
    var windows = new ArrayDeque<>(byWindow.values());
    int fetchers = Math.min(windows.size(), WINDOWS_AT_ONCE);
    Runnable fetcherDone = Countdown.of(fetchers, returned);
    for (int i = 0; i < fetchers; i++) {
      fetchNext(windows, fetcherDone);
    }
  }

  private void fetchNext(ArrayDeque<List<Wanted>> windows, Runnable done) {
    List<Wanted> next = windows.poll();
    if (next == null) {
      done.run();
    } else {
      fetch(next, TRIES, () -> fetchNext(windows, done));
    }
  }

  private void fetch(List<Wanted> sameWindow, int triesLeft, Runnable done) {
    long[] slots = sameWindow.stream().mapToLong(wanted -> wanted.payment().slot.slot()).toArray();
    archive
        .leaves(LeavesRequest.of(sameWindow.getFirst().payment().slot.lane(), slots))
        .thenAccept(
            reply ->
                loop.execute(
                    () -> {
                      if (reply.isEmpty() && triesLeft > 1) {
                        loop.schedule(PAUSE, () -> fetch(sameWindow, triesLeft - 1, done));
                        return;
                      }
                      reply.ifPresent(leaves -> note(sameWindow, leaves));
                      sameWindow.forEach(wanted -> wanted.done().accept(reply.isPresent()));
                      done.run();
                    }));
  }

  private static void note(List<Wanted> sameWindow, CertifiedLeaves sealed) {
    WindowProof proof = sealed.leaves().proof();
    List<WindowProof> singles = List.of();
    for (Wanted wanted : sameWindow) {
      Payment payment = wanted.payment();
      payment.sealedIn = sealed.window();
      WindowProof.Placed placed = proof.at(Windows.indexOf(payment.slot.slot())).orElseThrow();
      if (!placed.leaf().equals(payment.part().leafBytes())) {
        singles = singles.isEmpty() ? proof.split(sealed.window().used()) : singles;
        payment.contradiction =
            new Evidence.ReceiptContradictsSeal(
                payment.part(), Optional.of(singles.get(proof.leaves().indexOf(placed))));
      }
    }
  }
}
