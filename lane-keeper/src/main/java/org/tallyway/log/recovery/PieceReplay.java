package org.tallyway.log.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.serve.HistoryApi;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.Unmarked;
import org.tallyway.log.journal.Event;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Draft;
import org.tallyway.log.state.Grant;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Pause;
import org.tallyway.log.state.Terms;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Lots;
import org.tallyway.replication.Outcome;

/**
 * Has a lane do again what one piece of its journal tells of, by ordinary commands in its log. It
 * keeps the journal's order and passes over what the lane has, so a new leader starts the window
 * over. A window is closed, and a tenure adopted, only after all that came before has been applied.
 * Used on the replica's loop.
 *
 * <p>Its futures fail with {@link Uncovered}.
 */
final class PieceReplay {
  private static final int COMMANDS_IN_FLIGHT = 8;
  private static final String ANOTHER_HISTORY =
      "its own decisions are not those that the board has sealed";

  private final Lane lane;
  private final LaneMachine machine;
  private final HistoryApi watch;
  private final Helpers helpers;
  private @Nullable CompletableFuture<OwnNews> ownNews;

  PieceReplay(Lane lane, LaneMachine machine, HistoryApi watch, Helpers helpers) {
    this.lane = lane;
    this.machine = machine;
    this.watch = watch;
    this.helpers = helpers;
  }

  /** {@code window} is empty for what followed the last seal. */
  CompletableFuture<Void> apply(Optional<WindowRecord> window, List<Event> events) {
    if (ownNews == null) {
      ownNews = readOwnNews();
    }
    return ownNews.thenCompose(own -> apply(window, events, own));
  }

  private CompletableFuture<Void> apply(
      Optional<WindowRecord> window, List<Event> events, OwnNews own) {
    List<Event.Placed> placed =
        events.stream()
            .filter(Event.Placed.class::isInstance)
            .map(Event.Placed.class::cast)
            .toList();
    if (events.getFirst() instanceof Event.Begun(long nextSlot, long barrings, _, _)) {
      Uncovered.unless(
          machine.nextSlot() >= nextSlot && machine.barrings() >= barrings,
          "its disks are older than the journal");
    }
    Uncovered.unless(
        window.isPresent() || placed.isEmpty(), "the copy has decisions that are not sealed");
    return submitAll(opening(window))
        .thenCompose(
            _ ->
                placed.isEmpty()
                    ? completedFuture(List.<Command.Restore.Run>of())
                    : runsOf(window.orElseThrow(), placed))
        .thenCompose(runs -> submitAll(inOrder(events, runs.iterator(), own)))
        .thenCompose(_ -> submitAll(ending(window, events.getLast())));
  }

  /** Terms with no news change nothing, and end the piece that is being filled. */
  private CompletableFuture<OwnNews> readOwnNews() {
    LaneStore store = machine.store();
    return submitAll(List.of(new Command.Agree(Terms.NONE).toBytes()))
        .thenCompose(_ -> helpers.whenWritten(store))
        .thenCompose(_ -> helpers.read(store, () -> OwnNews.in(store.journal())))
        .thenApply(own -> own.orElseThrow(() -> new Uncovered("its own files cannot be read")));
  }

  /** A decision's date depends on the news before it. */
  private List<byte[]> inOrder(
      List<Event> events, Iterator<Command.Restore.Run> runs, OwnNews own) {
    List<byte[]> commands = new ArrayList<>();
    List<Command.Restore.Run> adjacent = new ArrayList<>();
    for (Event event : events) {
      if (event instanceof Event.Placed) {
        adjacent.add(runs.next());
      } else {
        commands.addAll(restoring(adjacent));
        adjacent.clear();
        commandFor(event, own).ifPresent(commands::add);
      }
    }
    commands.addAll(restoring(adjacent));
    return commands;
  }

  private static List<byte[]> restoring(List<Command.Restore.Run> runs) {
    return Lots.of(runs).stream().map(lot -> new Command.Restore(lot).toBytes()).toList();
  }

  /** It is paused, so that only a person can make it take over from another copy of the lane. */
  private List<byte[]> opening(Optional<WindowRecord> window) {
    List<byte[]> commands = new ArrayList<>();
    if (machine.schedule().pause() != Pause.BY_OPERATOR) {
      commands.add(new Command.SetPaused(true).toBytes());
    }
    window
        .filter(record -> record.window() == machine.schedule().known())
        .ifPresent(
            record ->
                commands.add(
                    new Command.Steer(List.of(record.reserved()), 0, Grant.NONE).toBytes()));
    return commands;
  }

  /** A barred id was free when its window began. */
  private Optional<byte[]> commandFor(Event event, OwnNews own) {
    return switch (event) {
      case Event.Barred(_, var ids) ->
          Optional.of(
              new Command.Bar(Windows.firstSlot(machine.schedule().closed()), ids).toBytes());
      case Event.Marked(var marks) -> Optional.of(new Command.Mark(marks, Unmarked.ALL).toBytes());
      case Event.Booked(_, Bytes command) ->
          own.tickOff(command) ? Optional.empty() : Optional.of(command.array());
      case Event.Agreed(Bytes command) -> Optional.of(command.array());
      case Event.Begun _, Event.Opened _, Event.Placed _, Event.Tenured _, Event.Closed _ ->
          Optional.empty();
    };
  }

  /** Either event ends its piece. */
  private List<byte[]> ending(Optional<WindowRecord> window, Event last) {
    if (last instanceof Event.Tenured(Tenure tenure)) {
      return List.of(new Command.AdoptTenure(tenure).toBytes());
    } else if (last instanceof Event.Closed) {
      WindowRecord record =
          window.orElseThrow(() -> new Uncovered("the copy closes a window that is not sealed"));
      Uncovered.unless(machine.nextSlot() == record.firstSlot() + record.used(), ANOTHER_HISTORY);
      return List.of(new Command.Steer(List.of(), record.window() + 1, Grant.NONE).toBytes());
    }
    return List.of();
  }

  private CompletableFuture<List<Command.Restore.Run>> runsOf(
      WindowRecord window, List<Event.Placed> placed) {
    long firstSlot = placed.getFirst().firstSlot();
    long nextSlot = machine.nextSlot();
    Uncovered.unless(firstSlot <= nextSlot, "its disks are older than the journal");
    Uncovered.unless(
        placed.getLast().endSlot() <= window.firstSlot() + window.used(),
        "the copy has decisions that are not sealed");
    LaneStore store = machine.store();
    int held = (int) (Math.min(nextSlot, placed.getLast().endSlot()) - firstSlot);
    return helpers
        .whenWritten(store)
        .thenCompose(_ -> helpers.read(store, () -> store.archive().entries(firstSlot, held)))
        .thenCompose(
            own ->
                fetch(
                        window,
                        firstSlot,
                        (int) (placed.getLast().endSlot() - firstSlot),
                        new ArrayList<>())
                    .thenApply(
                        entries -> {
                          Uncovered.unless(
                              own.equals(Optional.of(entries.subList(0, held))), ANOTHER_HISTORY);
                          return placed.stream()
                              .map(batch -> runOf(batch, entries, firstSlot))
                              .toList();
                        }));
  }

  private static Command.Restore.Run runOf(
      Event.Placed batch, List<RawEntry> entries, long firstSlot) {
    List<Draft> drafts = new ArrayList<>();
    List<Leaf> leaves = new ArrayList<>();
    for (IdKey id : batch.ids()) {
      long slot = batch.firstSlot() + drafts.size();
      Entry entry =
          entries
              .get((int) (slot - firstSlot))
              .wellFormed(slot)
              .orElseThrow(() -> new Uncovered("a sealed leaf is malformed"));
      leaves.add(entry.leaf());
      drafts.add(new Draft(id, entry.leaf().tag(), entry.leaf().commitment(), entry.body()));
    }
    Uncovered.unless(
        Event.Placed.checkOf(leaves) == batch.check(),
        "the copy's ids are not those of the sealed decisions");
    return new Command.Restore.Run(batch.firstSlot(), batch.stamp(), drafts, batch.handlings());
  }

  private CompletableFuture<List<RawEntry>> fetch(
      WindowRecord window, long firstSlot, int count, List<RawEntry> got) {
    if (got.size() == count) {
      return completedFuture(got);
    }
    return watch
        .entries(
            window,
            Windows.indexOf(firstSlot) + got.size(),
            Math.min(count - got.size(), EntryPage.MAX_ENTRIES))
        .thenComposeAsync(
            page -> {
              got.addAll(
                  page.orElseThrow(
                      () ->
                          new Uncovered(
                              "no watch gives the entries of window " + window.window())));
              return fetch(window, firstSlot, count, got);
            },
            helpers.loop());
  }

  private CompletableFuture<Void> submitAll(List<byte[]> commands) {
    if (commands.isEmpty()) {
      return completedFuture(null);
    }
    int now = Math.min(commands.size(), COMMANDS_IN_FLIGHT);
    return CompletableFuture.allOf(
            commands.stream().limit(now).map(this::submit).toArray(CompletableFuture[]::new))
        .thenComposeAsync(_ -> submitAll(commands.subList(now, commands.size())), helpers.loop());
  }

  private CompletableFuture<Void> submit(byte[] command) {
    return lane.replica()
        .submit(command)
        .thenAccept(
            outcome ->
                Uncovered.unless(outcome instanceof Outcome.Applied, "its leader has changed"));
  }
}
