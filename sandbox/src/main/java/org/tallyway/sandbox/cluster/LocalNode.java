package org.tallyway.sandbox.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeLock;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;

/** One node of a sandbox deployment, and the process that runs it, whoever started that. */
public final class LocalNode {
  private static final int LOG_TAIL_BYTES = 1500;

  private final Path deployment;
  private final Node node;
  private final List<String> command;
  private @Nullable Process started;

  LocalNode(Path deployment, Node node, Path launcher, boolean crooked) {
    this.deployment = deployment;
    this.node = node;
    String verb = crooked && node.role() == Role.LOG ? "crooked-log" : "node";
    command = List.of(launcher.toString(), verb, node.name(), "--dir", files().root().toString());
  }

  public Node node() {
    return node;
  }

  public PartyDirectory files() {
    return PartyDirectory.within(deployment, node.party());
  }

  public List<String> command() {
    return command;
  }

  public Path logFile() {
    return deployment.resolve("logs").resolve(node.name() + ".log");
  }

  public Optional<ProcessHandle> process() {
    return started != null && started.isAlive()
        ? Optional.of(started.toHandle())
        : NodeLock.holder(files(), node.name());
  }

  public boolean running() {
    return process().isPresent();
  }

  /** Starts its process, which outlives this one. */
  public void start() throws IOException {
    launch(command);
  }

  /** Starts another of the launcher's programs in this node's place. */
  public void startAs(String verb, List<String> options) throws IOException {
    List<String> other = new ArrayList<>(command);
    other.set(1, verb);
    other.addAll(options);
    launch(other);
  }

  private void launch(List<String> arguments) throws IOException {
    started = launch(arguments, deployment, logFile());
  }

  static Process launch(List<String> arguments, Path deployment, Path logFile) throws IOException {
    PrivateFiles.createDirectory(deployment.resolve("logs"));
    Process started =
        new ProcessBuilder(arguments)
            .directory(deployment.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .start();
    started.getOutputStream().close();
    return started;
  }

  /** Fails, with the end of its log, if the process that {@link #start} made has ended. */
  void requireStillRunning() throws IOException {
    if (started != null && !started.isAlive()) {
      throw new ClusterException(
          node.name()
              + " stopped. The end of "
              + logFile()
              + ":\n"
              + logTail()
              + "\nOther nodes may be running",
          "Put that right and run `tallyway up` again, or stop them with `tallyway down`.");
    }
  }

  private String logTail() throws IOException {
    try (RandomAccessFile log = new RandomAccessFile(logFile().toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(log.length(), LOG_TAIL_BYTES)];
      log.seek(log.length() - tail.length);
      log.readFully(tail);
      return new String(tail, UTF_8).strip().indent(2).stripTrailing();
    }
  }
}
