package org.tallyway.cli.scale;

import java.nio.file.Path;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallyway.sandbox.scale.Findings;
import org.tallyway.sandbox.scale.Race;
import org.tallyway.sandbox.scale.Site;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "race",
    description =
        "Race each receipt to six gateways and replay old ones, then check the banks' records.",
    footer = "  tallyway scale race --presentations 1000000")
final class RaceCommand extends ScenarioCommand {
  @Option(names = "--presentations", paramLabel = "N", description = "Default: 10000000")
  private long presentations = 10_000_000;

  @Option(
      names = "--cutter",
      paramLabel = "PROGRAM",
      description =
          "Cuts off the gateways named as its arguments, and heals the rest. It is run with a changing third of them.")
  private @Nullable Path cutter;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Fixes which gateways are cut off in each turn. Default: a new draw")
  private long seed = RandomGenerator.getDefault().nextLong();

  @Override
  Findings runOn(Site site) {
    requirePositive("--presentations", presentations);
    return Race.run(
        site, presentations, Optional.ofNullable(cutter).map(Path::toAbsolutePath), seed);
  }
}
