package org.tallyway.e2e;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.tallyway.sandbox.cluster.LocalNode;

/** Asks Linux what the nodes' loops are doing, so that a slow payment can name its cause. */
final class LoopSampler implements AutoCloseable {
  private static final long PERIOD_MILLIS = 25;
  private static final String IDLE = "idle";

  private final Map<String, Path> loops = new HashMap<>();
  private final NavigableMap<Long, List<Sample>> rounds = new ConcurrentSkipListMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  private record Sample(String loop, String state, long queuedMillis) {}

  LoopSampler(List<LocalNode> nodes) throws IOException {
    for (LocalNode node : nodes) {
      Path tasks = Path.of("/proc/" + node.process().orElseThrow().pid() + "/task");
      try (DirectoryStream<Path> threads = Files.newDirectoryStream(tasks)) {
        for (Path thread : threads) {
          String name = read(thread.resolve("comm"), "");
          if (name.equals("main-loop") || name.contains("front")) {
            // A native thread takes the name of the loop that started it, and is listed later.
            loops.putIfAbsent(node.node().name() + " " + name, thread);
          }
        }
      }
    }
    var _ = timer.scheduleWithFixedDelay(this::sample, 0, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * A line for each loop that was not idle in a quarter of the samples. Missing samples mean that
   * the test's own process stood still.
   */
  String since(long nanoTime) {
    var byLoop = new TreeMap<String, List<Sample>>();
    List<List<Sample>> taken = List.copyOf(rounds.tailMap(nanoTime).values());
    taken.stream()
        .flatMap(List::stream)
        .forEach(each -> byLoop.computeIfAbsent(each.loop, _ -> new ArrayList<>()).add(each));
    long due = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanoTime) / PERIOD_MILLIS;
    var report = new StringBuilder("  %d of %d samples taken%n".formatted(taken.size(), due));
    byLoop.forEach(
        (loop, samples) -> {
          var states = new TreeMap<String, Integer>();
          samples.forEach(each -> states.merge(each.state, 1, Integer::sum));
          if (4 * states.getOrDefault(IDLE, 0) <= 3 * samples.size()) {
            long queued = samples.getLast().queuedMillis - samples.getFirst().queuedMillis;
            report.append("  %s: %s, %d ms without a processor%n".formatted(loop, states, queued));
          }
        });
    return report.toString();
  }

  private void sample() {
    List<Sample> round = new ArrayList<>();
    loops.forEach(
        (loop, thread) -> {
          String queuedNanos = read(thread.resolve("schedstat"), "0 0 0").split(" ", 3)[1];
          round.add(
              new Sample(
                  loop,
                  stateOf(read(thread.resolve("wchan"), "gone")),
                  TimeUnit.NANOSECONDS.toMillis(Long.parseLong(queuedNanos))));
        });
    rounds.put(System.nanoTime(), round);
  }

  private static String stateOf(String kernelFunction) {
    if (kernelFunction.contains("poll")) {
      return IDLE;
    }
    if (kernelFunction.contains("futex")) {
      return "collector or lock";
    }
    return kernelFunction.equals("0") ? "busy" : kernelFunction;
  }

  private static String read(Path file, String ifEnded) {
    try {
      return Files.readString(file).strip();
    } catch (IOException ended) {
      return ifEnded;
    }
  }

  @Override
  public void close() {
    timer.close();
  }
}
