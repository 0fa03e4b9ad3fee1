package org.tallyway.cli;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.tallyway.ceremony.BankContract;
import org.tallyway.ceremony.Terms;
import org.tallyway.cli.deploy.Roles;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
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
    Deque<AutoCloseable> opened = new ArrayDeque<>();
    for (Node node : trust.nodes()) {
      var context =
          new NodeContext(
              NodeConfig.load(PartyDirectory.within(directory, node.party()), node.name()));
      opened.push(context);
      opened.push(Roles.start(context));
    }
    ClientTraining.payAndCheck(directory);
    int code = client.isEmpty() ? 0 : new ProcessBuilder(client).inheritIO().start().waitFor();
    for (AutoCloseable each : opened) {
      each.close();
    }
    return code;
  }
}
