package org.tallyway.log.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.client.payout.IdMarks;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.Unmarked;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.Rounds;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.Metrics;

/**
 * Has a leader open the entries of earlier releases, and store their {@link IdMarks}. It goes from
 * the newest back, since those are the ones that are run again or cancelled. It waits at an entry
 * that it cannot read for now, and {@link UnmarkedEntries} serves until it has ended.
 */
public final class MarkingPass {
  private static final int ENTRIES_IN_STEP = 1000;
  private static final int WINDOWS_IN_STEP = 1000;

  /** Leaves most of one reader, and of the lane's log, to payouts. */
  private static final Duration REST = Duration.ofMillis(50);

  private static final Duration WAIT = Duration.ofSeconds(1);

  private enum Reading {
    OPENED,
    LOST,
    KEYLESS,
    NOT_NOW
  }

  private record Old(Reading reading, List<String> marks) {}

  private final PayoutWorld world;
  private final Lane lane;
  private final Loop replicaLoop;

  public MarkingPass(PayoutWorld world, Lane lane, Loop replicaLoop) {
    this.world = world;
    this.lane = lane;
    this.replicaLoop = replicaLoop;
  }

  public void start(Metrics metrics) {
    metrics.gauge(
        "tallyway_log_unmarked_slots",
        "Slots of earlier releases, used or not, whose ids have yet to be marked.",
        this::slotsLeft);
    replicaLoop.execute(this::review);
  }

  private long slotsLeft() {
    return lane.machine()
        .map(its -> Math.min(its.unmarked().below(), its.store().archive().nextSlot()))
        .orElse(0L);
  }

  private void review() {
    Optional<LaneMachine> machine = lane.machine().filter(_ -> lane.leadsWhole());
    // A new lane must begin before its first bar, which it would otherwise take for an old one.
    Duration idle =
        lane.machine().filter(its -> its.unmarked().hasBegun()).isPresent() ? WAIT : REST;
    var _ =
        Rounds.orElse(false, machine.map(this::step).orElse(completedFuture(false)))
            .thenAcceptAsync(
                moved -> replicaLoop.schedule(moved ? REST : idle, this::review), replicaLoop);
  }

  private CompletableFuture<Boolean> step(LaneMachine machine) {
    Unmarked left = machine.unmarked();
    if (!left.hasBegun()) {
      return submit(new Command.Mark(List.of(), Unmarked.ALL));
    }
    // A paused lane must come to rest, so that it can be backed up or stopped.
    if (left.below() == 0 || machine.schedule().paused()) {
      return completedFuture(false);
    }
    return lane.readBook(_ -> left.below(), this::read, world.readers())
        .thenComposeAsync(
            read ->
                read.flatMap(command -> command).map(this::submit).orElse(completedFuture(false)),
            replicaLoop);
  }

  private CompletableFuture<Boolean> submit(Command.Mark command) {
    return lane.submit(command.toBytes()).thenApply(Outcome.Applied.class::isInstance);
  }

  private Optional<Command.Mark> read(LaneStore store, long below) {
    Archive archive = store.archive();
    if (Windows.windowOf(below - 1) >= archive.sealedWindows()) {
      return Optional.empty();
    }
    List<Long> slots = new ArrayList<>();
    long from = below;
    for (int n = 0; n < WINDOWS_IN_STEP && from > 0 && slots.size() < ENTRIES_IN_STEP; n++) {
      long window = Windows.windowOf(from - 1);
      long first = Windows.firstSlot(window);
      long end = Math.min(from, first + archive.sealed(window).used());
      from = Math.max(first, end - (ENTRIES_IN_STEP - slots.size()));
      LongStream.range(from, end).forEach(slots::add);
    }
    var receipts = new StoredReceipts(store, world.operator());
    List<Old> all = NotFetched.each(slots, slot -> open(store, receipts, slot));
    List<Reading> readings = all.stream().map(Old::reading).toList();
    var left =
        new Unmarked(from, readings.contains(Reading.LOST), readings.contains(Reading.KEYLESS));
    List<String> marks = all.stream().flatMap(old -> old.marks().stream()).toList();
    return readings.contains(Reading.NOT_NOW)
        ? Optional.empty()
        : Optional.of(new Command.Mark(IdKey.ofMarks(marks), left));
  }

  private static Old open(LaneStore store, StoredReceipts receipts, long slot) {
    Optional<Decision> opened;
    try {
      opened = receipts.body(slot).map(KeyedBody::decrypt);
    } catch (InvalidException wrongKey) {
      // Nobody asked for this entry, so it must not stop a leader that has a bank's key wrong.
      return new Old(Reading.NOT_NOW, List.of());
    }
    if (opened.isPresent()) {
      Decision decision = opened.get();
      return new Old(
          Reading.OPENED,
          IdMarks.leftByDecision(decision.id(), decision.worker(), decision.account()));
    } else if (store.handlings().around(slot).isEmpty()) {
      return new Old(Reading.KEYLESS, List.of());
    }
    return new Old(receipts.isGivenUp(slot) ? Reading.LOST : Reading.NOT_NOW, List.of());
  }
}
