package org.tallyway.runtime.config;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import java.util.UUID;

/**
 * Shows that a node is running, and in which process. The system drops the lock when the process
 * ends, however it ends, so a stale or reused process id is never taken for the node.
 */
public final class NodeLock implements AutoCloseable {
  // Two bytes are locked in turn: the first keeps rivals out, the second says the id is written.
  private static final long CLAIMED = 0;
  private static final long NAMED = 1;

  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private final FileChannel channel;

  private NodeLock(FileChannel channel) {
    this.channel = channel;
  }

  /** Takes the lock for this process, or refuses because the node is in use. */
  public static NodeLock acquire(PartyDirectory files, String node) {
    Path file = file(files, node);
    PrivateFiles.createDirectory(files.state().resolve("run"));
    try {
      FileChannel channel = FileChannel.open(file, CREATE, WRITE);
      if (channel.tryLock(CLAIMED, 1, false) == null) {
        channel.close();
        throw new ConfigException(
            node, "it is running", "Stop it first; its process id is in " + file + ".");
      }
      channel
          .truncate(0)
          .write(ByteBuffer.wrap((ProcessHandle.current().pid() + "\n").getBytes(US_ASCII)));
      channel.lock(NAMED, 1, false);
      return new NodeLock(channel);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The other process that runs the node, if one does. */
  public static Optional<ProcessHandle> holder(PartyDirectory files, String node) {
    Path file = file(files, node);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try (FileChannel channel = FileChannel.open(file, READ);
        FileLock free = channel.tryLock(NAMED, 1, true)) {
      return free != null
          ? Optional.empty()
          : ProcessHandle.of(Long.parseLong(Files.readString(file).strip()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Names the lock that this process holds, so that another process has the same name for its own
   * only if this one is dead. A copy of the file has another name, and so has the file after a
   * restart of its machine, which cannot be told from a copy of a machine that is only paused.
   */
  public static String place(PartyDirectory files, String node) {
    try {
      Object inode = Files.readAttributes(file(files, node), BasicFileAttributes.class).fileKey();
      return inode == null
          ? UUID.randomUUID().toString()
          : UUID.nameUUIDFromBytes((Files.readString(BOOT_ID) + inode).getBytes(US_ASCII))
              .toString();
    } catch (IOException noBootId) {
      return UUID.randomUUID().toString();
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path file(PartyDirectory files, String node) {
    return files.state().resolve("run").resolve(node + ".pid");
  }
}
