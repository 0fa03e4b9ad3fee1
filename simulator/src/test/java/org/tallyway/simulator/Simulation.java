package org.tallyway.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.protocol.amendment.ShardMap;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.KnownSignatures;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.Loop;
import org.tallyway.simulator.checks.BoardRecords;
import org.tallyway.simulator.checks.Referee;
import org.tallyway.simulator.clients.Crowd;
import org.tallyway.simulator.clients.Employer;
import org.tallyway.simulator.clients.Engine;
import org.tallyway.simulator.clients.Forger;
import org.tallyway.simulator.clients.PayoutEngine;
import org.tallyway.simulator.clients.Payroll;
import org.tallyway.simulator.clients.Rivals;
import org.tallyway.simulator.clients.Steward;
import org.tallyway.simulator.clients.Treasurer;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Deployment;
import org.tallyway.simulator.cluster.Host;
import org.tallyway.simulator.cluster.Taps;
import org.tallyway.simulator.faults.Nemesis;
import org.tallyway.simulator.faults.PartedShards;
import org.tallyway.simulator.files.FileRail;
import org.tallyway.testkit.SimulatedClock;

/**
 * One seed's run: work under faults, then calm, in which all must finish, then the final checks.
 */
public final class Simulation {

  /** Long enough for the amendments, and for some windows after them. */
  private static final Duration GROWING_RUN = Duration.ofSeconds(18);

  /** Long enough for payments after a shard's lease, and for a rollback after those. */
  private static final Duration SITE_RUN = Duration.ofSeconds(40);

  private static final Duration SHORT_MAX_AGE = Duration.ofSeconds(4);
  private static final Duration PLANTED_RUN = Duration.ofSeconds(6);

  /** The longest pauses between requests. A long run has as many as a usual one. */
  private static final int USUAL_PAUSE_MILLIS = 500;

  private static final int LONG_PAUSE_MILLIS = 2500;

  /**
   * How a run ended.
   *
   * @param digest of every event and its time, so equal for two runs only if they went alike
   * @param counts how often each kind of event came about
   */
  public record Result(
      long seed, long digest, List<Journal.Breach> breaches, Map<String, Long> counts) {}

  /** A defect, planted to show that a check can fail. */
  public interface Defect extends Taps {
    Defect NONE = new Defect() {};

    /** Called as a bank executes a transfer. */
    default void executed(String reference, String bank) {}

    /** Runs {@code noneMissing} unless a freeze should stand that a rollback has lost. */
    default void checkFreezes(Runnable noneMissing) {
      noneMissing.run();
    }

    /** Whether a gateway has ever made a bank file with this id that holds this transfer. */
    default boolean hasFiled(String messageId, String reference) {
      return false;
    }

    /** Called once, before any node starts. */
    default void plant(Cluster cluster) {}

    /** Called once, as the work begins, with dice of its own. */
    default void begin(Cluster cluster, Dice dice, Journal journal) {}
  }

  /** A planted run whose engine cancels every receipt. */
  interface CancellingAll extends Defect {}

  /** A run in which the usual bank has idempotency keys in place of fences. */
  interface WithKeys extends Defect {}

  /** A run in which an {@link Employer} makes the payouts, and they soon reach their age limit. */
  interface PayingAnew extends Defect {
    @Override
    default Duration payoutMaxAge() {
      return SHORT_MAX_AGE;
    }
  }

  /** A run in which a {@link Payroll} makes the payouts. */
  interface Braking extends Defect {}

  private static final class FreezingWithKeys extends Freezing implements WithKeys {
    FreezingWithKeys(boolean growing) {
      super(growing);
    }
  }

  private record PayingAnewWithKeys() implements PayingAnew, WithKeys {}

  private final SimulatedClock clock;
  private final Journal journal;
  private final Dice dice;
  private final Cluster cluster;
  private final Referee referee;
  private final Consumer<Runnable> askAboutFreezes;
  private final BiPredicate<String, String> hasFiled;
  private final Engine engine;
  private final boolean payingAnew;
  private final Runnable sendPayouts;
  private final List<String> clientHosts;
  private final Crowd crowd;
  private final Treasurer treasurer;

  private Simulation(
      SimulatedClock clock,
      Journal journal,
      Dice dice,
      Cluster cluster,
      Referee referee,
      Defect variant) {
    askAboutFreezes = variant::checkFreezes;
    hasFiled = variant::hasFiled;
    this.clock = clock;
    this.journal = journal;
    this.dice = dice;
    this.cluster = cluster;
    this.referee = referee;
    engine = new Engine(cluster, dice.split(), journal, referee);
    crowd = new Crowd(cluster, dice.split(), journal, referee);
    treasurer = new Treasurer(cluster, journal);
    payingAnew = variant instanceof PayingAnew;
    var hosts = new ArrayList<>(Engine.HOSTS);
    hosts.add(Crowd.HOST);
    clientHosts = hosts;
    if (payingAnew) {
      hosts.add(Employer.HOST);
      var employer = new Employer(cluster, dice.split(), journal, referee);
      sendPayouts =
          () -> {
            employer.oweWage();
            employer.oweWage();
          };
    } else if (variant instanceof Braking) {
      sendPayouts = new Payroll(cluster, dice.split(), journal, referee)::oweWages;
    } else {
      var payouts = new PayoutEngine(cluster, dice.split(), journal, referee);
      sendPayouts =
          () -> {
            payouts.payOne();
            payouts.cashOut();
          };
    }
  }

  public static Result run(long seed) {
    return run(seed, _ -> {});
  }

  /** Runs on the calling thread alone. {@code trace} gets a line for each event. */
  public static Result run(long seed, Consumer<String> trace) {
    return run(seed, Defect.NONE, trace, Simulation::workUnderFaults);
  }

  public static Result runWithKeys(long seed, Consumer<String> trace) {
    return run(seed, new WithKeys() {}, trace, Simulation::workUnderFaults);
  }

  public static Result runPayingAnew(long seed, boolean withKeys, Consumer<String> trace) {
    Defect variant = withKeys ? new PayingAnewWithKeys() : new PayingAnew() {};
    return run(seed, variant, trace, Simulation::workUnderFaults);
  }

  public static Result runGrowing(long seed, Consumer<String> trace) {
    return run(seed, new Growth(), trace, run -> run.workUnderFaults(false, () -> GROWING_RUN));
  }

  public static Result runRollingBackASite(long seed, Consumer<String> trace) {
    return run(seed, Defect.NONE, trace, Simulation::workAndRollBackASite);
  }

  public static Result runWithIdentities(long seed, Consumer<String> trace) {
    var variant =
        new Defect() {
          @Override
          public void plant(Cluster cluster) {
            cluster.hosts().forEach(Host::declareIdentity);
          }
        };
    return run(seed, variant, trace, Simulation::workUnderFaults);
  }

  public static Result runWithColdHistory(long seed, Consumer<String> trace) {
    return run(
        seed, new ColdHistory(), trace, run -> run.workUnderFaults(false, () -> ColdHistory.RUN));
  }

  /** Every second seed also adds lanes. */
  public static Result runWithBrakes(long seed, Consumer<String> trace) {
    var variant =
        new Braking() {
          @Override
          public void begin(Cluster cluster, Dice dice, Journal journal) {
            if (seed % 2 == 0) {
              new LaneGrowth().begin(cluster, dice, journal);
            }
          }
        };
    return run(seed, variant, trace, run -> run.workUnderFaults(false, () -> GROWING_RUN));
  }

  /** A third of the seeds add lanes meanwhile, and a third have a bank with keys. */
  public static Result runWithRivals(long seed, Consumer<String> trace) {
    Defect variant =
        List.of(new LaneGrowth(), new WithKeys() {}, Defect.NONE).get(Math.floorMod(seed, 3));
    return run(
        seed,
        variant,
        trace,
        run -> {
          run.startRivals();
          if (variant instanceof LaneGrowth) {
            run.workUnderFaults(false, () -> GROWING_RUN);
          } else {
            run.workUnderFaults();
          }
        });
  }

  /** Every fourth seed rolls the whole payment side back. */
  public static Result runWithFiles(long seed, Consumer<String> trace) {
    try (var files = new FileRail(new Dice(new SplittableRandom(~seed)))) {
      return run(
          seed,
          files,
          trace,
          run -> {
            run.clientHosts.addAll(FileRail.HOSTS);
            files.start(run.journal, run.referee);
            if (seed % 4 == 0) {
              run.workAndRollBackASite();
            } else {
              run.workUnderFaults(false, () -> GROWING_RUN);
            }
            files.calm();
          });
    }
  }

  private void startRivals() {
    clientHosts.add(Rivals.HOST);
    new Rivals(cluster, dice.split(), journal, referee).oweWages(16, Duration.ofSeconds(6));
  }

  /** Even seeds add lanes or shards too. */
  public static Result runFreezing(long seed, boolean withKeys, Consumer<String> trace) {
    Defect variant = withKeys ? new FreezingWithKeys(seed % 2 == 0) : new Freezing(seed % 2 == 0);
    return run(seed, variant, trace, run -> run.workUnderFaults(false, () -> Freezing.RUN));
  }

  public static Result runAddingLanes(long seed, Consumer<String> trace) {
    return run(seed, new LaneGrowth(), trace, run -> run.workUnderFaults(false, () -> GROWING_RUN));
  }

  /** Runs with no faults, so that the defect alone is to blame for any breach. */
  static Result runPlanted(long seed, Defect defect, Consumer<String> trace) {
    return runPlanted(seed, defect, PLANTED_RUN, trace);
  }

  static Result runPlanted(long seed, Defect defect, Duration time, Consumer<String> trace) {
    return run(
        seed,
        defect,
        trace,
        run -> {
          if (defect instanceof CancellingAll) {
            run.engine.cancelEveryReceipt();
          }
          run.work(time, USUAL_PAUSE_MILLIS, () -> {});
        });
  }

  private static Result run(
      long seed, Defect defect, Consumer<String> trace, Consumer<Simulation> work) {
    return recorded(
        seed,
        trace,
        (clock, journal) -> {
          var dice = new Dice(new SplittableRandom(seed));
          var deployment = new Deployment(dice.split(), defect instanceof WithKeys);
          var referee = new Referee(deployment, journal);
          referee.transfers.onExecution(defect::executed);
          try (var cluster = new Cluster(clock, deployment, dice.split(), defect, referee)) {
            defect.plant(cluster);
            new Simulation(clock, journal, dice, cluster, referee, defect)
                .play(
                    run -> {
                      defect.begin(cluster, new Dice(new SplittableRandom(~seed)), journal);
                      work.accept(run);
                    });
          }
        });
  }

  /**
   * Runs a play on a new clock. Whatever it throws, and any error that a node logs, is a breach.
   */
  public static Result recorded(
      long seed, Consumer<String> trace, BiConsumer<SimulatedClock, Journal> play) {
    var clock = new SimulatedClock();
    var journal = new Journal(clock, trace);
    NodeLogs.sendTo(journal);
    try {
      play.accept(clock, journal);
    } catch (RuntimeException | Halt.Halted | AssertionError failure) {
      journal.breach(Promise.NO_HALT, NodeLogs.stackOf(failure));
    } finally {
      KnownSignatures.forget();
    }
    return journal.result(seed);
  }

  private void play(Consumer<Simulation> work) {
    Genesis genesis = cluster.deployment().genesis();
    journal.note(
        "start",
        genesis.lanes()
            + " lanes, "
            + genesis.shards()
            + " shards, "
            + cluster.hosts().size()
            + " nodes");
    cluster.hosts().forEach(Host::start);
    referee.follow(cluster);
    await(
        Promise.PROGRESS,
        "a first window",
        () -> referee.board.newest().lane(0).reservedWindows() > 0);
    work.accept(this);
    journal.note("calm", "at board time " + referee.board.newest().timeMs());
    Status atCalm = referee.board.newest();
    new Steward(cluster, journal, referee, askAboutFreezes, hasFiled).start();
    journal.collect();
    engine.onReceipt(_ -> {});
    engine.decideLast();
    engine.presentAllAgain();
    referee.receipts.honest().stream()
        .limit(1)
        .forEach(first -> crowd.demandInclusion(first.publicPart()));
    await(Promise.SEALED_IN_TIME, "the seal of every window", () -> hasSealed(atCalm));
    conclude();
    journal.note("end", referee.board.newest().blockHash().hex());
  }

  private void workUnderFaults() {
    boolean longRun = dice.oneIn(8);
    workUnderFaults(
        longRun, () -> longRun ? dice.millis(32_000, 45_000) : dice.millis(3_000, 9_000));
  }

  private void workUnderFaults(boolean longRun, Supplier<Duration> time) {
    var nemesis = new Nemesis(cluster, clientHosts, longRun, dice.split(), journal);
    if (dice.oneIn(8)) {
      var forger = new Forger(cluster.deployment(), dice.split(), referee, engine, crowd);
      int victim = dice.between(1, 20);
      engine.onReceipt(
          receipt -> {
            if (referee.receipts.honest().size() >= victim) {
              forger.cheatOn(receipt);
            }
          });
    } else if (dice.oneIn(5)) {
      // Of two receipts for a forgotten slot, no record can say which was paid.
      nemesis.planRollback();
    }
    nemesis.start();
    if (payingAnew) {
      // It comes back as payouts on both sides of their age limit wait for it.
      nemesis.stopBankFor(SHORT_MAX_AGE.plus(dice.millis(1000, 3000)));
    }
    var ownDice = new Dice(new SplittableRandom(cluster.deployment().genesis().fingerprint().w0()));
    Optional<PartedShards> parted =
        Optional.of(new PartedShards(cluster, ownDice, journal)).filter(_ -> ownDice.oneIn(3));
    work(
        time.get(),
        longRun ? LONG_PAUSE_MILLIS : USUAL_PAUSE_MILLIS,
        () -> {
          nemesis.ambush();
          parted.ifPresent(PartedShards::ambush);
        });
    nemesis.stop();
  }

  private void workAndRollBackASite() {
    var nemesis = new Nemesis(cluster, clientHosts, true, dice.split(), journal);
    ShardMap map = ShardMap.of(cluster.deployment().genesis().shards());
    nemesis.planRollbackOfSite(
        shard ->
            referee.transfers.booked().stream()
                .filter(slot -> slot.run().shard(map) == shard)
                .count());
    nemesis.start();
    work(SITE_RUN, LONG_PAUSE_MILLIS, nemesis::ambush);
    nemesis.stop();
  }

  private void work(Duration time, int longestPauseMillis, Runnable afterSending) {
    long end = clock.nanoTime() + time.toNanos();
    while (clock.nanoTime() < end) {
      engine.decideSome();
      sendPayouts.run();
      afterSending.run();
      if (dice.oneIn(2)) {
        crowd.act();
      }
      if (dice.oneIn(60)) {
        treasurer.rotateKey(referee.board.newest());
      }
      clock.runFor(dice.millis(0, longestPauseMillis));
    }
  }

  private boolean hasSealed(Status earlier) {
    Status now = referee.board.newest();
    for (int lane = 0; lane < earlier.lanes().size(); lane++) {
      if (now.lane(lane).sealedWindows() < earlier.lane(lane).reservedWindows()) {
        return false;
      }
    }
    return true;
  }

  private void conclude() {
    Deployment deployment = cluster.deployment();
    List<Passbook> passbooks =
        referee.receipts.allSent().stream().map(deployment::passbook).distinct().toList();
    Status covered = referee.board.newest();
    for (int lane = 0; lane < covered.lanes().size(); lane++) {
      int number = lane;
      long windows =
          Math.max(covered.lane(lane).sealedWindows(), referee.receipts.windowsUsed(lane));
      passbooks.forEach(passbook -> crowd.readStatement(passbook, number, windows));
    }
    journal.collect();
    BoardRecords records = readBoard();
    records
        .late()
        .forEach(
            late ->
                crowd.convict(
                    new Evidence.MissedSeal(late.lane(), late.window()), Promise.SEALED_IN_TIME));
    journal.collect();
    referee.conclude(records, covered);
  }

  private BoardRecords readBoard() {
    BoardApi board = cluster.board("referee", cluster.newLoop());
    long height = referee.board.newest().height();
    clock.await(board.status(height, false));
    List<Conviction> convictions = items(board.convictions(0, BoardApi.MAX_ITEMS));
    return new BoardRecords(
        height,
        IntStream.range(0, referee.board.newest().lanes().size())
            .mapToObj(lane -> items(board.windows(lane, 0, BoardApi.MAX_ITEMS)))
            .toList(),
        convictions);
  }

  private <T extends Wire> List<T> items(CompletableFuture<Certified<List<Proven<T>>>> page) {
    return clock.await(page).value().stream().map(Proven::item).toList();
  }

  /** Runs until the condition holds and nothing is owed. */
  private void await(Promise promise, String what, BooleanSupplier condition) {
    Runnable done = journal.owe(promise, what);
    Loop.Timer polls =
        cluster
            .newLoop()
            .every(
                Duration.ofMillis(50),
                () -> {
                  if (condition.getAsBoolean()) {
                    done.run();
                  }
                });
    journal.collect();
    polls.cancel();
  }
}
