package org.tallyway.log.ids.prints;

import java.util.concurrent.CompletableFuture;
import java.util.SplittableRandom;
import java.io.UncheckedIOException;
import java.util.stream.Stream;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.io.IOException;
import java.nio.file.Files;
import java.util.function.Consumer;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.HashMap;
import module java.base;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The whole process's processor time and disk traffic, for each id. */
record Meter(long nanos, long cpuNanos, long read, long written) {
  static Meter now() {
    try {
      Map<String, Long> io = new HashMap<>();
      for (String line : Files.readAllLines(Path.of("/proc/self/io"))) {
        io.put(line.split(": ")[0], Long.valueOf(line.split(": ")[1]));
      }
      long cpu = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
      return new Meter(System.nanoTime(), cpu, io.get("read_bytes"), io.get("write_bytes"));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Runs some work for each of so many ids, on 16 threads, three times over. */
  static void onThreads(String what, int ids, Consumer<SplittableRandom> work) {
    for (int run = 0; run < 3; run++) {
      Meter start = now();
      try (ExecutorService threads = Executors.newFixedThreadPool(16)) {
        Runnable share = () -> {
          var random = new SplittableRandom();
          for (int i = 0; i < ids / 16; i++) {
            work.accept(random);
          }
        };
        Stream.generate(() -> CompletableFuture.runAsync(share, threads)).limit(16).toList().forEach(CompletableFuture::join);
      }
      start.report(what, ids);
    }
  }

  void report(String what, double ids) {
    Meter end = now();
    System.out.printf(
        "%-44s %,12.0f a second %7.2f us %8.0f B read %7.0f B written%n",
        what, ids * 1e9 / (end.nanos - nanos), (end.cpuNanos - cpuNanos) / 1e3 / ids,
        (end.read - read) / ids, (end.written - written) / ids);
  }

  static long bytesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
