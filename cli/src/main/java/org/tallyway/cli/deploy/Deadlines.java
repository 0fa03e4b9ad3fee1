package org.tallyway.cli.deploy;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.InvalidException;
import picocli.CommandLine.Option;

/** The options that set a new genesis's deadlines. */
public final class Deadlines {
  /** A window is in use for half the deadline, and takes some blocks to reserve and to seal. */
  private static final Duration SHORTEST_SEAL = Duration.ofSeconds(4);

  @Option(
      names = "--seal-deadline",
      order = 50,
      paramLabel = "SECONDS",
      description = "Time to seal a window. Default: 30")
  private @Nullable Integer sealSeconds;

  @Option(
      names = "--demand-deadline",
      order = 51,
      paramLabel = "SECONDS",
      description = "Time to answer a demand. Default: 600")
  private @Nullable Integer demandSeconds;

  /** The given deadlines, and for any not given, that of {@code base}. */
  public Timing over(Timing base) {
    long sealMs = sealSeconds == null ? base.sealMs() : Duration.ofSeconds(sealSeconds).toMillis();
    long demandMs =
        demandSeconds == null ? base.demandMs() : Duration.ofSeconds(demandSeconds).toMillis();
    try {
      InvalidException.require(
          sealMs >= SHORTEST_SEAL.toMillis(),
          "no log can seal in under " + SHORTEST_SEAL.toSeconds() + " s every time");
      return Timing.scaled(sealMs, demandMs);
    } catch (InvalidException e) {
      throw new Failure(Exit.USAGE, e.getMessage(), "Change --seal-deadline or --demand-deadline.");
    }
  }
}
