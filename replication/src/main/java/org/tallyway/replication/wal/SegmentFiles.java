package org.tallyway.replication.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.List;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;

/**
 * Hands out files whose blocks are already written, so that a sync changes no metadata and commits
 * no file-system journal. A file keeps its name for life: its first frame says what it holds.
 */
final class SegmentFiles {
  private static final String SUFFIX = ".wal";
  private static final int FILL_STEP_BYTES = 256 << 10;

  private final Path directory;
  private final World world;
  private final ArrayDeque<Path> spare = new ArrayDeque<>();
  private boolean filling;

  SegmentFiles(Path directory, World world) {
    this.directory = directory;
    this.world = world;
  }

  List<Path> list() throws IOException {
    return FileTrees.walk(directory).stream()
        .filter(path -> path.toString().endsWith(SUFFIX))
        .toList();
  }

  /** Takes the oldest spare file. If there is none, it names a new one rather than wait. */
  Path take() {
    Path file = spare.isEmpty() ? newName() : spare.remove();
    if (spare.isEmpty() && !filling) {
      filling = true;
      fillStep(newName(), 0);
    }
    return file;
  }

  /** Takes back a file, keeping as many as are used between two persists. */
  void recycle(Path file) {
    spare.add(file);
    if (spare.size() > 2 + world.tuning().persistBytes() / world.tuning().segmentBytes()) {
      Path oldest = spare.remove();
      world.keeper().execute(() -> FileWork.orHalt("delete " + oldest, () -> Files.delete(oldest)));
    }
  }

  /**
   * Fills the first spare files, on the calling thread. Files in use count, since they are soon
   * recycled, so a restart waits for one at most.
   */
  void prepare() throws IOException {
    for (int files = list().size();
        spare.isEmpty() || files < world.tuning().spareSegments();
        files++) {
      Path file = newName();
      fill(file, 0, world.tuning().segmentBytes());
      spare.add(file);
    }
  }

  /** Small synced steps, so that the log's own syncs never queue behind a whole file. */
  private void fillStep(Path file, int offset) {
    int length = Math.min(FILL_STEP_BYTES, world.tuning().segmentBytes() - offset);
    if (length == 0) {
      filling = false;
      spare.add(file);
      return;
    }
    world
        .keeper()
        .execute(
            () -> {
              FileWork.orHalt("prepare " + file, () -> fill(file, offset, length));
              world.loop().execute(() -> fillStep(file, offset + length));
            });
  }

  private void fill(Path file, int offset, int length) throws IOException {
    try (FileChannel channel = openForWriting(file)) {
      // The kernel caches a large write as one unit, and then walks all of it at each sync.
      var page = ByteBuffer.allocate(FrameWriter.PAGE_BYTES);
      for (int done = 0; done < length; done += page.capacity()) {
        FileWork.writeFully(
            channel, page.clear().limit(Math.min(page.capacity(), length - done)), offset + done);
      }
      world.disk().sync(channel);
    }
  }

  static FileChannel openForWriting(Path file) throws IOException {
    return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  private Path newName() {
    return directory.resolve(HexFormat.of().toHexDigits(world.random().nextLong()) + SUFFIX);
  }
}
