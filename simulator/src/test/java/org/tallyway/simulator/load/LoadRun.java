package org.tallyway.simulator.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.Request;
import org.tallyway.sandbox.bank.Delays;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.Promise;
import org.tallyway.simulator.Simulation;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Deployment;
import org.tallyway.simulator.cluster.Host;
import org.tallyway.testkit.SimulatedClock;

/**
 * One run in which work takes time: a warm-up, a calm spell under an open load, one fault with the
 * load left on, and then no load until all is paid.
 */
public final class LoadRun {
  static final String CASH_OUTS_HOST = "engine";
  static final String FILE_HOST = "payday";

  /** How long the bank takes over a typical transfer. */
  static final Duration BANK_TIME = Duration.ofSeconds(1);

  /** Until then there is no load. */
  static final Duration START = Duration.ofSeconds(3);

  private static final Duration WARM_UP = Duration.ofSeconds(3);

  /** Long enough for both leaders to move to their callers, and to warm up there. */
  private static final Duration WARM_UP_ACROSS_SITES = Duration.ofSeconds(10);

  private static final Duration CALM = Duration.ofSeconds(3);
  private static final Duration LONGEST_DRAIN = Duration.ofMinutes(2);
  private static final int WORKERS = 1_000_000;

  /** As {@code tallyway pay} sends a file, to scale. */
  private static final int ROWS_IN_LIST = 500 / Work.SCALE;

  private static final int MOST_LISTS_UNTAKEN = 24;

  /** {@code report} is empty if the run broke off. */
  public record Ended(Simulation.Result result, Optional<Report> report) {}

  private final SimulatedClock clock;
  private final Journal journal;
  private final Dice dice;
  private final Cluster cluster;
  private final Machines machines;
  private final Payouts payouts;
  private final Trial trial;
  private final Leaders leaders;
  private boolean faulty;
  private boolean loaded = true;
  private int listsDue;
  private int listsUntaken;

  private LoadRun(
      SimulatedClock clock,
      Journal journal,
      Dice dice,
      Cluster cluster,
      Machines machines,
      Payouts payouts,
      Trial trial) {
    this.clock = clock;
    this.journal = journal;
    this.dice = dice;
    this.cluster = cluster;
    this.machines = machines;
    this.payouts = payouts;
    this.trial = trial;
    leaders = new Leaders(cluster.newLoop(), cluster.group(Role.LOG, 0), machines, journal);
  }

  public static Ended run(long seed, Trial trial, Consumer<String> trace) {
    List<Report> reports = new ArrayList<>();
    Simulation.Result result =
        Simulation.recorded(
            seed,
            trace,
            (clock, journal) -> {
              var dice = new Dice(new SplittableRandom(seed));
              var machines = new Machines(trial.bank());
              var payouts = new Payouts(clock, journal, trial.bank());
              try (var cluster =
                  new Cluster(
                      clock, oneLane(dice, trial.watches()), dice.split(), machines, payouts)) {
                machines.serve(cluster, new Sites(cluster.deployment(), trial.sitesApart(), seed));
                reports.add(
                    new LoadRun(clock, journal, dice, cluster, machines, payouts, trial).play());
              }
            });
    return new Ended(result, reports.stream().findFirst());
  }

  /** With one shard too, and three replicas of each. */
  private static Deployment oneLane(Dice dice, int watches) {
    return Stream.generate(() -> new Deployment(dice.split(), false, watches))
        .filter(drawn -> drawn.trust().nodes(Role.LOG).size() == 3)
        .filter(drawn -> drawn.trust().nodes(Role.LEDGER).size() == 3)
        .findFirst()
        .orElseThrow();
  }

  private Report play() {
    cluster.hosts().forEach(Host::start);
    clock.runFor(START);
    slowTheBank();
    startEngines();
    cluster.newLoop().every(Duration.ofSeconds(1), this::noteSecond);
    clock.runFor(trial.sitesApart() ? WARM_UP_ACROSS_SITES : WARM_UP);
    machines.endWarmUp();

    long calmFrom = clock.nanoTime();
    clock.runFor(CALM);
    long struckAt = clock.nanoTime();
    strike();
    clock.runFor(trial.loadAfter());
    loaded = false;
    journal.check(
        clock.runUntil(() -> payouts.open() == 0, LONGEST_DRAIN),
        Promise.PROGRESS,
        () -> payouts.open() + " payouts never ended");
    var report = new Report(trial, payouts, leaders, calmFrom, struckAt, clock.nanoTime());
    report.lateSpells().forEach(spell -> journal.note("late", spell));
    journal.note("end", report);
    return report;
  }

  private void strike() {
    Upset upset = trial.upset();
    Loop loop = cluster.newLoop();
    journal.note("fault", upset);
    if (trial.measuredPrices()) {
      machines.makeSuccessorsAsColdAsMeasured(leaders.newest());
    }
    List<Runnable> undo = upset.strike(cluster, machines, leaders.newest());
    faulty = true;
    loop.schedule(
        upset.length,
        () -> {
          faulty = false;
          undo.forEach(Runnable::run);
        });
  }

  private void noteSecond() {
    journal.note(
        "open payouts", payouts.open() + ", the oldest for " + payouts.oldestMillis() + " ms");
  }

  private void slowTheBank() {
    Delays delays = trial.bank().delays();
    String order =
        "{\"bank\": \"%s\", \"mode\": \"up\", \"median_ms\": %d, \"p98_ms\": %d}"
            .formatted(Deployment.USUAL_BANK, delays.medianMs(), delays.p98Ms());
    clock.await(
        cluster
            .http("tester", cluster.newLoop())
            .send(
                Request.post(
                    cluster.deployment().bankUrl(), "/v1/faults", order.getBytes(UTF_8), START)));
  }

  private void startEngines() {
    Trust trust = cluster.deployment().trust();
    Machines.Engine engine = machines.engine(CASH_OUTS_HOST);
    Payer payer =
        trial.sender() != Trial.Sender.LIBRARY
            ? new PlainPayer(
                engine.multiplexed(),
                trust.nodes(Role.LOG),
                dice.split(),
                payouts,
                trial.sender() == Trial.Sender.DOUBLING)
            : new LibraryPayer(engine, trust, dice.random().split(), payouts)
                .bounded(trial.mostWaiting());
    atRandom(
        engine.loop(),
        trial.cashOutsPerSecond() / Work.SCALE,
        dice.split(),
        own -> cashOut(engine.loop(), payer, own));

    Machines.Engine payday = machines.engine(FILE_HOST);
    var filePayer = new LibraryPayer(payday, trust, dice.random().split(), payouts);
    atRandom(
        payday.loop(),
        trial.filePerSecond() / Work.SCALE / ROWS_IN_LIST,
        dice.split(),
        own -> {
          listsDue++;
          sendLists(payday.loop(), filePayer, own);
        });
  }

  private void cashOut(Loop loop, Payer payer, Dice own) {
    Decision decision = payouts.offer(true, own.between(1, WORKERS));
    Runnable send = () -> payer.pay(List.of(decision), Priority.INSTANT, () -> {});
    Runnable repeat =
        () -> {
          if (faulty) {
            send.run();
          }
        };
    send.run();
    trial.upset().repeatAfter().ifPresent(pause -> loop.schedule(pause, repeat));
  }

  /** Unlike cash-outs, a file waits for room. */
  private void sendLists(Loop loop, Payer payer, Dice own) {
    for (; loaded && listsDue > 0 && listsUntaken < MOST_LISTS_UNTAKEN; listsDue--) {
      listsUntaken++;
      payer.pay(
          Stream.generate(() -> payouts.offer(false, own.between(1, WORKERS)))
              .limit(ROWS_IN_LIST)
              .toList(),
          Priority.BULK,
          () -> {
            listsUntaken--;
            loop.execute(() -> sendLists(loop, payer, own));
          });
    }
  }

  private void atRandom(Loop loop, double perSecond, Dice own, Consumer<Dice> act) {
    if (perSecond > 0) {
      loop.schedule(
          Duration.ofNanos((long) (own.random().nextExponential() * 1e9 / perSecond)),
          () -> {
            if (loaded) {
              act.accept(own);
              atRandom(loop, perSecond, own, act);
            }
          });
    }
  }
}
