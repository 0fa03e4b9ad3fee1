package org.tallyway.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.ceremony.Terms;
import org.tallyway.cli.deploy.Deadlines;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.stores.LogStores;
import org.tallyway.client.log.LogState;
import org.tallyway.objects.StorePlan;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import org.tallyway.sandbox.cluster.Growth;
import org.tallyway.sandbox.cluster.Hosts;
import org.tallyway.sandbox.cluster.LocalCluster;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shape;
import org.tallyway.sandbox.cluster.Shutdown;
import org.tallyway.sandbox.cluster.Startup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = {
      "Start a local cluster, creating it if need be.",
      "Every node is its own process. Run again, it starts only what is not running.",
      "Higher numbers of gateways, lanes, shards, banks or watch processes grow the cluster while it pays."
    },
    footer = "  tallyway up --gateways 10 --port 9000")
public final class UpCommand extends Subcommand {
  @Mixin private ShapeOptions shape = new ShapeOptions();
  @Mixin private ContractOption contract = new ContractOption();
  @Mixin private StoreOptions stores = new StoreOptions();
  @Mixin private Places places = new Places();
  @Mixin private Deadlines deadlines = new Deadlines();
  @Mixin private ClusterOptions where = new ClusterOptions();

  @Option(
      names = "--crooked",
      order = 10,
      negatable = true,
      description = "Run the sandbox's cheating log in place of the real one, from now on.")
  private @Nullable Boolean crooked;

  @Option(
      names = "--timeout",
      order = 60,
      paramLabel = "SECONDS",
      description = "Give up after this long with no progress. Default: 120")
  private int timeoutSeconds = 120;

  @Option(
      names = "--replace",
      order = 11,
      paramLabel = "NODE",
      description = "Give this board node's seat to a new party, while the cluster pays.")
  private @Nullable String leaver;

  @Option(
      names = "--index",
      order = 12,
      negatable = true,
      description =
          "Start the index for search, totals and export. Default: yes, though TALLYWAY_INDEX=false sets no new one up")
  private @Nullable Boolean indexed;

  private record Report(
      String fingerprint, int nodes, int started, boolean suspended, String dir) {}

  @Override
  protected Exit run() throws IOException, InterruptedException {
    Optional<StorePlan> plan = stores.plan();
    try (var _ = where.takeTurn()) {
      Growth growth = prepare(where.dir());
      // A cluster of release 0.1.0 lacks it.
      Rehearsal.handOverGatewayToken(where.dir());
      boolean cheating = chooseCrooked();
      int started = start(cheating);
      List<String> obstacles = List.of();
      while (growth.isUnfinished() && obstacles.isEmpty()) {
        try (var loops = new EventLoops()) {
          obstacles =
              growth.advance(loops.newLoop("growth"), where.open(cheating).whole(), patience());
        }
        started += start(cheating);
      }
      if (!obstacles.isEmpty()) {
        err()
            .println(
                "The cluster grows once this command has run on every machine. "
                    + String.join(" ", obstacles));
      }
      LocalCluster cluster = where.open(cheating);
      Trust trust = cluster.trust();
      boolean suspended;
      try (var network = new Network(() -> trust)) {
        if (plan.isPresent()) {
          useStores(plan.get(), cluster, network);
        }
        suspended =
            cluster.whole()
                && new Startup(cluster, network.loop(), network.http(), patience()).suspended();
        if (!cluster.whole() && Shutdown.keepsWindows(cluster)) {
          tellOfPause(Shutdown.undo(cluster, network.http()));
        }
      }
      if (suspended) {
        err().println("The operator is suspended, and issues nothing until `tallyway bond post`.");
      }
      report(
          new Report(
              trust.fingerprint(),
              cluster.nodes().size(),
              started,
              suspended,
              where.dir().toString()),
          """
          %d nodes are up, %d of them started now.
            log        %s
            gateway    %s
            dashboard  %s/dashboard
            files      %s"""
              .formatted(
                  cluster.nodes().size(),
                  started,
                  trust.nodes(Role.LOG).getFirst().url(),
                  trust.nodes(Role.GATEWAY).getFirst().url(),
                  trust.nodes(Role.WATCH).getFirst().url(),
                  where.dir()));
    }
    return Exit.DONE;
  }

  /** Returns how many nodes it started. */
  private int start(boolean cheating) throws IOException, InterruptedException {
    LocalCluster cluster = where.open(cheating);
    try (var network = new Network(cluster::trust)) {
      Optional<Process> index =
          Objects.requireNonNullElse(indexed, cluster.index().isUsual())
              ? cluster.index().start(cluster)
              : Optional.empty();
      int started = new Startup(cluster, network.loop(), network.http(), patience()).run();
      if (index.isPresent() && cluster.whole()) {
        cluster.index().await(index.get(), cluster, network.http());
      }
      return started;
    }
  }

  private void useStores(StorePlan plan, LocalCluster cluster, Network network)
      throws InterruptedException {
    if (cluster.nodes(Role.LOG).isEmpty()) {
      return;
    }
    StoreOptions.createBuckets(plan, err());
    String token =
        cluster.config(cluster.nodes(Role.LOG).getFirst().node()).tokens(Token.LOG).newest();
    new LogStores(
            network.http(),
            cluster.trust().group(Role.LOG, 0).stream().map(Node::url).toList(),
            token)
        .set(plan, _ -> false, patience());
  }

  private Duration patience() {
    return Duration.ofSeconds(timeoutSeconds);
  }

  private void tellOfPause(Optional<LogState> state) {
    if (state.isEmpty()) {
      err()
          .println(
              "Some log or board nodes are not up yet. If `down` paused the log, the last of their machines to come up ends that pause.");
    } else if (state.get().lanes().stream().anyMatch(LogState.LaneState::paused)) {
      err().println("The operator has paused the log. It issues nothing until `tallyway resume`.");
    }
  }

  private Growth prepare(Path dir) throws IOException {
    if (!LocalCluster.exists(dir)) {
      if (!places.byRole().isEmpty()) {
        throw new Failure(
            Exit.USAGE, "there is no cluster to grow", "Lay one out with `tallyway init sandbox`.");
      }
      Terms terms = Terms.standard(deadlines.over(Timing.DEFAULT));
      contract.setInNew(
          dir, LocalCluster.create(dir, shape.over(Shape.DEFAULT), Hosts.LOOPBACK, terms));
    }
    Trust trust = where.trustFor(places.byRole().values());
    Timing fixed = trust.genesis().timing();
    if (!deadlines.over(fixed).equals(fixed)) {
      throw new Failure(
          Exit.USAGE,
          "this cluster's genesis has other deadlines",
          "Leave those options out, or give another --dir.");
    }
    contract.requireIn(dir, trust);
    var growth = new Growth(dir, shape.over(Shape.of(trust)));
    growth.prepare(places.byRole());
    if (leaver != null) {
      growth.replace(leaver, where.open(false));
    }
    return growth;
  }

  private boolean chooseCrooked() {
    boolean before = LocalCluster.wasCrooked(where.dir());
    if (crooked == null || crooked == before) {
      return before;
    }
    if (where.open(before).nodes(Role.LOG).stream().anyMatch(LocalNode::running)) {
      throw new Failure(
          Exit.USAGE, "the other kind of log is running", "Run `tallyway down` first.");
    }
    return crooked;
  }
}
