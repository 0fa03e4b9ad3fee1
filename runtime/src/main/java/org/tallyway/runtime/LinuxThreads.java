package org.tallyway.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;

/** This process's threads as Linux knows them, the compiler's and the collector's included. */
final class LinuxThreads {
  private static final String THREADS = "/proc/self/task";
  private static final int MASK_LONGS = 64;
  private static final MethodHandle GET_AFFINITY = affinityCall("sched_getaffinity");
  private static final MethodHandle SET_AFFINITY = affinityCall("sched_setaffinity");

  private LinuxThreads() {}

  static int current() {
    try {
      return Integer.parseInt(
          Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString());
    } catch (IOException noProc) {
      throw Halt.because("cannot read /proc", noProc);
    }
  }

  /** None while the process has no file descriptor to spare. */
  static int[] all() {
    return Arrays.stream(Objects.requireNonNullElse(new File(THREADS).list(), new String[0]))
        .mapToInt(Integer::parseInt)
        .toArray();
  }

  /** How long a thread has run or waited to run. It is 0 for one that has ended. */
  static long wantedNanos(int thread) {
    try {
      String[] figures = Files.readString(Path.of(THREADS, thread + "/schedstat")).split(" ", 3);
      return Long.parseLong(figures[0]) + Long.parseLong(figures[1]);
    } catch (IOException ended) {
      return 0;
    }
  }

  static BitSet processorsOf(int thread) {
    return call(GET_AFFINITY, thread, new BitSet());
  }

  /** If the system says no, or the thread has ended, nothing changes. */
  static void runOn(int thread, BitSet processors) {
    var _ = call(SET_AFFINITY, thread, processors);
  }

  private static BitSet call(MethodHandle function, int thread, BitSet given) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_LONG, Arrays.copyOf(given.toLongArray(), MASK_LONGS));
      int _ = (int) function.invokeExact(thread, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private static MethodHandle affinityCall(String name) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
  }
}
