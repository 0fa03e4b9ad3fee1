package org.tallyway.objects;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.tallyway.runtime.store.DiskAppendFile;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/**
 * A node's own copies of objects: one file each, at the object's key. A file appears whole or not
 * at all, and is never changed, so it may be hard-linked or copied while the node runs. Any thread
 * may call, and waits for the disk.
 */
public final class LocalFolder {
  /** The folder's name in a node's data directory. */
  public static final String NAME = "objects";

  /** Holds the files that are still being written. No object's name has an underscore. */
  public static final String UNFINISHED = "_unfinished";

  /** The JDK keeps a direct buffer for each thread, as big as its biggest transfer. */
  static final int MAX_TRANSFER_BYTES = 1 << 20;

  private final Path root;
  private final boolean syncs;
  private final AtomicLong begun = new AtomicLong();

  private LocalFolder(Path root, boolean syncs) {
    this.root = root.toAbsolutePath();
    this.syncs = syncs;
    FileWork.orHalt("clear " + root, () -> FileTrees.delete(root.resolve(UNFINISHED)));
  }

  /** Drops what an earlier process left unfinished, so only the folder's one user may call it. */
  public static LocalFolder open(Path root) {
    return new LocalFolder(root, true);
  }

  /** For a simulation, whose crashes leave files as they are. */
  public static LocalFolder withoutSyncs(Path root) {
    return new LocalFolder(root, false);
  }

  public ObjectWriter create() {
    return new ObjectWriter(this, root.resolve(UNFINISHED).resolve("" + begun.incrementAndGet()));
  }

  /** Where the copy lies, if there is one. */
  public Path file(ObjectId id) {
    return root.resolve(id.key());
  }

  public boolean has(ObjectId id) {
    return Files.exists(file(id));
  }

  /** Reads a range that lies within the object, and checks nothing but that it is there. */
  public ObjectRead<byte[]> read(ObjectId id, long offset, int length) {
    return read(file(id), offset, length);
  }

  static ObjectRead<byte[]> read(Path path, long offset, int length) {
    try (FileChannel file = FileChannel.open(path)) {
      return read(file, offset, length);
    } catch (NoSuchFileException absent) {
      return new ObjectRead.Missing<>();
    } catch (IOException unopened) {
      // Such as too many open files, which says nothing about the bytes.
      return new ObjectRead.Unavailable<>(unopened.toString());
    }
  }

  private static ObjectRead<byte[]> read(FileChannel file, long offset, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      while (bytes.position() < length) {
        bytes.limit(bytes.position() + Math.min(length - bytes.position(), MAX_TRANSFER_BYTES));
        if (file.read(bytes, offset + bytes.position()) < 0) {
          return new ObjectRead.Damaged<>("the file is cut short");
        }
      }
      return new ObjectRead.Found<>(bytes.array());
    } catch (IOException unreadable) {
      return new ObjectRead.Damaged<>(unreadable.toString());
    }
  }

  /** The copy may be back after a loss of power, which does no harm. */
  public void delete(ObjectId id) {
    FileWork.orHalt("delete " + file(id), () -> Files.deleteIfExists(file(id)));
  }

  Path root() {
    return root;
  }

  void sync(FileChannel file) throws IOException {
    if (syncs) {
      file.force(false);
    }
  }

  /** Durably makes a synced file the object's copy. */
  void place(Path finished, ObjectId id) throws IOException {
    Path folder = Objects.requireNonNull(file(id).getParent());
    Files.createDirectories(folder);
    Files.move(finished, file(id), ATOMIC_MOVE, REPLACE_EXISTING);
    if (syncs) {
      // Any folder on the way may be new, the root included.
      for (Path at = file(id); at.startsWith(root); ) {
        at = Objects.requireNonNull(at.getParent());
        DiskAppendFile.syncDirectory(at);
      }
    }
  }
}
