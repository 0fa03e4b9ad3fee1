package org.tallyway.simulator;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.simulator.liar.LiarRun;
import org.tallyway.simulator.load.LoadOptions;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a range of seeds on all cores, and prints those that fail. */
@Command(
    name = "scripts/simulate",
    description = "Runs the simulator's seeds from FIRST to LAST, and exits with 1 if any fails.",
    mixinStandardHelpOptions = true)
public final class Simulate implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "FIRST")
  long first;

  @Parameters(index = "1", paramLabel = "LAST", arity = "0..1", description = "By default, FIRST.")
  @Nullable Long last;

  @Option(names = "--threads", description = "By default, one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Print every event. Use it with one seed.")
  boolean trace;

  @Option(names = "--liar", description = "Run the board alone, with one party that lies.")
  boolean liar;

  @Option(
      names = "--keys",
      description = "Give the usual bank idempotency keys in place of fences.")
  boolean keys;

  @Option(
      names = "--grow",
      description = "Add shards and replace board parties. With --liar, replace one.")
  boolean grow;

  @Option(
      names = "--anew",
      description = "Make the payouts with an engine that pays anew whenever it is invited to.")
  boolean anew;

  @Option(
      names = "--rivals",
      description = "Add an engine that releases and reissues each wage many times.")
  boolean rivals;

  @Option(names = "--cold", description = "Keep closed history only in object stores, which fail.")
  boolean cold;

  @Option(names = "--freezes", description = "Freeze and lift, and create and revoke tokens.")
  boolean freezes;

  @Option(names = "--lanes", description = "Add lanes.")
  boolean lanes;

  @Option(names = "--brakes", description = "Race limits, approvals and cancellations of batches.")
  boolean brakes;

  @Option(names = "--site", description = "Put the ledger and every watch back to snapshots.")
  boolean site;

  @Option(names = "--identities", description = "Give the log's machines identities.")
  boolean identities;

  @Option(names = "--files", description = "Add a bank that takes files.")
  boolean files;

  @ArgGroup(exclusive = false)
  @Nullable LoadOptions load;

  @Option(names = "--cheats", description = "Run a watch against an operator that mixes misdeeds.")
  boolean cheats;

  @Option(names = "--large", description = "With --cheats: sizes that no honest log reaches.")
  boolean large;

  private final Map<String, Long> counts = new TreeMap<>();
  private long ran;
  private long failed;

  public static void main(String[] args) {
    System.exit(new CommandLine(new Simulate()).execute(args));
  }

  @Override
  public Integer call() throws InterruptedException {
    var next = new AtomicLong(first);
    long end = last == null ? first : last;
    Runnable work =
        () -> {
          for (long seed = next.getAndIncrement(); seed <= end; seed = next.getAndIncrement()) {
            report(run(seed, trace ? System.out::println : _ -> {}));
          }
        };
    for (Thread thread :
        Stream.generate(() -> Thread.ofPlatform().start(work)).limit(threads).toList()) {
      thread.join();
    }
    counts.forEach((kind, count) -> System.out.printf("%,12d %s%n", count, kind));
    System.out.printf(
        "Ran %d of the seeds from %d to %d, and %d failed.%n", ran, first, end, failed);
    return failed == 0 && ran > 0 && ran == end - first + 1 ? 0 : 1;
  }

  private Simulation.Result run(long seed, Consumer<String> lines) {
    if (load != null) {
      return load.run(seed, lines);
    }
    if (liar) {
      return grow ? LiarRun.runReplacing(seed, false, lines) : LiarRun.run(seed, lines);
    }
    if (cheats) {
      return Cheating.run(seed, large, lines);
    }
    if (files) {
      return Simulation.runWithFiles(seed, lines);
    }
    if (anew) {
      return Simulation.runPayingAnew(seed, keys, lines);
    }
    if (brakes) {
      return Simulation.runWithBrakes(seed, lines);
    }
    if (rivals) {
      return Simulation.runWithRivals(seed, lines);
    }
    if (site) {
      return Simulation.runRollingBackASite(seed, lines);
    }
    if (identities) {
      return Simulation.runWithIdentities(seed, lines);
    }
    if (freezes) {
      return Simulation.runFreezing(seed, keys, lines);
    }
    if (cold) {
      return Simulation.runWithColdHistory(seed, lines);
    }
    if (lanes) {
      return Simulation.runAddingLanes(seed, lines);
    }
    if (grow) {
      return Simulation.runGrowing(seed, lines);
    }
    return keys ? Simulation.runWithKeys(seed, lines) : Simulation.run(seed, lines);
  }

  private synchronized void report(Simulation.Result result) {
    ran++;
    failed += result.breaches().isEmpty() ? 0 : 1;
    result.counts().forEach((kind, count) -> counts.merge(kind, count, Long::sum));
    for (Journal.Breach breach : result.breaches()) {
      System.out.printf(
          "FAILED seed %d: %s: %s%n",
          result.seed(), breach.promise(), breach.detail().lines().findFirst().orElse(""));
    }
  }
}
