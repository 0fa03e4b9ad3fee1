package org.tallyway.testkit.replication;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.Replica;
import org.tallyway.replication.Replication;
import org.tallyway.replication.StateMachine;
import org.tallyway.replication.model.Progress;
import org.tallyway.runtime.Halt;

/**
 * A group whose log is a list and whose leader is chosen by the test. All seats share one loop. A
 * command commits when submitted and is applied everywhere in a later task. The first seat opened
 * leads. Opening a name again is a restart: its machine is given the commands that it lacks.
 */
public final class MemoryGroup {
  private final Executor loop;
  private final List<byte[]> log = new ArrayList<>();
  private final Map<String, Seat<?>> seats = new LinkedHashMap<>();
  private final Set<String> voters = new LinkedHashSet<>();
  private final Set<String> outsiders = new LinkedHashSet<>();
  private final Set<String> slowToReplay = new LinkedHashSet<>();
  private final Map<String, Optional<String>> unfit = new LinkedHashMap<>();
  private final Map<String, Optional<String>> holds = new LinkedHashMap<>();
  private final Map<String, Long> notes = new LinkedHashMap<>();
  private volatile @Nullable String leader;
  private final List<Runnable> uncommitted = new ArrayList<>();
  private final List<Runnable> ifLost = new ArrayList<>();
  private boolean stalled;
  private Duration distance = Duration.ZERO;
  private boolean refusing;
  private volatile boolean mayBeReplaced;
  private final Map<String, Function<Boolean, Optional<Progress>>> recoveries = new HashMap<>();
  private Replica.Absence absence = Replica.Absence.NONE;
  private boolean flawsAllowed;
  private boolean flawed;
  private boolean refusalsAllowed;
  private long lives;

  public MemoryGroup(Executor loop) {
    this.loop = loop;
  }

  /** A separate group with no seats yet, which begins with this one's log. */
  public MemoryGroup copy(Executor ownLoop) {
    var copy = new MemoryGroup(ownLoop);
    copy.log.addAll(log);
    return copy;
  }

  /** The seat of node {@code name}, whose machine is opened on {@code directory}. */
  public Replication seat(String name, Path directory) {
    return new Replication() {
      @Override
      public <R> Replica<R> open(StateMachine.Factory<R> machines, Replica.Listener listener) {
        var seat = new Seat<>(name, () -> machines.open(directory), listener);
        if (!outsiders.contains(name)) {
          loop.execute(seat::start);
        }
        return seat;
      }
    };
  }

  /** A seat opened under this name gets no log, like a node that is not yet a member. */
  public void keepOut(String name) {
    outsiders.add(name);
  }

  /** A seat that is opened under this name knows its leader, and applies nothing until released. */
  public void holdReplay(String name) {
    slowToReplay.add(name);
  }

  public void releaseReplays() {
    slowToReplay.clear();
    loop.execute(() -> List.copyOf(seats.values()).forEach(Seat::catchUp));
  }

  /** Clears what the node's machine kept in memory. */
  public void reboot(String name) {
    notes.remove(name);
  }

  /** Ends a seat's vote, as a change of members does. It goes on running. */
  public void removeVoter(String name) {
    voters.remove(name);
  }

  /** Why a seat last said that it could not lead, if it did. The group does nothing about it. */
  public Optional<String> unfitness(String name) {
    return unfit.getOrDefault(name, Optional.empty());
  }

  /** The same for why it would wait for an absent voter. */
  public Optional<String> hold(String name) {
    return holds.getOrDefault(name, Optional.empty());
  }

  /** What a seat's role says to `tallyway recover`. */
  public Optional<Progress> recover(String name, boolean force) {
    return recoveries.getOrDefault(name, _ -> Optional.empty()).apply(force);
  }

  /** Moves leadership to an open seat. Commands in flight are applied, but end as unknown. */
  public void elect(String name) {
    depose();
    leader = name;
    loop.execute(() -> seats.values().forEach(Seat::leadIfChosen));
  }

  /** From now on commands wait, as for a distant quorum. They are lost if their leader is. */
  public void stall() {
    stalled = true;
  }

  /** As after a cold start, until the board has answered. */
  public void setMayBeReplaced(boolean now) {
    mayBeReplaced = now;
  }

  /** What the seats that are opened from now on say of their start. */
  public void setAbsence(Replica.Absence next) {
    absence = next;
  }

  /** What its seats say of their quorum. It delays nothing. */
  public void setDistance(Duration said) {
    distance = said;
  }

  /** Commits the commands that wait, and ends the stall. */
  public void flow() {
    stalled = false;
    uncommitted.forEach(Runnable::run);
    uncommitted.clear();
    ifLost.clear();
  }

  /** The leader refuses its next command, as when it has no room, and goes on leading. */
  public void refuseNext() {
    refusing = true;
  }

  /** From now on a seat may report a flaw, which otherwise fails the test. */
  public void allowFlaws() {
    flawsAllowed = true;
  }

  /** Whether a flaw was reported, and no mending since. */
  public boolean isFlawed() {
    return flawed;
  }

  /** From now on a command may be refused as unfit, which otherwise fails the test. */
  public void allowRefusals() {
    refusalsAllowed = true;
  }

  /** Commits a command unchecked, as the leader of an older release could. */
  public void append(byte[] command) {
    log.add(command);
    loop.execute(() -> List.copyOf(seats.values()).forEach(Seat::catchUp));
  }

  /** All that the group has committed. */
  public List<byte[]> commands() {
    return List.copyOf(log);
  }

  /** Leaves the group without a leader. */
  public void depose() {
    leader = null;
    ifLost.forEach(Runnable::run);
    ifLost.clear();
    uncommitted.clear();
    stalled = false;
    List.copyOf(seats.values()).forEach(Seat::stepDown);
  }

  private final class Seat<R> implements Replica<R> {
    private final String name;
    private final Supplier<StateMachine<R>> opening;
    private final Listener listener;
    private final Map<Long, CompletableFuture<Outcome<R>>> waiting = new LinkedHashMap<>();
    private final long life = ++lives;
    private final Absence start = absence;
    private StateMachine<R> machine;
    private @Nullable CompletableFuture<?> preparing;
    private long applied;
    private volatile boolean replaying;
    private volatile boolean leading;
    private volatile boolean serving;

    Seat(String name, Supplier<StateMachine<R>> opening, Listener listener) {
      this.name = name;
      this.opening = opening;
      this.machine = opening.get();
      this.listener = listener;
      this.applied = machine.appliedIndex();
    }

    void start() {
      seats.put(name, this);
      voters.add(name);
      serving = true;
      replaying = true;
      catchUp();
      listener.servingChanged(true);
      if (leader == null && seats.size() == 1) {
        leader = name;
      }
      leadIfChosen();
    }

    void leadIfChosen() {
      if (serving && !leading && name.equals(leader)) {
        catchUp();
        leading = true;
        listener.leadershipGained();
      }
    }

    void stepDown() {
      if (leading) {
        leading = false;
        var abandoned = List.copyOf(waiting.values());
        waiting.clear();
        abandoned.forEach(future -> future.complete(new Outcome.Unknown<>()));
        listener.leadershipLost();
      }
    }

    private boolean isPrepared() {
      if (preparing == null) {
        preparing = machine.prepare(log.get(Math.toIntExact(applied)));
        if (!preparing.isDone()) {
          var _ = preparing.whenComplete((_, _) -> loop.execute(this::catchUp));
        }
      }
      boolean done = preparing.isDone();
      preparing = done ? null : preparing;
      return done;
    }

    void catchUp() {
      if (replaying && slowToReplay.contains(name)) {
        return;
      }
      while (serving && applied < log.size() && isPrepared()) {
        byte[] command = log.get(Math.toIntExact(applied++));
        R result = machine.apply(applied, command);
        var future = waiting.remove(applied);
        if (future != null) {
          future.complete(new Outcome.Applied<>(result));
        }
      }
      if (applied >= log.size()) {
        replaying = false;
      }
    }

    @Override
    public CompletableFuture<Outcome<R>> submit(byte[] command) {
      if (!leading || refusing) {
        refusing &= !leading;
        return CompletableFuture.completedFuture(new Outcome.NotLeader<>(leader()));
      }
      Optional<Outcome.Refused<R>> refusal = Replica.refusalOf(command, machine);
      if (refusal.isPresent()) {
        // In a task of its own, so that no future swallows it.
        loop.execute(
            () -> Halt.check(refusalsAllowed, "a command was refused: " + refusal.get().why()));
        return CompletableFuture.completedFuture(refusal.get());
      }
      var future = new CompletableFuture<Outcome<R>>();
      if (stalled) {
        uncommitted.add(() -> commit(command, future));
        ifLost.add(() -> future.complete(new Outcome.Unknown<>()));
      } else {
        commit(command, future);
      }
      return future;
    }

    private void commit(byte[] command, CompletableFuture<Outcome<R>> future) {
      waiting.put(log.size() + 1L, future);
      append(command);
    }

    @Override
    public CompletableFuture<Boolean> awaitCurrent() {
      var current = new CompletableFuture<Boolean>();
      loop.execute(() -> current.complete(serving && leader != null && !mayBeReplaced));
      return current;
    }

    @Override
    public boolean mayBeReplaced() {
      return mayBeReplaced;
    }

    @Override
    public Absence absence() {
      return start;
    }

    @Override
    public void recoverThrough(Function<Boolean, Optional<Progress>> role) {
      recoveries.put(name, role);
    }

    @Override
    public void holdForAbsent(Optional<String> why) {
      holds.put(name, why);
    }

    @Override
    public Duration quorumDistance() {
      return distance;
    }

    @Override
    public boolean leading() {
      return leading;
    }

    @Override
    public Optional<String> leader() {
      return Optional.ofNullable(leader);
    }

    @Override
    public List<String> voters() {
      return outsiders.contains(name) ? List.of() : List.copyOf(voters);
    }

    @Override
    public long life() {
      return life;
    }

    @Override
    public long note() {
      return notes.getOrDefault(name, 0L);
    }

    @Override
    public void keepNote(long note) {
      notes.put(name, note);
    }

    @Override
    public List<Holding> holdings() {
      return seats.values().stream()
          .filter(_ -> leading)
          .map(seat -> new Holding(seat.name, seat.life, log.size()))
          .toList();
    }

    /** Like a real replica, it is not read until it has applied what it started behind. */
    @Override
    public boolean serving() {
      return serving && !replaying;
    }

    @Override
    public void reportDamage(String detail) {
      throw new IllegalStateException(name + " reported damage: " + detail);
    }

    @Override
    public void reportMended() {
      flawed = false;
    }

    @Override
    public void reportFlaw(String detail) {
      flawed = true;
      if (!flawsAllowed) {
        reportDamage(detail);
      }
    }

    @Override
    public void reopen() {
      serving = false;
      stepDown();
      machine.abandon();
      loop.execute(
          () -> {
            machine.close();
            machine = opening.get();
            preparing = null;
            applied = machine.appliedIndex();
            start();
          });
    }

    @Override
    public CompletableFuture<Void> handOver() {
      if (leading) {
        seats.keySet().stream()
            .filter(other -> !other.equals(name))
            .findFirst()
            .ifPresent(MemoryGroup.this::elect);
      }
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean handOverTo(String voter) {
      boolean begins = leading && seats.containsKey(voter);
      if (begins) {
        elect(voter);
      }
      return begins;
    }

    @Override
    public void setUnfit(Optional<String> why) {
      unfit.put(name, why);
    }

    /** Stops like a crash: nothing is persisted, and nobody else is elected. */
    @Override
    public void close() {
      serving = false;
      stepDown();
      seats.remove(name, this);
      machine.close();
    }
  }
}
