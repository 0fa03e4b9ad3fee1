package org.tallyway.replication.wal;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.tallyway.replication.model.Eras;
import org.tallyway.replication.model.Position;
import org.tallyway.replication.world.NoteFile;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.store.FileWork;

/**
 * Where the durable log ends, in a second file. A damaged last frame has the bytes of a torn one,
 * and only this tells them apart. It is written after each sync and before anything relies on that,
 * so it is exact after a crash of the process. It is itself synced a little later, off the path of
 * any command, so after a power cut it may lag. A board keeps none. See
 * journal/restart-evidence.md.
 */
final class EndNote {
  private static final Duration SYNC_PERIOD = Duration.ofMillis(250);

  /** A slow disk's thread has other work too. */
  private static final int REST_PER_SYNC = 4;

  private final Path file;
  private final World world;
  private final Position found;

  /** Only the thread that writes a frame touches it. */
  private @Nullable FileChannel channel;

  private boolean unsynced;
  private boolean syncing;
  private boolean stopped;

  EndNote(Path file, World world) {
    this.file = file;
    this.world = world;
    found = NoteFile.read(file, Position::decode).orElse(Position.START);
  }

  /** What an earlier life had made durable. */
  Position found() {
    return found;
  }

  /**
   * Follows a frame's sync, on its thread. Evidence of a loss stays until the log has made it up.
   */
  void write(Position end) throws IOException {
    if (end.era() != Eras.UNNAMED && end.reaches(found)) {
      if (channel == null) {
        channel = NoteFile.open(file);
      }
      NoteFile.write(channel, end);
    }
  }

  /** On the loop, after {@link #write}. */
  void syncSoon() {
    unsynced = true;
    if (!syncing) {
      syncing = true;
      world.loop().schedule(SYNC_PERIOD, this::sync);
    }
  }

  /** On the loop. */
  void stop() {
    stopped = true;
  }

  /** On the writer's thread. */
  void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private void sync() {
    syncing = unsynced && !stopped;
    if (!syncing) {
      return;
    }
    unsynced = false;
    world
        .mover()
        .execute(
            () -> {
              long began = world.loop().nanoTime();
              FileWork.orHalt("sync " + file, this::force);
              long restNanos = REST_PER_SYNC * (world.loop().nanoTime() - began);
              Duration rest = Duration.ofNanos(Math.max(restNanos, SYNC_PERIOD.toNanos()));
              world.loop().execute(() -> world.loop().schedule(rest, this::sync));
            });
  }

  private void force() throws IOException {
    try (FileChannel own = FileChannel.open(file, StandardOpenOption.WRITE)) {
      world.disk().sync(own);
    } catch (NoSuchFileException _) {
      // Nothing has been noted yet, or the replica has stopped and its directory is gone.
    }
  }
}
