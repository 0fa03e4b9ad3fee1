package org.tallyway.cli.doubts;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;

/**
 * Keeps other runs out of a folder while a file may be on its way. They would tell a person to send
 * it if the bank lacks it. An upload outlives a run that is killed, so the lock's file names it
 * before it may begin.
 */
final class SendingLock implements Closeable {
  private static final int LONGEST_NOTE = 64;

  private final Path file;
  private final FileChannel channel;

  private SendingLock(Path file) throws IOException {
    this.file = file;
    channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  static SendingLock take(Path file) throws IOException {
    var lock = new SendingLock(file);
    try {
      if (lock.channel.tryLock() == null) {
        throw new Failure(
            Exit.UNKNOWN,
            "another run is sending from " + file.getParent(),
            "Let it end, and run this again.");
      }
      lock.requireNoUpload();
      return lock;
    } catch (IOException | Failure refused) {
      lock.close();
      throw refused;
    }
  }

  /**
   * Lets an upload begin, waits for it, and says whether it succeeded. If it failed and has left a
   * process running, which may yet deliver the file, this throws a {@link Failure}.
   */
  boolean run(UploadProcess upload) throws IOException {
    try (upload) {
      channel.truncate(0).write(ByteBuffer.wrap(upload.note().getBytes(US_ASCII)), 0);
      upload.begin();
    }
    if (upload.succeeded()) {
      channel.truncate(0);
    } else {
      requireNoUpload();
    }
    return upload.succeeded();
  }

  private void requireNoUpload() throws IOException {
    var bytes = new byte[LONGEST_NOTE];
    int length = Math.max(0, channel.read(ByteBuffer.wrap(bytes), 0));
    Optional<ProcessHandle> running =
        UploadProcess.anyRunning(
            new String(bytes, 0, length, US_ASCII), Files.getLastModifiedTime(file).toInstant());
    if (running.isPresent()) {
      throw new Failure(
          Exit.UNKNOWN,
          "an upload, or something that it started, is still running as process "
              + running.get().pid(),
          "Let it end, or end it, and run this again. Until then, send nothing yourself.");
    }
    channel.truncate(0);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
