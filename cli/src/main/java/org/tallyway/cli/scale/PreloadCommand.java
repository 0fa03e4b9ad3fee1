package org.tallyway.cli.scale;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallyway.ceremony.Terms;
import org.tallyway.cli.local.ClusterOptions;
import org.tallyway.cli.local.ShapeOptions;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.sandbox.cluster.Hosts;
import org.tallyway.sandbox.cluster.LocalCluster;
import org.tallyway.sandbox.cluster.Shape;
import org.tallyway.sandbox.scale.preload.History;
import org.tallyway.sandbox.scale.preload.Preload;
import org.tallyway.sandbox.scale.preload.SeededStore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "preload",
    description = {
      "Create a local cluster that already has a long history. It starts nothing.",
      "Every decision is complete. The objects are deleted, since `scale stores` makes them again."
    },
    footer = "  tallyway scale preload --leaves 100000000")
final class PreloadCommand extends Subcommand {
  /** As in ten years of 200 million accounts. */
  private static final int LEAVES_PER_SUBJECT = 750;

  @Option(
      names = "--leaves",
      required = true,
      paramLabel = "N",
      description = "Decisions, in all lanes together.")
  private long leaves;

  @Option(
      names = "--subjects",
      paramLabel = "N",
      description = "Accounts. Each lane has them all. Default: 1 for 750 leaves")
  private @Nullable Integer subjects;

  // It gives the nodes objects to upload. It is off because a billion decisions would take 230 GB.
  // Turn it on to test real stores. See journal/seeded-log.md.
  @Option(
      names = "--keep-objects",
      description =
          "Leave the objects in the nodes' folders, at 230 bytes a decision, and set no stores.")
  private boolean keepObjects;

  @Option(
      names = "--store-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The two machines that will run `scale stores`. Default: this one")
  private List<String> storeHosts = List.of("127.0.0.1", "127.0.0.1");

  @Option(
      names = "--tables-in",
      paramLabel = "DIR",
      description = "For passing tables, of 8 bytes a decision and 32 an account. Default: --dir")
  private @Nullable Path tablesIn;

  @Mixin private ShapeOptions shape = new ShapeOptions();
  @Mixin private ClusterOptions where = new ClusterOptions();

  @Override
  protected Exit run() throws IOException {
    boolean founded = LocalCluster.exists(where.dir());
    History history =
        history(
            founded ? where.openAllMachines().trust().lanes() : shape.over(Shape.DEFAULT).lanes());
    if (storeHosts.size() != SeededStore.NUMBERS.size()) {
      throw new Failure(Exit.USAGE, "there are two test stores", "Give --store-hosts two hosts.");
    }
    if (!founded) {
      LocalCluster.create(
          where.dir(), shape.over(Shape.DEFAULT), Hosts.LOOPBACK, Terms.standard(Timing.DEFAULT));
    }
    var plan =
        new Preload.Plan(
            history, keepObjects, storeHosts, Objects.requireNonNullElse(tablesIn, where.dir()));
    Preload.Built built =
        new Preload(where.openAllMachines(), plan, err()::println).run(where.dir());
    report(
        built,
        built.text()
            + (keepObjects
                ? "\nStart it with `tallyway up`."
                : "\nRun `tallyway scale stores &`, and then `tallyway up`."));
    return Exit.DONE;
  }

  private History history(int lanes) {
    try {
      return new History(
          Math.ceilDiv(leaves, lanes * History.PER_WINDOW) * History.PER_WINDOW,
          Objects.requireNonNullElse(
              subjects, Math.clamp(leaves / LEAVES_PER_SUBJECT, 1, Integer.MAX_VALUE)));
    } catch (InvalidException impossible) {
      throw new Failure(Exit.USAGE, String.valueOf(impossible.getMessage()), "Give other sizes.");
    }
  }
}
