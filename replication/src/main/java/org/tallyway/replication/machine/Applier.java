package org.tallyway.replication.machine;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.replication.StateMachine;
import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.model.Payload;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;

/** Feeds committed entries to the role's machine, in slices that leave the loop responsive. */
public final class Applier<R> {
  private static final System.Logger LOG = System.getLogger(Applier.class.getName());
  private static final long SLICE_NANOS = Duration.ofMillis(2).toNanos();
  private static final int SLICE_ENTRIES = 256;

  /** While a command waits for the disk, this much of those behind it is prepared too. */
  private static final int PREPARED_AHEAD_BYTES = 2 << 20;

  private static final String OF_UNKNOWN_HISTORY =
      "the log no longer shows that it is of this group's history";

  /** Takes the result of each command. */
  @FunctionalInterface
  public interface Results<R> {
    void applied(long index, R result);
  }

  private final StateMachine.Factory<R> factory;
  private final StateDirectories directories;
  private final GroupLog log;
  private final World world;
  private final Results<R> results;
  private final Runnable changed;
  private final Counter damageFound;
  private final ArrayDeque<Entry> readAhead = new ArrayDeque<>();

  /** Persists, exports and closes, of which only the first is running. */
  private final ArrayDeque<Runnable> chores = new ArrayDeque<>();

  private @Nullable StateMachine<R> machine;
  private boolean damaged;
  private Optional<String> flaw = Optional.empty();
  private boolean proven;
  private boolean lacksRest;
  private long openings;
  private LongConsumer onCompare = _ -> {};
  private boolean frozen;
  private boolean paused;
  private boolean preparing;
  private long prepared;
  private long preparedAhead;
  private long applied;
  private long persisted;
  private long unpersistedBytes;
  private long lastPersistNanos;

  /**
   * @param changed runs after anything has changed in a task of the applier's own
   */
  public Applier(
      StateMachine.Factory<R> factory,
      StateDirectories directories,
      GroupLog log,
      World world,
      Results<R> results,
      Runnable changed) {
    this.factory = factory;
    this.directories = directories;
    this.log = log;
    this.world = world;
    this.results = results;
    this.changed = changed;
    damageFound =
        world.metrics().counter("tallyway_raft_damage_total", "Damage found", "in", "state");
  }

  private void open() {
    damaged = false;
    proven = directories.isProven();
    openings++;
    flaw = Optional.empty();
    readAhead.clear();
    preparing = false;
    prepared = 0;
    preparedAhead = 0;
    unpersistedBytes = 0;
    lastPersistNanos = world.loop().nanoTime();
    try {
      machine = factory.open(directories.live());
      applied = machine.appliedIndex();
      persisted = 0;
      lacksRest = directories.lacksRest();
      if (lacksRest) {
        fetchRest(machine);
      }
    } catch (RuntimeException e) {
      failed("open", e);
    }
  }

  private void fetchRest(StateMachine<R> opened) {
    CompletableFuture<Void> fetch = opened.fetchRest();
    if (fetch.state() == Future.State.SUCCESS) {
      restFetched();
    } else {
      var _ =
          fetch.whenComplete(
              (_, failure) -> world.loop().execute(() -> fetchEnded(opened, failure)));
    }
  }

  private void fetchEnded(StateMachine<R> opened, @Nullable Throwable failure) {
    if (!opened.equals(machine) || damaged) {
      return;
    }
    if (failure == null) {
      restFetched();
    } else {
      failed("fetch the rest of", failure);
    }
    changed.run();
  }

  private void restFetched() {
    FileWork.orHalt("mark the state as complete", directories::noteRestFetched);
    lacksRest = false;
  }

  /** Opens the machine that the node's last life left, which only the log can vouch for. */
  public void start() {
    open();
    long found = applied;
    if (directories.isDisowned() || (found > 0 && log.blank())) {
      reportDamage(OF_UNKNOWN_HISTORY);
    }
    StateMachine<R> first = machine;
    log.onCut(
        index -> {
          if (index < found && Objects.equals(machine, first)) {
            disown();
          }
        });
  }

  /** Gives up a machine that would pass for a prefix's own, unless the log shows that it is. */
  public void beforeJumpTo(Anchor prefix) {
    long shared = Math.min(applied, prefix.index());
    if (!log.blank()
        && applied > 0
        && applied >= prefix.lastCommand()
        && (shared > log.last().index()
            || !log.outline().erasThrough(shared).agreesWith(prefix.eras(), shared))) {
      disown();
    }
  }

  /** For when the log is about to change, and after a crash would seem to vouch for the machine. */
  public void disown() {
    FileWork.orHalt("disown the state", () -> directories.disown(world.disk()));
    reportDamage(OF_UNKNOWN_HISTORY);
  }

  /** Whether the machine is sound and holds every command that the log no longer has. */
  public boolean whole() {
    return machine != null
        && !damaged
        && !log.blank()
        && applied >= log.outline().base().lastCommand();
  }

  /** Empty while it is being opened or replaced. */
  public Optional<StateMachine<R>> machine() {
    return Optional.ofNullable(machine);
  }

  /** Whether it is whole, and also has what {@link StateMachine#fetchRest} brings. */
  public boolean complete() {
    return whole() && !lacksRest;
  }

  /** The index through which the log is in the machine. */
  public long applied() {
    return applied;
  }

  /** The index through which the log is no longer needed after a crash. */
  public long persisted() {
    return persisted;
  }

  public void reportDamage(String detail) {
    if (!damaged) {
      damaged = true;
      damageFound.increment();
      LOG.log(
          System.Logger.Level.WARNING, "The state is damaged and will be replaced: {0}", detail);
    }
  }

  /**
   * Notes damage that does not keep the machine from working, and returns whether it is the first.
   */
  public boolean reportFlaw(String detail) {
    if (flaw.isPresent() || damaged) {
      return false;
    }
    flaw = Optional.of(detail);
    damageFound.increment();
    LOG.log(
        System.Logger.Level.WARNING,
        "Some history is damaged, and needs a sound copy: {0}",
        detail);
    return true;
  }

  public void forgetFlaw() {
    flaw = Optional.empty();
  }

  public Optional<String> flaw() {
    return flaw;
  }

  /** Applies one slice of what is committed, and arranges for the rest. */
  public void advance() {
    long began = world.loop().nanoTime();
    for (int count = 0;
        !paused && !frozen && !preparing && whole() && applied < log.commitIndex();
        count++) {
      if (count == SLICE_ENTRIES || (count > 0 && world.loop().nanoTime() - began >= SLICE_NANOS)) {
        paused = true;
        world.loop().execute(this::resume);
      } else if (applied < log.outline().base().index()) {
        applied = log.outline().base().index();
      } else {
        applyNext();
      }
    }
  }

  /** Starts a persist if one is due. */
  public void tick() {
    long since = world.loop().nanoTime() - lastPersistNanos;
    boolean due =
        unpersistedBytes >= world.tuning().persistBytes()
            || since >= world.tuning().persistInterval().toNanos();
    if (due && applied > persisted && chores.isEmpty()) {
      persist();
    }
  }

  /** Fills a directory with files that hold a given command, and says whether it could. */
  public void export(Path target, long neededCommand, Consumer<Boolean> done) {
    if (whole() && applied >= neededCommand) {
      chore(
          () ->
              run(
                  "export",
                  sound -> sound.export(target),
                  worked -> {
                    if (worked && proven) {
                      noteProven(target);
                    }
                    done.accept(worked);
                  }));
    } else {
      done.accept(false);
    }
  }

  /** Exports exactly what is applied now. Nothing more is applied meanwhile. */
  public void exportExactly(Path target, Consumer<Boolean> done) {
    frozen = true;
    export(
        target,
        0,
        worked -> {
          frozen = false;
          done.accept(worked);
        });
  }

  /** Sets what is told the index of each {@code Compare} entry, before any later one is applied. */
  public void onCompare(LongConsumer listener) {
    onCompare = listener;
  }

  /**
   * Whether the machine's files, or those that they were copied from, are known to be the group's.
   */
  public boolean proven() {
    return proven;
  }

  public void markProven() {
    proven = true;
    noteProven(directories.live());
  }

  /** Changes whenever the machine is opened anew, perhaps on other files. */
  public long openings() {
    return openings;
  }

  private static void noteProven(Path files) {
    FileWork.orHalt("mark " + files, () -> StateDirectories.noteProven(files));
  }

  /** Closes the machine, puts the incoming files in its place, and opens them. */
  public void replaceFiles(Runnable done) {
    abandon();
    chore(
        () -> {
          closeMachine();
          world.mover().execute(() -> swapThen(done));
        });
  }

  /** Closes a machine that works and opens it again. One that is due to be replaced is left. */
  public void reopen() {
    if (!whole()) {
      return;
    }
    abandon();
    chore(
        () -> {
          closeMachine();
          open();
          choreDone();
        });
  }

  /** Persists and closes the machine. */
  public void close(Runnable done) {
    persist();
    chore(
        () -> {
          closeMachine();
          done.run();
        });
  }

  /** The role must stop reading a machine that still works. */
  private void abandon() {
    damaged = true;
    changed.run();
    if (machine != null) {
      machine.abandon();
    }
  }

  private void applyNext() {
    while (!readAhead.isEmpty() && readAhead.getFirst().index() <= applied) {
      readAhead.removeFirst();
    }
    Entry entry = readAhead.isEmpty() ? log.cached(applied + 1) : readAhead.removeFirst();
    if (entry == null) {
      fetch();
      return;
    }
    Halt.check(entry.index() == applied + 1, "an entry was about to be applied out of order");
    if (entry.payload() instanceof Payload.Command(byte[] command)) {
      R result;
      try {
        if (!isPrepared(entry, command)) {
          return;
        }
        result = Objects.requireNonNull(machine).apply(entry.index(), command);
      } catch (RuntimeException e) {
        failed("apply a command to", e);
        return;
      }
      results.applied(entry.index(), result);
    }
    applied = entry.index();
    unpersistedBytes += entry.bytes();
    if (entry.payload() instanceof Payload.Compare) {
      onCompare.accept(applied);
    }
  }

  private boolean isPrepared(Entry entry, byte[] command) {
    StateMachine<R> asked = Objects.requireNonNull(machine);
    if (prepared == entry.index()) {
      return true;
    }
    CompletableFuture<?> ready = asked.prepare(command);
    if (ready.isDone()) {
      return true;
    }
    preparing = true;
    prepareAfter(entry.index(), asked);
    readAhead.addFirst(entry);
    var _ = ready.whenComplete((_, _) -> world.loop().execute(() -> goOn(asked, entry.index())));
    return false;
  }

  private void prepareAfter(long index, StateMachine<R> asked) {
    Iterator<Entry> read = readAhead.iterator();
    long bytes = 0;
    long last = Math.min(log.commitIndex(), index + SLICE_ENTRIES);
    for (long next = index + 1; next <= last && bytes < PREPARED_AHEAD_BYTES; next++) {
      Entry entry = read.hasNext() ? read.next() : log.cached(next);
      if (entry == null) {
        return;
      }
      bytes += entry.bytes();
      if (next > preparedAhead && entry.payload() instanceof Payload.Command(byte[] command)) {
        preparedAhead = next;
        var _ = asked.prepare(command);
      }
    }
  }

  private void goOn(StateMachine<R> asked, long index) {
    if (asked.equals(machine)) {
      preparing = false;
      prepared = index;
      changed.run();
    }
  }

  private void fetch() {
    paused = true;
    long first = applied + 1;
    log.read(
        first,
        entries -> {
          if (first == applied + 1) {
            readAhead.addAll(entries);
          }
          resume();
        });
  }

  private void resume() {
    paused = false;
    changed.run();
  }

  private void persist() {
    chore(
        () -> {
          long through = applied;
          unpersistedBytes = 0;
          lastPersistNanos = world.loop().nanoTime();
          run("persist", StateMachine::persist, worked -> persisted = worked ? through : persisted);
        });
  }

  private void swapThen(Runnable done) {
    FileWork.orHalt("replace the state", () -> directories.swap(world.disk()));
    world
        .loop()
        .execute(
            () -> {
              open();
              done.run();
              choreDone();
            });
    FileWork.orHalt("delete the old state", () -> FileTrees.delete(directories.discarded()));
  }

  private void closeMachine() {
    if (machine != null) {
      machine.close();
      machine = null;
    }
  }

  private void chore(Runnable work) {
    chores.add(work);
    if (chores.size() == 1) {
      work.run();
    }
  }

  private void choreDone() {
    chores.removeFirst();
    if (!chores.isEmpty()) {
      chores.getFirst().run();
    }
    changed.run();
  }

  private void run(
      String what,
      Function<StateMachine<R>, CompletableFuture<Void>> work,
      Consumer<Boolean> done) {
    StateMachine<R> sound = damaged ? null : machine;
    CompletableFuture<Void> running =
        sound == null
            ? CompletableFuture.completedFuture(null)
            : CompletableFuture.completedFuture(sound).thenCompose(work);
    running.whenComplete(
        (_, failure) ->
            world
                .loop()
                .execute(
                    () -> {
                      if (failure != null) {
                        failed(what, failure);
                      }
                      done.accept(sound != null && failure == null);
                      choreDone();
                    }));
  }

  private void failed(String what, Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof DamagedException) {
        reportDamage(String.valueOf(cause.getMessage()));
        return;
      }
    }
    throw Halt.because("could not " + what + " the replicated state", failure);
  }
}
