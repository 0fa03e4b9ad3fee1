package org.tallyway.replication.world;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.store.DiskAppendFile;
import org.tallyway.runtime.store.FileWork;

final class RealDisk implements Disk {
  private static final System.Logger LOG = System.getLogger(RealDisk.class.getName());

  private static final long QUICK_NANOS = Duration.ofMillis(2).toNanos();

  /**
   * A sync this long on the loop would hold up heartbeats, and a disk that did it once may again.
   */
  private static final long STALL_NANOS = Duration.ofMillis(200).toNanos();

  private static final long DISTRUST_NANOS = Duration.ofSeconds(30).toNanos();

  private volatile long distrustedUntil = System.nanoTime();
  private volatile boolean quick;

  /** Kept until the process ends, since the collector would close the files and so unlock them. */
  private final List<MarkFiles.Mapped> mapped = new CopyOnWriteArrayList<>();

  private final Map<String, String> environment;
  private final Path mounts;

  RealDisk() {
    this(System.getenv(), HostMemory.OWN_MOUNTS);
  }

  RealDisk(Map<String, String> environment, Path mounts) {
    this.environment = environment;
    this.mounts = mounts;
  }

  @Override
  public void sync(FileChannel file) throws IOException {
    long began = System.nanoTime();
    file.force(false);
    long ended = System.nanoTime();
    if (ended - began > STALL_NANOS) {
      distrustedUntil = ended + DISTRUST_NANOS;
    }
    quick = ended - began < QUICK_NANOS && ended - distrustedUntil >= 0;
  }

  @Override
  public boolean syncsQuickly() {
    return quick;
  }

  @Override
  public void syncDirectory(Path directory) {
    DiskAppendFile.syncDirectory(directory);
  }

  @Override
  public Runnable lock(Path dataDir) throws IOException {
    FileChannel file =
        FileChannel.open(
            dataDir.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (file.tryLock() == null) {
      file.close();
      throw new ConfigException(
          dataDir,
          "another process is using it",
          "Stop that one, or give this node a data directory of its own.");
    }
    return () -> FileWork.orHalt("unlock " + dataDir, file::close);
  }

  @Override
  public ByteBuffer lastingMemory(String node, Path dataDir, int bytes) {
    String mountPoint = environment.getOrDefault(HostMemory.VARIABLE, "");
    if (!mountPoint.isEmpty()) {
      return memoryOfHost(Path.of(mountPoint), node, dataDir, bytes);
    }
    // Systemd sets the variable, and may give a unit its own /dev/shm or clear that at a logout.
    Path parent = Path.of(environment.getOrDefault("RUNTIME_DIRECTORY", "/dev/shm"));
    try {
      return keep(new MarkFiles(parent, bytes).map(node, dataDir));
    } catch (IOException | OverlappingFileLockException e) {
      LOG.log(
          System.Logger.Level.WARNING,
          "Cannot keep a restart mark in {0}, so each restart will count as a reboot: {1}",
          parent,
          e);
      return ByteBuffer.allocate(bytes);
    }
  }

  private ByteBuffer memoryOfHost(Path mountPoint, String node, Path dataDir, int bytes) {
    try {
      HostMemory.requireAt(mountPoint, mounts);
      return keep(new MarkFiles(mountPoint, bytes).mapBesideStrangers(node, dataDir));
    } catch (IOException e) {
      throw new ConfigException(
          mountPoint,
          "it cannot keep the node's restart mark while the container restarts (" + e + ")",
          "Mount a directory from the host's /run there, which the node's user may write: see docs/operating/install.md.");
    }
  }

  private ByteBuffer keep(MarkFiles.Mapped own) {
    mapped.add(own);
    return own.memory();
  }
}
