package org.tallyway.cli.scale;

import com.fasterxml.jackson.annotation.JsonRawValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Installation;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.scale.Findings;
import org.tallyway.sandbox.scale.Flood;
import org.tallyway.sandbox.scale.Site;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "flood",
    description = {
      "File demands from all over a preloaded log, and check every answer.",
      "Repeats and forgeries are mixed in. Exits 1 if anything is wrong, unanswered or slashed."
    },
    footer = "  tallyway scale flood --cold --over 3600 --pay 6000")
final class FloodCommand extends ScenarioCommand {
  /** Lets the payments' code be compiled before the flood begins and their timing does. */
  private static final Duration WARM_UP = Duration.ofSeconds(60);

  @Option(names = "--demands", paramLabel = "N", description = "Default: 200000")
  private int demands = 200_000;

  @Option(
      names = "--over",
      paramLabel = "SECONDS",
      description = "Spread them over this time. Default: all together")
  private int overSeconds;

  @Option(
      names = "--give-up",
      paramLabel = "SECONDS",
      description = "Stop asking after this long, and count that as no fault.")
  private @Nullable Integer giveUpSeconds;

  @Option(names = "--cold", description = "Drop the archives from the page cache first.")
  private boolean cold;

  @Option(
      names = "--kill",
      description = "Halfway, kill three board nodes and a log replica, leaders first.")
  private boolean kill;

  @Option(
      names = "--pay",
      paramLabel = "RATE",
      description = "With --over: run `bench` at this rate meanwhile.")
  private int rate;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Picks the entries. Give a new one for each flood. Default: 0")
  private long seed;

  @Option(names = "--statements", description = "Read old accounts' statements meanwhile.")
  private boolean statements;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "Sign the receipts now, and file none before this time.")
  private long startAt;

  /** A flood, and the payments made during it. */
  record Both(Flood.Report flood, @JsonRawValue String payments, Map<String, Long> faults)
      implements Findings {}

  @Override
  Findings runOn(Site site) throws IOException, InterruptedException {
    requirePositive("--demands", demands);
    // A flood uses one receipt besides those that it demands.
    requireKept("--demands", demands, site.preloadedLanes() * site.history().leaves() - 1);
    if (rate != 0 || overSeconds != 0) {
      requirePositive("--over", overSeconds);
    }
    Optional<Duration> giveUp = Optional.ofNullable(giveUpSeconds).map(Duration::ofSeconds);
    var flood =
        new Flood(
            site,
            new Flood.Plan(
                demands, Duration.ofSeconds(overSeconds), giveUp, seed, cold, kill, statements));
    Thread.sleep(Duration.ofSeconds(startAt - Instant.now().getEpochSecond()));
    return rate == 0 ? flood.run() : whilePaying(flood);
  }

  /** The payments come from a process of their own, whose pauses are not the flood's. */
  private Both whilePaying(Flood flood) throws IOException, InterruptedException {
    Path scratch = Files.createTempDirectory("tallyway-");
    try (var shell = new Shell(Installation.launcher(), scratch)) {
      Shell.Running bench =
          shell.start(
              List.of(
                  "bench",
                  "--json",
                  "--dir=" + dir(),
                  "--rate=" + rate,
                  "--seconds=" + overSeconds,
                  "--warmup=" + WARM_UP.toSeconds()));
      Thread.sleep(WARM_UP);
      Flood.Report report = flood.run();
      Shell.Output paid = bench.await();
      Map<String, Long> faults = new TreeMap<>(report.faults());
      if (paid.code() != 0) {
        err().print(paid.err());
        faults.put("payments were wrong, refused or unfinished", 1L);
      }
      return new Both(report, paid.out().isBlank() ? "null" : paid.out().strip(), faults);
    } finally {
      FileTrees.delete(scratch);
    }
  }
}
