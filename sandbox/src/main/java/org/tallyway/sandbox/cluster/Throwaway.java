package org.tallyway.sandbox.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.tallyway.runtime.store.FileTrees;

/**
 * A cluster in a temporary directory and on free ports, driven through the {@code tallyway} command
 * as a user would drive it. Closing it, or this process's exit, ends its nodes and deletes its
 * files.
 */
public final class Throwaway implements AutoCloseable {
  /**
   * The first and last port to choose from. Runs that are side by side each set their own. The
   * default is below the ports that systems hand to outgoing connections, which on some begin at
   * 16,384.
   */
  private static final String PORTS =
      System.getenv().getOrDefault("TALLYWAY_FREE_PORTS", "8000-15999");

  private static final int PORT_TRIES = 50;

  private final Path launcher;
  private final Path scratch;
  private final Shell shell;
  private final Thread atExit = new Thread(this::remove, "remove-cluster");

  /** Starts nothing yet. */
  public Throwaway(Path launcher) throws IOException {
    this.launcher = launcher;
    scratch = Files.createTempDirectory("tallyway-");
    shell = new Shell(launcher, scratch);
    Runtime.getRuntime().addShutdownHook(atExit);
  }

  /** The first of a thousand ports on which a default cluster's own are free just now. */
  public static int freePorts() {
    return onFreePorts(Shape.DEFAULT).port();
  }

  /** The same shape, moved to where its ports are free just now. */
  public static Shape onFreePorts(Shape shape) {
    int[] ends = Stream.of(PORTS.split("-", 2)).mapToInt(Integer::parseInt).toArray();
    for (int i = 0; i < PORT_TRIES; i++) {
      int port = RandomGenerator.getDefault().nextInt(ends[0], ends[1] + 2 - Shape.PORTS);
      if (Ports.allFree(shape.at(port).seats(Hosts.LOOPBACK))) {
        return shape.at(port);
      }
    }
    throw new ClusterException("no free ports were found in " + PORTS, "Stop some servers.");
  }

  /** Runs {@code tallyway up} with the given options, and fails unless it succeeds. */
  public Shell.Output up(String... options) throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of("up"));
    if (!LocalCluster.exists(dir()) && !List.of(options).contains("--port")) {
      arguments.addAll(List.of("--port", Integer.toString(freePorts())));
    }
    arguments.addAll(List.of(options));
    return shell.run(arguments).expect(0);
  }

  /** Runs commands in {@link #scratch}, where the cluster is the default {@code --dir}. */
  public Shell shell() {
    return shell;
  }

  /** For the caller's own files, which are deleted with the cluster. */
  public Path scratch() {
    return scratch;
  }

  public Path dir() {
    return scratch.resolve(".tallyway");
  }

  public LocalCluster cluster() {
    return new LocalCluster(dir(), launcher, LocalCluster.wasCrooked(dir()), null);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(atExit);
    remove();
  }

  private void remove() {
    shell.close();
    try {
      if (LocalCluster.exists(dir())) {
        Shutdown.kill(cluster());
      }
      FileTrees.delete(scratch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
