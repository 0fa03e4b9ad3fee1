package org.tallyway.cli;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.tallyway.ceremony.BankContract;
import org.tallyway.ceremony.Terms;
import org.tallyway.cli.deploy.Roles;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.RunningNode;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.sandbox.cluster.Hosts;
import org.tallyway.sandbox.cluster.LocalCluster;
import org.tallyway.sandbox.cluster.Shape;
import org.tallyway.sandbox.cluster.Throwaway;

/** The run from which Java builds the nodes' class caches: it loads what real runs will load. */
public final class Training {
  private static final String CLASS = ".class";

  private Training() {}

  /**
   * Takes an empty directory, and then any command to run against the deployment made there. The
   * caller deletes the directory afterwards, when no thread can write to it.
   */
  public static void main(String[] args) throws Exception {
    loadOwnClasses();
    System.exit(runSmallDeployment(Path.of(args[0]), List.of(args).subList(1, args.length)));
  }

  private static void loadOwnClasses() throws IOException, ClassNotFoundException {
    URL product = Training.class.getProtectionDomain().getCodeSource().getLocation();
    try (var jar = new JarFile(new File(URI.create(product.toString())))) {
      for (String file : jar.stream().map(JarEntry::getName).toList()) {
        if (file.startsWith("org/tallyway/") && file.endsWith(CLASS)) {
          String name = file.substring(0, file.length() - CLASS.length()).replace('/', '.');
          Class.forName(name, false, Training.class.getClassLoader());
        }
      }
    }
  }

  /** Starts every role in this process, on loopback, and uses them as a user would. */
  private static int runSmallDeployment(Path directory, List<String> client) throws Exception {
    var shape = new Shape(Throwaway.freePorts(), 1, 2, 1, 1);
    Trust trust =
        LocalCluster.create(directory, shape, Hosts.LOOPBACK, Terms.standard(Timing.DEFAULT));
    BankContract.KEYS.setIn(directory, trust);
    new HeadStart(List.of("node")).finish();
    Map<Node, Started> started = new LinkedHashMap<>();
    trust.nodes().forEach(node -> started.put(node, start(directory, node)));
    ClientTraining.payAndCheck(directory);
    int code = client.isEmpty() ? 0 : new ProcessBuilder(client).inheritIO().start().waitFor();
    // A start that matters finds a log to read and to apply again, and then meets repeats.
    List<Node> lane = trust.nodes(Role.LOG);
    lane.forEach(node -> Objects.requireNonNull(started.remove(node)).close());
    lane.forEach(node -> started.put(node, start(directory, node)));
    ClientTraining.payAgain(directory);
    List.copyOf(started.values()).reversed().forEach(Started::close);
    return code;
  }

  private record Started(NodeContext context, RunningNode node) {
    void close() {
      node.close();
      context.close();
    }
  }

  private static Started start(Path directory, Node node) {
    var context =
        new NodeContext(
            NodeConfig.load(PartyDirectory.within(directory, node.party()), node.name()));
    return new Started(context, Roles.start(context));
  }
}
