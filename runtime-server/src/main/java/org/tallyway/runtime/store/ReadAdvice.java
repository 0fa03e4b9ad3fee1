package org.tallyway.runtime.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.tallyway.runtime.MachineGeneration;

/**
 * Has Linux begin to read parts of a file, so that one thread can keep a disk busy. Elsewhere it
 * does nothing. Java hides a channel's descriptor, so it opens its own. Any thread may use it.
 */
final class ReadAdvice implements AutoCloseable {
  private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
  private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
  private static final int WILL_NEED = 3;
  private static final int UNOPENED = -2;
  private static final int NONE = -1;

  /** They are linked at the first advice, which a small log never gives. */
  private static final class Calls {
    static final MethodHandle OPEN = MachineGeneration.libc("open", JAVA_INT, ADDRESS, JAVA_INT);
    static final MethodHandle CLOSE = MachineGeneration.libc("close", JAVA_INT, JAVA_INT);
    static final MethodHandle ADVISE =
        MachineGeneration.libc("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  }

  private final Path file;

  /** Advice that races with {@link #close} may reach another file, which only wastes a read. */
  private volatile int descriptor = LINUX ? UNOPENED : NONE;

  ReadAdvice(Path file) {
    this.file = file;
  }

  void willRead(long offset, long bytes) {
    try {
      int open = descriptor == UNOPENED ? open() : descriptor;
      if (open >= 0 && bytes > 0) {
        var _ = (int) Calls.ADVISE.invokeExact(open, offset, bytes, WILL_NEED);
      }
    } catch (Throwable failure) {
      throw new AssertionError("cannot announce a read of " + file, failure);
    }
  }

  private synchronized int open() throws Throwable {
    if (descriptor == UNOPENED) {
      try (Arena arena = Arena.ofConfined()) {
        descriptor =
            (int)
                Calls.OPEN.invokeExact(
                    arena.allocateFrom(file.toString()), READ_ONLY_CLOSE_ON_EXEC);
      }
    }
    return descriptor;
  }

  @Override
  public synchronized void close() {
    int open = descriptor;
    descriptor = NONE;
    try {
      if (open >= 0) {
        var _ = (int) Calls.CLOSE.invokeExact(open);
      }
    } catch (Throwable failure) {
      throw new AssertionError("cannot close " + file, failure);
    }
  }
}
