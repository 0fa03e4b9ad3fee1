package org.tallyway.cli.doubts;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;

/**
 * Keeps other runs out of a folder while a file may be on its way. They would tell a person to send
 * it if the bank lacks it. An upload outlives a run that is killed, so the lock's file names it.
 */
final class SendingLock implements Closeable {
  private static final int LONGEST_PID = 18;

  /** A process's start is known only roughly, and the clock may have been set since. */
  private static final Duration SLACK = Duration.ofMinutes(1);

  private final FileChannel channel;

  private SendingLock(FileChannel channel) {
    this.channel = channel;
  }

  static SendingLock take(Path file) throws IOException {
    var lock =
        new SendingLock(
            FileChannel.open(
                file,
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE));
    try {
      if (lock.channel.tryLock() == null) {
        throw new Failure(
            Exit.UNKNOWN,
            "another run is sending from " + file.getParent(),
            "Let it end, and run this again.");
      }
      Optional<ProcessHandle> upload = lock.upload(Files.getLastModifiedTime(file).toInstant());
      if (upload.isPresent()) {
        throw new Failure(
            Exit.UNKNOWN,
            "an earlier run's upload is still running, as process " + upload.get().pid(),
            "Let it end, or end it, and run this again. Until then, send nothing yourself.");
      }
      return lock;
    } catch (IOException | Failure refused) {
      lock.close();
      throw refused;
    }
  }

  /**
   * A process that began after the note has only been given the same number. One without a command
   * line has ended, and a container may have nobody to collect it.
   */
  private Optional<ProcessHandle> upload(Instant notedAt) throws IOException {
    var bytes = new byte[LONGEST_PID];
    int length = Math.max(0, channel.read(ByteBuffer.wrap(bytes), 0));
    return Optional.of(new String(bytes, 0, length, US_ASCII))
        .filter(pid -> pid.matches("[0-9]+"))
        .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)))
        .filter(its -> its.info().commandLine().filter(line -> !line.isEmpty()).isPresent())
        .filter(its -> its.info().startInstant().orElse(notedAt).isBefore(notedAt.plus(SLACK)));
  }

  /** Waits for an upload, and gives its exit code. */
  int await(Process upload) throws IOException {
    try {
      channel.truncate(0).write(ByteBuffer.wrap(Long.toString(upload.pid()).getBytes(US_ASCII)), 0);
    } finally {
      upload.onExit().join();
    }
    channel.truncate(0);
    return upload.exitValue();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
