package org.tallyway.replication.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import org.tallyway.runtime.MachineGeneration;
import org.tallyway.runtime.store.FileWork;

/**
 * Mapped files in a file system that lives in memory. A reboot clears them, and no backup or
 * snapshot of a disk holds them. Each is a node's memory, followed by the path of its data.
 */
final class MarkFiles {
  private static final String SUFFIX = ".mark";

  private final Path directory;
  private final int bytes;

  /** A mapping, which no other process can have until the file is closed. */
  record Mapped(ByteBuffer memory, FileChannel file) {}

  /**
   * @param parent gets a subdirectory that only this user may enter
   * @throws IOException if it is on a disk, or the subdirectory is somebody else's
   */
  MarkFiles(Path parent, int bytes) throws IOException {
    this.bytes = bytes;
    if (!Files.getFileStore(parent).type().equals("tmpfs")) {
      throw new IOException(parent + " is not a tmpfs");
    }
    var owner = Files.getOwner(Path.of("/proc/self"));
    var ownerOnly = PosixFilePermissions.fromString("rwx------");
    directory =
        Files.createDirectories(
            parent.resolve("tallyway-" + owner.getName()),
            PosixFilePermissions.asFileAttribute(ownerOnly));
    if (!Files.getOwner(directory, NOFOLLOW_LINKS).equals(owner)
        || !Files.getPosixFilePermissions(directory, NOFOLLOW_LINKS).equals(ownerOnly)) {
      throw new IOException(directory + " is open to other users");
    }
  }

  /**
   * Maps a node's memory, which is zeros at first. A snapshot of the machine's memory would bring
   * back an old mark with its old disk, so each generation of the machine has its own.
   */
  Mapped map(String node, Path dataDir) throws IOException {
    deleteOrphans();
    return mapBesideStrangers(node, dataDir);
  }

  /** The same, where other marks may be those of containers whose data this one cannot see. */
  Mapped mapBesideStrangers(String node, Path dataDir) throws IOException {
    String data = dataDir.toRealPath().toString();
    long generation = MachineGeneration.atStart();
    String name = node + data + (generation == 0 ? "" : "@" + generation);
    Path own = directory.resolve(UUID.nameUUIDFromBytes(name.getBytes(UTF_8)) + SUFFIX);
    FileChannel file = FileChannel.open(own, CREATE, READ, WRITE);
    try {
      if (file.tryLock() == null) {
        throw new IOException("another process is using " + own);
      }
      // This takes the page now. If the mapping had to, a full file system would end the process.
      FileWork.writeFully(file, UTF_8.encode(data), bytes);
      return new Mapped(file.map(FileChannel.MapMode.READ_WRITE, 0, bytes), file);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Local clusters come and go, and would otherwise leave a page each until the next reboot. */
  private void deleteOrphans() throws IOException {
    try (DirectoryStream<Path> marks = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path mark : marks) {
        try {
          byte[] content = Files.readAllBytes(mark);
          if (content.length > bytes
              && Files.notExists(
                  Path.of(new String(content, bytes, content.length - bytes, UTF_8)))) {
            Files.delete(mark);
          }
        } catch (NoSuchFileException _) {
          // Another node got there first.
        }
      }
    }
  }
}
