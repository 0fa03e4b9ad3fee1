package org.tallyway.replication.copy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Executor;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.replication.world.Disk;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;

/** The files of an offer as they arrive. Only the mover's thread may call it. */
final class IncomingFiles {
  /** Dirty pages are written out in small steps, or the log's own syncs would wait behind them. */
  private static final long SYNC_EVERY_BYTES = 4L << 20;

  private final Path root;
  private final Disk disk;
  private final List<CopyProtocol.Item> items;
  private long unsyncedBytes;
  private volatile long writtenBytes;

  /** Belongs to the syncer. When it falls behind, one sync serves all that wait. */
  private long syncedBytes;

  /**
   * @throws InvalidException if a name leads out of {@code root}
   */
  IncomingFiles(Path root, Disk disk, List<CopyProtocol.Item> items) {
    this.root = root;
    this.disk = disk;
    this.items = items;
    if (!items.stream().allMatch(item -> path(item).normalize().startsWith(root.normalize()))) {
      throw new InvalidException("it offered a file outside its state");
    }
  }

  void create() throws IOException {
    FileTrees.delete(root);
    Files.createDirectories(root);
    for (CopyProtocol.Item item : items) {
      if (item.directory()) {
        Files.createDirectories(path(item));
      } else {
        Files.write(path(item), new byte[0]);
      }
    }
  }

  /**
   * Runs {@code then} once the chunk is written, and if a sync is due, once {@code syncer} has done
   * that. So the next chunks are written while the disk takes these.
   */
  void write(CopyProtocol.Chunk chunk, byte[] bytes, Executor syncer, Runnable then)
      throws IOException {
    FileChannel file = FileChannel.open(path(items.get(chunk.item())), StandardOpenOption.WRITE);
    FileWork.writeFully(file, ByteBuffer.wrap(bytes, 0, chunk.length()), chunk.offset());
    long written = writtenBytes + chunk.length();
    writtenBytes = written;
    unsyncedBytes += chunk.length();
    if (unsyncedBytes < SYNC_EVERY_BYTES) {
      file.close();
      then.run();
      return;
    }
    unsyncedBytes = 0;
    FileWork.Task sync =
        () -> {
          try (file) {
            if (written > syncedBytes) {
              syncedBytes = writtenBytes;
              disk.sync(file);
            }
          }
        };
    syncer.execute(
        () -> {
          FileWork.orHalt("sync a peer's state", sync);
          then.run();
        });
  }

  void makeDurable() throws IOException {
    for (CopyProtocol.Item item : items) {
      if (item.directory()) {
        disk.syncDirectory(path(item));
      } else {
        try (FileChannel file = FileChannel.open(path(item), StandardOpenOption.WRITE)) {
          disk.sync(file);
        }
      }
    }
  }

  private Path path(CopyProtocol.Item item) {
    return root.resolve(item.name());
  }
}
