package org.tallyway.replication.bench;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.ceremony.Seat;
import org.tallyway.ceremony.Terms;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.replication.GroupMarker;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.store.FileTrees;

/**
 * Measures commit latency and failover on three processes, over mutual TLS with every entry synced.
 * {@code scripts/bench-replication} runs it.
 */
public final class ReplicationBench implements AutoCloseable {
  private static final List<String> GROUP = List.of("log-0-a", "log-0-b", "log-0-c");
  private static final int FAILOVERS = 10;
  private static final long STATE_BYTES = 2L << 30;
  private static final long TEN_YEARS_BYTES = 1_750_000_000_000L;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private record Line(String node, String text, long nanos) {}

  private final Path directory;
  private final Map<String, Process> processes = new TreeMap<>();
  private final BlockingQueue<Line> lines = new LinkedBlockingQueue<>();
  private String leader = "";

  private ReplicationBench(Path directory, int basePort) {
    this.directory = directory;
    List<String> names = new ArrayList<>(GROUP);
    IntStream.range(0, 7).forEach(i -> names.add("board-" + i));
    names.addAll(List.of("ledger-0-a", "gateway-0", "watch-0"));
    List<Seat> seats = new ArrayList<>();
    for (String name : names) {
      int port = basePort + 2 * seats.size();
      seats.add(Seat.of(name, new Address("127.0.0.1", port), port + 1));
    }
    Rehearsal.run(directory, seats, Terms.standard(Timing.DEFAULT), GroupMarker::write);
  }

  /**
   * Takes an empty directory and a free port, then any of "latency", "bulk", "flood", "copy",
   * "old-copy", "KILL", "STOP" and "TERM".
   */
  public static void main(String[] args) throws IOException, InterruptedException {
    try (var bench = new ReplicationBench(Path.of(args[0]), Integer.parseInt(args[1]))) {
      for (String node : GROUP) {
        bench.start(node);
      }
      bench.leader = bench.await("leading").node();
      for (String part : List.of(args).subList(2, args.length)) {
        bench.run(part);
      }
    }
  }

  @Override
  public void close() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  private void run(String part) throws IOException, InterruptedException {
    switch (part) {
      case "latency" -> {
        load("warm-up", 20_000, 200, 8);
        for (int i = 0; i < 3; i++) {
          load("6,000/s of 200 B", 6_000, 200, 10);
        }
        load("60,000/s of 200 B", 60_000, 200, 10);
      }
      case "bulk" -> {
        load("150 MB/s in 50 kB", 3_000, 50_000, 10);
        load("150 MB/s in 1 MB", 150, 1_000_000, 10);
      }
      case "flood" -> {
        load("400 MB/s in 50 kB", 8_000, 50_000, 5);
        load("1,000 MB/s in 1 MB", 1_000, 1_000_000, 5);
      }
      case "copy" -> copy();
      case "old-copy" -> oldCopy();
      case "KILL", "STOP", "TERM" -> failover(part);
      default -> throw new IllegalArgumentException("there is no part called " + part);
    }
  }

  private void load(String label, int rate, int itemBytes, int seconds)
      throws IOException, InterruptedException {
    var orders = process(leader).outputWriter();
    orders.write(rate + " " + itemBytes + " " + seconds + "\n");
    orders.flush();
    IO.println("%-20s %s".formatted(label, await("result").text()));
  }

  /** Empties a follower, and loads the group while that copies a large state. */
  private void copy() throws IOException, InterruptedException {
    String victim = emptyAFollower(STATE_BYTES);
    long started = System.nanoTime();
    start(victim);
    load("6,000/s during a copy", 6_000, 200, 9);
    IO.println(
        "2 GiB copied, serving after "
            + TimeUnit.NANOSECONDS.toMillis(await("serving").nanos() - started)
            + " ms");
  }

  /** Times a few seconds of the copy of ten years' state, and ends the follower. */
  private void oldCopy() throws IOException, InterruptedException {
    // A follower that the log can refill copies nothing.
    load("outrunning the log", 100, 1_000_000, 6);
    load("6,000/s before it", 6_000, 200, 5);
    String victim = emptyAFollower(TEN_YEARS_BYTES);
    start(victim);
    Path copy = new StateDirectories(dataDir(victim)).incoming().resolve(BenchNode.BALLAST);
    Thread.sleep(Duration.ofSeconds(6));
    long before = Files.size(copy);
    long started = System.nanoTime();
    load("6,000/s during a copy", 6_000, 200, 4);
    double bytesPerSecond =
        (Files.size(copy) - before) * 1e9 / (double) (System.nanoTime() - started);
    IO.println(
        "%.0f MB/s, so ten years take %.0f minutes"
            .formatted(bytesPerSecond / 1e6, TEN_YEARS_BYTES / bytesPerSecond / 60));
    process(victim).destroyForcibly().waitFor();
  }

  /** The state is a file of holes, so the donor's disk is not read. */
  private String emptyAFollower(long stateBytes) throws IOException, InterruptedException {
    String victim = GROUP.stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    process(victim).destroyForcibly().waitFor();
    for (String node : GROUP) {
      Path ballast = new StateDirectories(dataDir(node)).live().resolve(BenchNode.BALLAST);
      try (var file =
          FileChannel.open(ballast, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        file.write(ByteBuffer.allocate(1), stateBytes - 1);
      }
    }
    FileTrees.delete(dataDir(victim));
    return victim;
  }

  private Path dataDir(String node) {
    return NodeConfig.load(PartyDirectory.within(directory, Rehearsal.OPERATOR), node).dataDir();
  }

  /** Times from the signal until another node leads, which it does once it has committed. */
  private void failover(String signal) throws IOException, InterruptedException {
    List<Long> millis = new ArrayList<>();
    for (int i = 0; i < FAILOVERS; i++) {
      Thread.sleep(Duration.ofSeconds(1));
      String victim = leader;
      signal(signal, victim);
      long signalled = System.nanoTime();
      Line led = await("leading");
      leader = led.node();
      millis.add(TimeUnit.NANOSECONDS.toMillis(led.nanos() - signalled));
      if (signal.equals("STOP")) {
        signal("CONT", victim);
      } else {
        process(victim).waitFor();
        start(victim);
        await("serving");
      }
    }
    IO.println("%-20s %s ms".formatted("SIG" + signal, millis.stream().sorted().toList()));
  }

  private void signal(String signal, String node) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process(node).pid()).start().waitFor();
  }

  private void start(String node) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-Xms192m",
                "-Xmn128m",
                "-XX:ParallelGCThreads=4",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                BenchNode.class.getName(),
                PartyDirectory.within(directory, Rehearsal.OPERATOR).root().toString(),
                node)
            .redirectError(
                ProcessBuilder.Redirect.appendTo(directory.resolve(node + ".log").toFile()))
            .start();
    processes.put(node, process);
    Thread.ofPlatform()
        .daemon()
        .start(
            () ->
                process
                    .inputReader()
                    .lines()
                    .forEach(text -> lines.add(new Line(node, text, System.nanoTime()))));
  }

  private Process process(String node) {
    return Objects.requireNonNull(processes.get(node));
  }

  private Line await(String word) throws InterruptedException {
    while (true) {
      Line line =
          Objects.requireNonNull(
              lines.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS), "no node said " + word);
      if (line.text().startsWith(word)) {
        return line;
      }
      if (line.text().equals("leading")) {
        IO.println("an election that nobody asked for");
        leader = line.node();
      }
    }
  }
}
