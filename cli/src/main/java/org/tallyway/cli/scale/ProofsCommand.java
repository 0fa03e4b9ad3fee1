package org.tallyway.cli.scale;

import java.io.IOException;
import org.tallyway.sandbox.scale.Findings;
import org.tallyway.sandbox.scale.Proofs;
import org.tallyway.sandbox.scale.Site;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "proofs",
    description =
        "Time one node's proofs and statements on a preloaded log, cold and warm, and check them all. Needs Linux.",
    footer = "  tallyway scale proofs --node log-0-1")
final class ProofsCommand extends ScenarioCommand {
  @Option(
      names = "--node",
      paramLabel = "NAME",
      description = "A log node or a watch. Default: watch-0")
  private String node = "watch-0";

  @Option(names = "--proofs", paramLabel = "N", description = "Different slots. Default: 200000")
  private int proofs = 200_000;

  @Override
  Findings runOn(Site site) throws IOException, InterruptedException {
    requirePositive("--proofs", proofs);
    requireKept("--proofs", proofs, site.history().leaves());
    return new Proofs(site, node).run(proofs);
  }
}
