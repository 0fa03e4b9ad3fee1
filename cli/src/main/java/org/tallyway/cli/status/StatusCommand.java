package org.tallyway.cli.status;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Locale;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = {
      "Show the bond, windows, audit lag and node health, and what to do about any fault.",
      "It needs only the trust file, and exits with 1 if something is wrong."
    },
    footer = "  tallyway status --trust trust.json")
public final class StatusCommand extends Subcommand {
  private static final double MS_PER_SECOND = 1000;

  @Mixin private Target target = new Target();

  private record Report(boolean healthy, @JsonUnwrapped Survey survey, List<String> problems) {}

  @Override
  protected Exit run() {
    Trust trust = target.currentTrust();
    Survey survey;
    try (var network = new Network(() -> trust)) {
      survey = Survey.take(trust, network);
    }
    List<String> problems = Advice.on(survey);
    if (json) {
      printJson(new Report(problems.isEmpty(), survey, problems));
    } else {
      print(survey);
      out().println();
      (problems.isEmpty() ? List.of("Nothing needs attention.") : problems).forEach(out()::println);
    }
    return problems.isEmpty() ? Exit.DONE : Exit.REFUSED;
  }

  private void print(Survey survey) {
    row("fingerprint", "%s", survey.fingerprint());
    Survey.Board board = survey.board();
    if (board != null) {
      row(
          "operator",
          "%s, bond %d, convictions %d, open demands %d",
          board.standing(),
          board.bond(),
          board.convictions(),
          board.openDemands());
      row(
          "certified",
          "height %d, board time %.1f s",
          board.height(),
          board.timeMs() / MS_PER_SECOND);
    }
    for (Survey.Lane lane : survey.lanes()) {
      Long dueInMs = lane.sealDueInMs();
      String due =
          dueInMs == null
              ? ""
              : String.format(Locale.ROOT, " (seal due in %.1f s)", dueInMs / MS_PER_SECOND);
      row(
          "lane " + lane.lane(),
          "%d decisions in %d sealed windows, %d open%s, audit lag %.1f s",
          lane.decisions(),
          lane.sealedWindows(),
          lane.openWindows(),
          due,
          lane.auditLagMs() / MS_PER_SECOND);
    }
    for (Role role : Role.values()) {
      List<Survey.NodeHealth> nodes =
          survey.nodes().stream().filter(node -> node.role() == role).toList();
      List<String> leaders =
          nodes.stream().filter(Survey.NodeHealth::leader).map(Survey.NodeHealth::name).toList();
      if (!nodes.isEmpty()) {
        row(
            role.label(),
            "%d of %d ready%s",
            nodes.stream().filter(Survey.NodeHealth::ready).count(),
            nodes.size(),
            leaders.isEmpty() ? "" : ", led by " + String.join(", ", leaders));
      }
    }
    long rolled =
        survey.nodes().stream().filter(node -> node.detail().equals(Survey.UNFINISHED)).count();
    if (rolled > 0) {
      long all = survey.nodes().stream().filter(node -> node.role().isUpgradedTogether()).count();
      row(
          "upgrade",
          "%d of %d nodes run a later release, and wait for `tallyway upgrade finish`",
          rolled,
          all);
    }
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void row(String label, String format, Object... values) {
    out().printf("%-12s %s%n", label, String.format(Locale.ROOT, format, values));
  }
}
