package org.tallyway.cli.scale;

import picocli.CommandLine.Command;
import org.tallyway.sandbox.scale.Findings;
import java.io.IOException;
import picocli.CommandLine.Option;
import org.tallyway.sandbox.scale.Proofs;
import org.tallyway.sandbox.scale.Site;

@Command(
    name = "proofs",
    description = "Time one node's proofs and statements on a preloaded log, cold and warm, and check them all. Needs Linux.",
    footer = "  tallyway scale proofs --node log-0-1")
final class ProofsCommand extends ScenarioCommand {
  @Option(names = "--node", paramLabel = "NAME", description = "A log node or a watch. Default: watch-0")
  private String node = "watch-0";

  @Option(names = "--proofs", paramLabel = "N", description = "Different slots. Default: 200000")
  private int proofs = 200_000;

  @Override
  Findings runOn(Site site) throws IOException, InterruptedException {
    requirePositive("--proofs", proofs);
    return new Proofs(site, node).run(proofs);
  }
}
