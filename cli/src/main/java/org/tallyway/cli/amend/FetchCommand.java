package org.tallyway.cli.amend;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.amend.AmendmentSubmitter;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.config.Trust;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "fetch",
    description = {
      "List the board's amendments, and save them in your trust file.",
      "Nodes and verifiers follow amendments by themselves. Proposing and signing need this."
    },
    footer = "  tallyway amend fetch --trust trust.json")
final class FetchCommand extends Subcommand {
  private static final String MAY_BE_BEHIND =
      "\nThe board is out of reach, so later amendments may be missing. A new board node can start. Run this again once the board is back.";

  @Mixin private Target target = new Target();

  @Override
  protected Exit run() {
    boolean certified;
    try (var loops = new EventLoops()) {
      Trust listed = target.trust();
      var board = new AmendmentSubmitter(listed, loops.newLoop("network"));
      // Catching up refuses a file whose amendments are not the board's, but asks only one node.
      certified = board.catchUp() && target.canvass().height().isPresent();
      Trust fetched =
          certified
              ? target.trust()
              : board
                  .recallSeatChange(listed)
                  .orElseThrow(
                      () ->
                          new Failure(
                              Exit.UNKNOWN,
                              "the board is out of reach",
                              "See `tallyway status`, then run this again."));
      if (!fetched.charter().equals(listed.charter())) {
        target.amendTrust(trust -> trust.amendedBy(fetched.charter().amendments()));
      }
    }
    Trust trust = target.trust();
    List<Description> all =
        trust.charter().amendments().stream().map(each -> Description.of(each, trust)).toList();
    report(
        Map.of("amendments", all, "up_to_date", certified),
        all.isEmpty()
            ? "The deployment is as it was founded."
            : all.stream()
                .map(Description::headline)
                .collect(Collectors.joining("\n", "", certified ? "" : MAY_BE_BEHIND)));
    return certified ? Exit.DONE : Exit.UNKNOWN;
  }
}
