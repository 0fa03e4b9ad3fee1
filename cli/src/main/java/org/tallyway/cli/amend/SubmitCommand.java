package org.tallyway.cli.amend;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.ceremony.AmendmentFile;
import org.tallyway.ceremony.Signing;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.amend.AmendmentSubmitter;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.config.Countersigned;
import org.tallyway.runtime.text.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "submit",
    description = {
      "Take a signed amendment to the board, and wait until the nodes have learnt of it.",
      "It first checks that the nodes are ready. Anyone may run it, and it is safe to repeat."
    },
    footer = "  tallyway amend submit amendment.json --trust trust.json")
final class SubmitCommand extends Subcommand {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "The amendment. Copies that were signed separately are put together.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to keep trying. Default: 15")
  private int timeoutSeconds = 15;

  @Mixin private Target target = new Target();

  private record Report(Description amendment, List<String> notHeardFrom) {}

  @Override
  protected Exit run() throws InterruptedException {
    Countersigned amendment = AmendmentFile.read(files, target.trust());
    Optional<String> lacking = Signing.lacking(amendment, target.trust());
    if (lacking.isPresent()) {
      throw new Failure(
          Exit.REFUSED,
          "it is not signed yet",
          "It needs `tallyway amend sign` by " + lacking.get() + ".");
    }
    try (var loops = new EventLoops()) {
      var submitter = new AmendmentSubmitter(target.trust(), loops.newLoop("network"));
      switch (submitter.submit(amendment, Duration.ofSeconds(timeoutSeconds))) {
        case AmendmentSubmitter.Result.InForce(Enacted enacted, List<String> behind) -> {
          target.amendTrust(trust -> trust.amendedBy(submitter.trust().charter().amendments()));
          var description = Description.of(enacted, target.trust());
          report(
              new Report(description, behind),
              description.headline()
                  + (behind.isEmpty()
                      ? " Every node follows it."
                      : " These nodes will learn of it when they reach the board: "
                          + String.join(", ", behind)
                          + "."));
        }
        case AmendmentSubmitter.Result.NotReady(List<String> obstacles) ->
            throw new Failure(
                Exit.REFUSED,
                "it is not in force",
                Terminal.printable(String.join(" ", obstacles)) + " Then run this again.");
        case AmendmentSubmitter.Result.Refused(String why) ->
            throw new Failure(
                Exit.REFUSED,
                "it is refused: " + Terminal.printable(why),
                "Run `tallyway amend fetch`, and propose it again.");
        case AmendmentSubmitter.Result.Unknown(String why) ->
            throw new Failure(Exit.UNKNOWN, why, "See `tallyway status`, then run this again.");
      }
    }
    return Exit.DONE;
  }
}
