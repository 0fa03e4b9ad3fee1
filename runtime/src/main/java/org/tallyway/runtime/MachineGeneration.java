package org.tallyway.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Halts a node whose virtual machine has been resumed from a snapshot of its memory. Such a node
 * has forgotten what it went on to sign, vote for or pay, and no restart has told it so.
 *
 * <p>The hypervisor changes a counter in the VMClock device's page before the machine runs again.
 * Reading it costs one load, so a loop does that before every task. A machine without that counter
 * gives a process no such sign. See journal/memory-snapshots.md.
 */
public final class MachineGeneration {
  // The layout of struct vmclock_abi, which is little-endian.
  private static final int MAGIC = 0x4b4c4356;
  private static final long SIZE_AT = 4;
  private static final long FLAGS_AT = 24;
  private static final long HAS_COUNTER = 1 << 8;
  private static final long COUNTER_AT = 104;
  private static final long BYTES = COUNTER_AT + Long.BYTES;
  private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT.withOrder(LITTLE_ENDIAN);
  private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG.withOrder(LITTLE_ENDIAN);
  private static final VarHandle COUNTER = LONG.varHandle();

  private static final int O_RDONLY = 0;
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED = 1;

  private static volatile @Nullable MachineGeneration watched;

  private final MemorySegment page;
  private final long first;

  private MachineGeneration(MemorySegment page) {
    this.page = page;
    first = now();
  }

  /** From now on {@link #check} watches this device, if it has the counter. Says whether it has. */
  public static boolean watch(Path device) {
    watched =
        map(device).filter(MachineGeneration::hasCounter).map(MachineGeneration::new).orElse(null);
    return watched != null;
  }

  /** The generation that this process began in, or 0 if the machine shows none. */
  public static long atStart() {
    MachineGeneration generation = watched;
    return generation == null ? 0 : generation.first;
  }

  /** Any thread. */
  public static void check() {
    MachineGeneration generation = watched;
    if (generation != null && generation.now() != generation.first) {
      throw Halt.because(
          "this machine has been resumed from a snapshot of its memory, so the node may have forgotten"
              + " what it did since. Starting it again is as safe as a restore of its disk");
    }
  }

  private long now() {
    return (long) COUNTER.getVolatile(page, COUNTER_AT);
  }

  private static boolean hasCounter(MemorySegment page) {
    return page.get(INT, 0) == MAGIC
        && page.get(INT, SIZE_AT) >= BYTES
        && (page.get(LONG, FLAGS_AT) & HAS_COUNTER) != 0;
  }

  /** A file channel maps no device, whose length it takes to be 0. */
  @SuppressWarnings("restricted")
  private static Optional<MemorySegment> map(Path device) {
    if (!Files.isReadable(device)) {
      return Optional.empty();
    }
    try (Arena arena = Arena.ofConfined()) {
      int file =
          (int)
              libc("open", JAVA_INT, ADDRESS, JAVA_INT)
                  .invoke(arena.allocateFrom(device.toString()), O_RDONLY);
      if (file < 0) {
        return Optional.empty();
      }
      long address =
          (long)
              libc("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG)
                  .invoke(0L, BYTES, PROT_READ, MAP_SHARED, file, 0L);
      var _ = (int) libc("close", JAVA_INT, JAVA_INT).invoke(file);
      return address == -1
          ? Optional.empty()
          : Optional.of(MemorySegment.ofAddress(address).reinterpret(BYTES));
    } catch (Throwable failure) {
      throw Halt.because("could not map " + device, failure);
    }
  }

  /** A function of the C library. */
  @SuppressWarnings("restricted")
  public static MethodHandle libc(String name, MemoryLayout result, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
  }
}
