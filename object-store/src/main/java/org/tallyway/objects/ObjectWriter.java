package org.tallyway.objects;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/**
 * Writes one object to the local folder, from front to back. Each call waits for the disk, so give
 * it large pieces. One thread at a time. Closing an unfinished object drops it.
 */
public final class ObjectWriter implements AutoCloseable {
  /** One large sync at the end would hold up the syncs of the replicated log on the same disk. */
  private static final int SYNC_EVERY_BYTES = 4 << 20;

  private final LocalFolder folder;
  private final Path path;
  private final FileChannel file;
  private final RunningHash hash = new RunningHash();
  private long synced;

  ObjectWriter(LocalFolder folder, Path path) {
    this.folder = folder;
    this.path = path;
    try {
      Files.createDirectories(Objects.requireNonNull(path.getParent()));
      file = FileChannel.open(path, CREATE_NEW, WRITE);
    } catch (IOException failure) {
      throw Halt.because("could not create " + path, failure);
    }
  }

  public ObjectWriter write(byte[] bytes) {
    return write(bytes, 0, bytes.length);
  }

  public ObjectWriter write(byte[] bytes, int offset, int length) {
    FileWork.orHalt(
        "write " + path,
        () -> {
          for (int done = 0; done < length; ) {
            int piece = Math.min(length - done, LocalFolder.MAX_TRANSFER_BYTES);
            FileWork.writeFully(file, ByteBuffer.wrap(bytes, offset + done, piece), size());
            hash.add(bytes, offset + done, piece);
            done += piece;
            if (size() - synced >= SYNC_EVERY_BYTES) {
              folder.sync(file);
              synced = size();
            }
          }
        });
    return this;
  }

  /** The unfinished file. */
  Path path() {
    return path;
  }

  /** Reads back what was written, until the object is finished. Any thread may. */
  public ObjectRead<byte[]> read(long offset, int length) {
    return LocalFolder.read(path, offset, length);
  }

  /** The offset of the next byte. */
  public long size() {
    return hash.size();
  }

  /** The local copy is durable on return. Making the same object again is harmless. */
  public ObjectId finish(String name) {
    ObjectId id = hash.finish(name);
    place(id);
    return id;
  }

  /** Keeps what was written only if it is that object, and says whether it is. */
  public boolean finishAs(ObjectId expected) {
    boolean same = size() == expected.size() && hash.finish(expected.name()).equals(expected);
    if (same) {
      place(expected);
    }
    return same;
  }

  /** Keeps a copy that has some bad parts, in place of one that has more. */
  public void finishAsDamagedCopyOf(ObjectId id) {
    place(id);
  }

  private void place(ObjectId id) {
    FileWork.orHalt(
        "store " + id,
        () -> {
          folder.sync(file);
          file.close();
          folder.place(path, id);
        });
  }

  @Override
  public void close() {
    FileWork.orHalt(
        "drop " + path,
        () -> {
          file.close();
          Files.deleteIfExists(path);
        });
  }
}
