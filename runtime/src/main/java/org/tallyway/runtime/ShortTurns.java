package org.tallyway.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/**
 * Asks Linux (6.12 on) for short turns on the processor. A thread with short turns gets no more
 * time than others, but when it wakes it need not sit out the 3 ms turn of a sealer or a compiler.
 */
final class ShortTurns {
  private static final long TURN_NANOS = 100_000;

  /**
   * The number of sched_setattr, which the C library has no function for. It is followed by get.
   */
  private static final Map<String, Long> SET_CALL =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

  private static final int ATTRIBUTES_BYTES = 48;
  private static final int TURN_AT = 24;
  private static final long THIS_THREAD = 0;

  private ShortTurns() {}

  /** Where the system has no such thing, or says no, the thread goes on as it was. */
  static void forThisThread() {
    Long set = SET_CALL.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (set == null) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if ((long) syscall.invokeExact(set + 1, THIS_THREAD, attributes, (long) ATTRIBUTES_BYTES, 0L)
          == 0) {
        attributes.set(JAVA_LONG, TURN_AT, TURN_NANOS);
        long _ = (long) syscall.invokeExact(set.longValue(), THIS_THREAD, attributes, 0L, 0L);
      }
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
