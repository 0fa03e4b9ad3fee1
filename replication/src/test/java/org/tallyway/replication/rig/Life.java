package org.tallyway.replication.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.replication.CopyCheck;
import org.tallyway.replication.Replica;
import org.tallyway.replication.StateMachine;
import org.tallyway.replication.engine.RaftReplica;
import org.tallyway.replication.engine.RaftReplication;
import org.tallyway.replication.world.Disk;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.Tuning;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.RosterRegister;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.testkit.SimulatedLoop;

/** One run of one node's process. */
public final class Life implements Replica.Listener {
  public final String name;
  public final SimulatedLoop loop;
  public final SimulatedLoop bulkLoop;
  public final Rpc rpc;
  public final Metrics metrics = new Metrics();
  public final RaftReplica<Long> replica;

  /** How long each write of the log takes, at most. */
  public Duration syncTime = Duration.ofMillis(1);

  public boolean toldLeading;
  public Consumer<Tape> whenOpened = _ -> {};
  private @Nullable Tape tape;

  Life(
      Seat seat,
      SimulatedLoop loop,
      SimulatedLoop bulkLoop,
      Rpc rpc,
      Disk disk,
      Tuning tuning,
      RosterRegister register,
      RandomGenerator random,
      BiConsumer<Long, Long> witness,
      CompletableFuture<Void> rest,
      Duration openTime) {
    name = seat.name();
    this.loop = loop;
    this.bulkLoop = bulkLoop;
    this.rpc = rpc;
    LongSupplier quick = () -> random.nextLong(Duration.ofMillis(2).toNanos());
    Executor writer =
        Worlds.worker(loop, () -> random.nextLong(syncTime.toNanos() / 2, syncTime.toNanos()));
    Executor flusher = Worlds.worker(loop, quick);
    var world =
        new World(
            loop,
            seat.role() == Role.LEDGER ? bulkLoop : loop,
            bulkLoop,
            writer,
            Worlds.worker(loop, quick),
            Worlds.worker(loop, quick),
            rpc,
            disk,
            random,
            metrics,
            tuning);
    CopyCheck check = Tape::verify;
    replica =
        new RaftReplication(
                seat,
                world,
                seat.role() == Role.LEDGER ? check.digesting(Tape::digest) : check,
                register)
            .open(
                new StateMachine.Factory<Long>() {
                  @Override
                  public CompletableFuture<?> prepare(Path directory) {
                    var prepared = new CompletableFuture<Boolean>();
                    if (openTime.isZero()) {
                      prepared.complete(true);
                    } else {
                      loop.schedule(openTime, () -> prepared.complete(true));
                    }
                    return prepared;
                  }

                  @Override
                  public Tape open(Path directory) {
                    tape = new Tape(directory, flusher, witness);
                    tape.rest = rest;
                    whenOpened.accept(tape);
                    return tape;
                  }
                },
                this);
  }

  public Tape tape() {
    return Objects.requireNonNull(tape);
  }

  /** A series of this life's metrics, or 0 if there is none. */
  public long metric(String series) {
    String prefix = "tallyway_raft_" + series + " ";
    return metrics
        .scrape()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
        .sum();
  }

  @Override
  public String toString() {
    return Stream.of(
            "term",
            "last_index",
            "commit_index",
            "applied_index",
            "voters",
            "admitted",
            "serving",
            "leading",
            "copies_total")
        .map(series -> series + "=" + metric(series))
        .collect(Collectors.joining(" ", System.lineSeparator() + name + " ", ""));
  }

  @Override
  public void leadershipGained() {
    assertThat(toldLeading).isFalse();
    toldLeading = true;
  }

  @Override
  public void leadershipLost() {
    assertThat(toldLeading).isTrue();
    toldLeading = false;
  }
}
