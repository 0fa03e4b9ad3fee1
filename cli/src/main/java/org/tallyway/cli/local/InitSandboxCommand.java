package org.tallyway.cli.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.tallyway.ceremony.Terms;
import org.tallyway.cli.deploy.Deadlines;
import org.tallyway.cli.shell.Directory;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Trust;
import org.tallyway.sandbox.cluster.Hosts;
import org.tallyway.sandbox.cluster.LocalCluster;
import org.tallyway.sandbox.cluster.Shape;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "sandbox",
    description = {
      "Lay a trial deployment out over several machines.",
      "One directory holds every party's keys and a sandbox bank, so it is for trials only.",
      "Copy it to each machine before anything starts, and run `tallyway up --host HOST` there."
    },
    footer = "  tallyway init sandbox --hosts a,b,c --place gateway=d,e")
public final class InitSandboxCommand extends Subcommand {
  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "The machines that take nodes in turn.")
  private List<String> hosts = new ArrayList<>();

  @Mixin private Places places = new Places();

  @Mixin private ShapeOptions shape = new ShapeOptions();
  @Mixin private ContractOption contract = new ContractOption();
  @Mixin private Deadlines deadlines = new Deadlines();
  @Mixin private Directory directory = new Directory();

  @Override
  protected Exit run() throws IOException {

    Trust trust;
    try {
      trust =
          LocalCluster.create(
              directory.dir(),
              shape.over(Shape.DEFAULT),
              new Hosts(hosts, places.byRole()),
              Terms.standard(deadlines.over(Timing.DEFAULT)));
    } catch (IllegalArgumentException e) {
      throw new Failure(
          Exit.USAGE, String.valueOf(e.getMessage()), "Give each host as a name or an IP address.");
    }
    contract.setInNew(directory.dir(), trust);
    Map<String, List<String>> layout =
        trust.nodes().stream()
            .collect(
                Collectors.groupingBy(
                    node -> node.httpAddress().host(),
                    TreeMap::new,
                    Collectors.mapping(Node::name, Collectors.toList())));
    report(
        layout,
        layout.entrySet().stream()
                .map(host -> host.getKey() + ": " + String.join(" ", host.getValue()) + "\n")
                .collect(Collectors.joining())
            + "Copy "
            + directory.dir()
            + " to each, keeping its modes, and run `tallyway up --host HOST` there.");
    return Exit.DONE;
  }
}
