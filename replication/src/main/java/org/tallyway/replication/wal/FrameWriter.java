package org.tallyway.replication.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Entry;
import org.tallyway.replication.world.Disk;
import org.tallyway.runtime.store.FileWork;

/** Writes and syncs frames. Used by one thread at a time. */
final class FrameWriter {
  /** Writes run to the end of a page, so that the kernel never has to read the page first. */
  static final int PAGE_BYTES = 4096;

  private static final byte[] PADDING = new byte[PAGE_BYTES];

  private final Path directory;
  private final Disk disk;
  private ByteBuffer buffer = ByteBuffer.allocateDirect(16 * PAGE_BYTES);
  private @Nullable FileChannel channel;

  FrameWriter(Path directory, Disk disk) {
    this.directory = directory;
    this.disk = disk;
  }

  /** Returns the offset for the next frame, once this one is durable. */
  int write(Path file, int offset, Frame frame) throws IOException {
    int room =
        Entry.totalBytes(frame.entries())
            + Frame.MAX_OVERHEAD_BYTES
            + Anchor.MAX_TAIL_BYTES
            + PAGE_BYTES;
    if (room > buffer.capacity()) {
      buffer = ByteBuffer.allocateDirect(2 * Integer.highestOneBit(room));
    }
    frame.write(buffer.clear());
    int end = offset + buffer.position();
    buffer.put(PADDING, 0, Frame.alignUp(end, PAGE_BYTES) - end);

    if (channel == null || offset == 0) {
      close();
      channel = SegmentFiles.openForWriting(file);
      disk.syncDirectory(directory);
    }
    FileWork.writeFully(channel, buffer.flip(), offset);
    disk.sync(channel);
    return Frame.alignUp(end, Frame.SECTOR_BYTES);
  }

  void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
