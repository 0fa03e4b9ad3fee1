package org.tallyway.replication.wal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.store.FileWork;

/** Copies the log's durable frames while it is written. No segment is recycled meanwhile. */
public final class LogCopy {
  private final Shelf shelf;
  private final World world;
  private final Runnable release;

  LogCopy(Shelf shelf, World world) {
    this.shelf = shelf;
    this.world = world;
    release = shelf.hold();
  }

  /** Copies what is durable now. Call it on the loop. The future fails if the disk is full. */
  public CompletableFuture<Void> into(Path directory) {
    Map<Path, Integer> lengths = shelf.durableBytes();
    return CompletableFuture.runAsync(
        () -> lengths.forEach((file, length) -> copy(file, length, directory)), world.mover());
  }

  /** Call it once, on the loop. */
  public void end() {
    release.run();
  }

  private static void copy(Path file, int length, Path directory) {
    try {
      // What follows the frames may be half written, so the copy has zeros there.
      var bytes = ByteBuffer.allocate(Math.toIntExact(Files.size(file)));
      FileWork.read(file, 0, bytes.limit(length));
      Files.write(Files.createDirectories(directory).resolve(file.getFileName()), bytes.array());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
