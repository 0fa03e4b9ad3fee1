package org.tallyway.cli.stores;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.objects.StorePlan;
import org.tallyway.objects.StoreUrl;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "set",
    description = {
      "Have every lane keep its closed history in these S3 buckets. Give the whole list each time.",
      "A store that is removed gets nothing new, and is still read until the others have its objects."
    },
    footer = "  tallyway stores set https://s3.one.example/log https://s3.two.example/log")
final class StoresSetCommand extends Subcommand {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Parameters(paramLabel = "URL", description = "https://HOST:PORT/BUCKET")
  private List<String> urls = new ArrayList<>();

  // It frees about 200 bytes a decision on each node. It is off because old history then depends
  // on the stores. Turn it on before the disks fill. See journal/object-stores.md.
  @Option(
      names = "--drop-local-copies",
      description = "Have each node delete its own copy of what it has read back from every store.")
  private boolean dropLocalCopies;

  @Option(names = "--none", description = "Use no store: each node fetches all history back.")
  private boolean none;

  @Option(
      names = "--remove",
      paramLabel = "URL",
      description = "A store in use that the list leaves out on purpose. Once for each.")
  private List<String> removed = new ArrayList<>();

  @Mixin private Target target = new Target();

  @Override
  protected Exit run() throws InterruptedException {
    if (urls.isEmpty() != none) {
      throw new Failure(Exit.USAGE, "it takes either URLs or --none", "Give one of the two.");
    }
    StorePlan plan = LogStores.planOf(urls, dropLocalCopies);
    List<String> places =
        LogStores.planOf(removed, false).stores().stream().map(StoreUrl::place).toList();
    try (var network = new Network(target::trust)) {
      new LogStores(network.http(), target.urls(Role.LOG), target.token(Token.LOG))
          .set(plan, store -> none || places.contains(store.place()), PATIENCE);
    }
    report(
        Map.of("stores", urls, "drop_local_copies", dropLocalCopies),
        "The log has taken the change. `tallyway stores show` says how far each node has come.");
    return Exit.DONE;
  }
}
