package org.tallyway.replication.rig;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.tallyway.replication.world.Disk;
import org.tallyway.replication.world.Tuning;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;

/** The parts of a simulated world. */
public final class Worlds {
  /** Small enough that a few hundred commands roll, recycle and outrun the log. */
  public static final Tuning SMALL =
      new Tuning(
          Duration.ofMillis(300),
          16 << 10,
          2,
          4 << 10,
          128 << 10,
          8 << 10,
          Duration.ofMillis(500),
          1 << 20);

  /** A write is durable once its task has run, and a crash drops the tasks that have not. */
  public static class NoSync implements Disk {
    /** A sync on the loop would leave no moment for a crash to fall before it. */
    @Override
    public boolean syncsQuickly() {
      return false;
    }

    private final Map<Path, Map<String, ByteBuffer>> memories = new HashMap<>();

    /** Clears what the machine with this directory kept in memory. */
    public void reboot(Path dataDir) {
      memories.remove(dataDir);
    }

    @Override
    public ByteBuffer lastingMemory(String node, Path dataDir, int bytes) {
      return memories
          .computeIfAbsent(dataDir, _ -> new HashMap<>())
          .computeIfAbsent(node, _ -> ByteBuffer.allocate(bytes));
    }

    @Override
    public void sync(FileChannel file) throws IOException {}

    @Override
    public void syncDirectory(Path directory) {}

    @Override
    public Runnable lock(Path dataDir) {
      return () -> {};
    }
  }

  private static final Logger MODULE_LOG = Logger.getLogger("org.tallyway.replication");

  static {
    MODULE_LOG.setLevel(Level.SEVERE);
  }

  private Worlds() {}

  public static Path memoryDirectory() {
    return Jimfs.newFileSystem(Configuration.unix()).getPath("/work");
  }

  /** A thread on which each task takes as long as the supplier says. */
  public static Executor worker(Loop loop, LongSupplier nanos) {
    return new Executor() {
      private long freeAt = loop.nanoTime();

      @Override
      public void execute(Runnable task) {
        freeAt = Math.max(freeAt, loop.nanoTime()) + nanos.getAsLong();
        loop.schedule(Duration.ofNanos(freeAt - loop.nanoTime()), task);
      }
    };
  }

  public static void copyTree(Path from, Path to) {
    FileWork.orHalt(
        "copy " + from,
        () -> {
          FileTrees.delete(to);
          for (Path path : FileTrees.walk(from)) {
            Files.copy(path, to.resolve(from.relativize(path)));
          }
        });
  }

  public static void flipByte(Path file, int offset) {
    FileWork.orHalt(
        "damage " + file,
        () -> {
          byte[] bytes = Files.readAllBytes(file);
          bytes[offset] ^= 1;
          Files.write(file, bytes);
        });
  }
}
