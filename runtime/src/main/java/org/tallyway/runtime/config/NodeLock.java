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
import java.util.Optional;

/**
 * Shows that a node is running, and in which process. The system drops the lock when the process
 * ends, however it ends, so a stale or reused process id is never taken for the node.
 */
public final class NodeLock implements AutoCloseable {
  // Two bytes are locked in turn: the first keeps rivals out, the second says the id is written.
  private static final long CLAIMED = 0;
  private static final long NAMED = 1;

  private final FileChannel channel;

  private NodeLock(FileChannel channel) {
    this.channel = channel;
  }

  /** Takes the lock for this process, or refuses because the node is in use. */
  public static NodeLock acquire(PartyDirectory files, String node) {
    Path file = file(files, node);
    PrivateFiles.createDirectory(files.root().resolve("run"));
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

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path file(PartyDirectory files, String node) {
    return files.root().resolve("run").resolve(node + ".pid");
  }
}
