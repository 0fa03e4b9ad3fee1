package org.tallyway.cli.stores;

import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.objects.PlaceReport;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.text.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "show",
    description = {
      "List the log's object stores, and how many objects each node misses in each place.",
      "It exits 0 only if every log node answers, has the same stores and misses nothing."
    },
    footer = "  tallyway stores show --dir operator")
final class StoresShowCommand extends Subcommand {
  @Mixin private Target target = new Target();

  private record Place(String place, long lacking, @Nullable String failure) {
    static Place read(JsonValue json) {
      return new Place(json.text("place"), json.number("lacking"), json.textOrNull("failure"));
    }

    String text() {
      return (place.equals(PlaceReport.LOCAL) ? "its folder" : "store " + place)
          + (" lacks " + lacking)
          + (failure == null ? "" : " and fails (" + Terminal.printable(failure) + ")");
    }
  }

  /** A node that gave no answer has no version. */
  private record NodeView(URI node, @Nullable Long version, List<Place> places) {
    boolean isCompleteAt(long newest) {
      return Objects.equals(version, newest)
          && !places.isEmpty()
          && places.stream().allMatch(place -> place.lacking() == 0 && place.failure() == null);
    }

    String text(long newest) {
      if (version == null) {
        return node + "  gives no answer";
      }
      return version < newest || places.isEmpty()
          ? node + "  is catching up, and cannot tell yet what it lacks"
          : node + "  " + places.stream().map(Place::text).collect(Collectors.joining(", "));
    }
  }

  private record Report(
      List<String> stores, boolean dropLocalCopies, boolean complete, List<NodeView> nodes) {}

  @Override
  protected Exit run() {
    List<JsonValue> answers = new ArrayList<>();
    List<NodeView> nodes = new ArrayList<>();
    try (var network = new Network(target::trust)) {
      var log = new LogStores(network.http(), target.urls(Role.LOG), target.token(Token.LOG));
      for (URI node : target.urls(Role.LOG)) {
        Optional<JsonValue> answer = log.viewOf(node);
        answer.ifPresent(answers::add);
        nodes.add(
            answer
                .map(
                    its ->
                        new NodeView(node, its.number("version"), its.list("places", Place::read)))
                .orElse(new NodeView(node, null, List.of())));
      }
    }
    JsonValue newest =
        answers.stream()
            .max(Comparator.comparingLong(answer -> answer.number("version")))
            .orElseThrow(
                () -> new Failure(Exit.UNKNOWN, "no log node answers", "Check `tallyway status`."));
    long version = newest.number("version");
    var report =
        new Report(
            newest.list("stores", JsonValue::text),
            newest.bool("drop_local_copies"),
            nodes.stream().allMatch(node -> node.isCompleteAt(version)),
            nodes);
    report(report, text(report, version));
    return report.complete() ? Exit.DONE : Exit.UNKNOWN;
  }

  private static String text(Report report, long version) {
    List<String> lines = new ArrayList<>();
    report.stores().forEach(url -> lines.add("store " + (lines.size() + 1) + "  " + url));
    lines.add(
        report.dropLocalCopies()
            ? "Each node drops its own copies once it has read them back."
            : "Each node keeps its own copies.");
    report.nodes().forEach(node -> lines.add(node.text(version)));
    return String.join("\n", lines);
  }
}
