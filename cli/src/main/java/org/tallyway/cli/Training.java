package org.tallyway.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.tallyway.cli.deploy.Roles;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.ceremony.Terms;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.sandbox.cluster.Hosts;
import org.tallyway.sandbox.cluster.LocalCluster;
import org.tallyway.sandbox.cluster.Shape;
import org.tallyway.sandbox.cluster.Throwaway;

/** The run from which Java builds its class cache: it loads what real runs will load. */
public final class Training {
  private static final PrintWriter NOWHERE = new PrintWriter(Writer.nullWriter());
  private static final String CLASS = ".class";
  private static final String PATIENCE = "--timeout=10";
  private static final String DECISION =
      """
      {"id":"1","worker":"1","kind":"pay","amount_minor":1,"currency":"EUR","bank":"bank-0","account":"1"}
      """;

  private Training() {}

  /** Takes an empty directory. The caller deletes it afterwards, when no thread can write to it. */
  public static void main(String[] args) throws Exception {
    loadOwnClasses();
    Main.run(NOWHERE, NOWHERE, "--help");
    for (Commands.Entry entry : Commands.all()) {
      Main.run(NOWHERE, NOWHERE, entry.name(), "--help");
    }
    runSmallDeployment(Path.of(args[0]));
    System.exit(0);
  }

  private static void loadOwnClasses() throws IOException, ClassNotFoundException {
    try (var jar = new JarFile(System.getProperty("java.class.path"))) {
      for (String file : jar.stream().map(JarEntry::getName).toList()) {
        if (file.startsWith("org/tallyway/") && file.endsWith(CLASS)) {
          String name = file.substring(0, file.length() - CLASS.length()).replace('/', '.');
          Class.forName(name, false, Training.class.getClassLoader());
        }
      }
    }
  }

  /** Starts every role in this process, on loopback, and uses them as a user would. */
  private static void runSmallDeployment(Path directory) throws Exception {
    var shape = new Shape(Throwaway.freePorts(), 1, 1, 1, 1);
    Deque<AutoCloseable> opened = new ArrayDeque<>();
    for (Node node :
        LocalCluster.create(directory, shape, Hosts.LOOPBACK, Terms.standard(Timing.DEFAULT))
            .nodes()) {
      var context =
          new NodeContext(
              NodeConfig.load(PartyDirectory.within(directory, node.party()), node.name()));
      opened.push(context);
      opened.push(Roles.start(context));
    }
    payAndCheck(directory);
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  /** A command that fails here only leaves its classes out of the cache. */
  private static void payAndCheck(Path directory) throws IOException {
    Path decisions = Files.writeString(directory.resolve("decisions"), DECISION);
    Path receipts = run(directory, "decide", decisions.toString(), PATIENCE);
    run(directory, "pay", receipts.toString(), PATIENCE);
    run(directory, "prove", receipts.toString(), PATIENCE);
    String passbook = Files.readString(run(directory, "passbook", "--bank=bank-0", "--account=1"));
    String opener = "--passbook=" + passbook.lines().findFirst().orElse("");
    run(directory, "statement", opener);
    run(directory, "verify", run(directory, "statement", opener, "--json").toString());
    run(directory, "status");
  }

  /** Returns the file that holds the command's output. */
  private static Path run(Path directory, String... args) throws IOException {
    Path output = directory.resolve(args[0] + ".out");
    try (var out = new PrintWriter(Files.newBufferedWriter(output))) {
      Main.run(
          out,
          NOWHERE,
          Stream.concat(Stream.of(args), Stream.of("--dir=" + directory)).toArray(String[]::new));
    }
    return output;
  }
}
