package org.tallyway.runtime;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps sealing, auditing, compiling and collecting off the processors that payments run on. Linux
 * often wakes a thread where its waker runs, and a payment then sits out that thread's whole turn.
 *
 * <p>The threads that may be {@link Polling} get most of the processors, and all others the first
 * few. Every process splits them alike, so nodes that share a machine keep out of each other's way
 * too. As soon as the others want over one processor between them, all threads may run anywhere. So
 * the split cannot starve a seal, or cap the rate.
 */
public final class ProcessorSplit {
  /** A quarter of the processors, on a machine that has plenty. */
  public static final int USUAL_BACKGROUND =
      Runtime.getRuntime().availableProcessors() >= 16
          ? Runtime.getRuntime().availableProcessors() / 4
          : 0;

  private static final boolean POSSIBLE = Files.isReadable(Path.of("/proc/thread-self/schedstat"));

  static final Duration PERIOD = Duration.ofMillis(500);

  private static final Set<Integer> PAYING = ConcurrentHashMap.newKeySet();

  private final int starter = LinuxThreads.current();
  private final BitSet all = LinuxThreads.processorsOf(starter);
  private final BitSet background = new BitSet();
  private final BitSet payments = (BitSet) all.clone();
  private Map<Integer, Placed> placed = Map.of();

  private record Placed(long wantedNanos, BitSet processors) {}

  ProcessorSplit(int backgroundProcessors) {
    all.stream().limit(backgroundProcessors).forEach(background::set);
    payments.andNot(background);
  }

  /**
   * Splits for the rest of this process's life, if it runs on Linux and both sides would get a
   * processor. The calling thread is left alone. Others then count fewer available processors, so
   * size all pools first.
   */
  public static void start(int backgroundProcessors) {
    if (backgroundProcessors > 0
        && backgroundProcessors < Runtime.getRuntime().availableProcessors()
        && POSSIBLE) {
      var split = new ProcessorSplit(backgroundProcessors);
      Thread.ofPlatform().daemon().name("processor-split").start(split::reviewForever);
    }
  }

  /** Counts the calling thread among those that payments wait for. */
  static void notePaying() {
    if (POSSIBLE) {
      PAYING.add(LinuxThreads.current());
    }
  }

  private void reviewForever() {
    while (true) {
      review(LinuxThreads.all());
      LockSupport.parkNanos(PERIOD.toNanos());
    }
  }

  /** Places these threads, by what they did since the last review. */
  void review(int... threads) {
    var wanted = new HashMap<Integer, Long>();
    long backgroundNanos = 0;
    for (int thread : threads) {
      long nanos = LinuxThreads.wantedNanos(thread);
      wanted.put(thread, nanos);
      Placed before = placed.get(thread);
      if (!PAYING.contains(thread)) {
        backgroundNanos += Math.max(0, nanos - (before == null ? 0 : before.wantedNanos()));
      }
    }
    boolean busy = backgroundNanos > PERIOD.toNanos();

    var next = new HashMap<Integer, Placed>();
    wanted.forEach(
        (thread, nanos) -> {
          BitSet processors =
              busy || thread == starter ? all : PAYING.contains(thread) ? payments : background;
          Placed before = placed.get(thread);
          if (before == null || !before.processors().equals(processors)) {
            LinuxThreads.runOn(thread, processors);
          }
          next.put(thread, new Placed(nanos, processors));
        });
    placed = next;
  }
}
