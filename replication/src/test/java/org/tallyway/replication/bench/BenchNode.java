package org.tallyway.replication.bench;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.tallyway.replication.Batcher;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.Replica;
import org.tallyway.replication.Replications;
import org.tallyway.replication.StateMachine;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.store.FileWork;

/** One process of {@link ReplicationBench}: a real replica of a machine that does nothing. */
public final class BenchNode implements Replica.Listener {
  /** A file that stands in for a large state. */
  static final String BALLAST = "ballast";

  private static final class Idle implements StateMachine<Long> {
    private static final String FILE = "applied";
    private final Path directory;
    private long applied;

    Idle(Path directory) {
      this.directory = directory;
      if (Files.exists(directory.resolve(FILE))) {
        FileWork.orHalt(
            "open", () -> applied = Long.parseLong(Files.readString(directory.resolve(FILE))));
      }
    }

    @Override
    public long appliedIndex() {
      return applied;
    }

    @Override
    public Long apply(long index, byte[] command) {
      applied = index;
      return index;
    }

    @Override
    public CompletableFuture<Void> persist() {
      return save(directory);
    }

    @Override
    public CompletableFuture<Void> export(Path target) {
      if (Files.exists(directory.resolve(BALLAST))) {
        FileWork.orHalt(
            "link", () -> Files.createLink(target.resolve(BALLAST), directory.resolve(BALLAST)));
      }
      return save(target);
    }

    private CompletableFuture<Void> save(Path target) {
      String text = Long.toString(applied);
      return CompletableFuture.runAsync(
          () ->
              FileWork.orHalt(
                  "save",
                  () ->
                      Files.move(
                          Files.writeString(target.resolve("next"), text),
                          target.resolve(FILE),
                          StandardCopyOption.ATOMIC_MOVE)));
    }

    @Override
    public void close() {}
  }

  /** Items are the times at which they were due. It records how long each took. */
  private static final class Timing implements Batcher.Codec<Long, Long> {
    final int itemBytes;
    final long[] nanos;
    final CompletableFuture<Void> done = new CompletableFuture<>();
    int count;
    int commands;
    int failed;

    Timing(int itemBytes, int items) {
      this.itemBytes = itemBytes;
      nanos = new long[items];
    }

    @Override
    public int size(Long item) {
      return itemBytes;
    }

    @Override
    public byte[] encode(List<Long> items) {
      commands++;
      return new byte[items.size() * itemBytes];
    }

    @Override
    public void complete(List<Long> items, Outcome<Long> outcome) {
      failed += outcome instanceof Outcome.Applied ? 0 : items.size();
      long now = System.nanoTime();
      items.forEach(due -> nanos[count++] = now - due);
      if (count == nanos.length) {
        done.complete(null);
      }
    }

    String summary() {
      Arrays.sort(nanos);
      return "p50 %.3f  p90 %.3f  p99 %.3f  p99.9 %.3f  max %.3f ms;  %d commands, %d items failed"
          .formatted(
              millisAt(0.5),
              millisAt(0.9),
              millisAt(0.99),
              millisAt(0.999),
              millisAt(1),
              commands,
              failed);
    }

    private double millisAt(double quantile) {
      return (double) nanos[(int) (quantile * (nanos.length - 1))] / 1e6;
    }
  }

  /** Takes a party's directory and a node's name, then lines of "rate, bytes an item, seconds". */
  public static void main(String[] args) {
    Halt.install();
    var context = new NodeContext(NodeConfig.load(new PartyDirectory(Path.of(args[0])), args[1]));
    Replica<Long> replica =
        Replications.forNode(context, context.loop()).open(Idle::new, new BenchNode());
    Runtime.getRuntime().addShutdownHook(new Thread(replica::close));
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      int[] load = Stream.of(line.split(" ", -1)).mapToInt(Integer::parseInt).toArray();
      IO.println("result " + offer(context.loop(), replica, load[0], load[1], load[2]));
    }
  }

  @Override
  public void leadershipGained() {
    IO.println("leading");
  }

  @Override
  public void servingChanged(boolean serving) {
    IO.println(serving ? "serving" : "stopped");
  }

  /** Open loop: an item's wait counts from when it was due, however late it was offered. */
  private static String offer(
      Loop loop, Replica<Long> replica, int rate, int itemBytes, int seconds) {
    var timing = new Timing(itemBytes, rate * seconds);
    var batcher = new Batcher<>(loop, replica, Batcher.Limits.DEFAULT, timing);
    long start = System.nanoTime();
    for (long i = 0; i < timing.nanos.length; i++) {
      long due = start + TimeUnit.SECONDS.toNanos(i) / rate;
      while (System.nanoTime() - due < 0) {
        Thread.onSpinWait();
      }
      loop.execute(
          () -> {
            if (!batcher.offer(due)) {
              timing.complete(List.of(due), new Outcome.Unknown<>());
            }
          });
    }
    timing.done.join();
    return timing.summary();
  }
}
