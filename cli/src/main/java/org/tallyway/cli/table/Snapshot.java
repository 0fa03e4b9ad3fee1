package org.tallyway.cli.table;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.tallyway.csv.UnusableFileException;

/**
 * A private copy of a file that is opened once, so that what is used is what was judged. The copy
 * has no name, and so does not outlast the process.
 */
final class Snapshot implements AutoCloseable {
  private final Path file;
  private final FileTime modified;
  private final FileChannel copy;

  Snapshot(Path file) throws IOException {
    this.file = file;
    modified = Files.getLastModifiedTime(file);
    copy =
        FileChannel.open(Files.createTempFile("tallyway", ".table"), READ, WRITE, DELETE_ON_CLOSE);
    try {
      Files.copy(file, Channels.newOutputStream(copy));
    } catch (IOException failure) {
      copy.close();
      throw failure;
    }
  }

  long size() throws IOException {
    return copy.size();
  }

  /** Each stream keeps its own place, and closing it leaves the others open. */
  InputStream open() {
    return Channels.newInputStream(
        new ReadableByteChannel() {
          private long position;

          @Override
          public int read(ByteBuffer into) throws IOException {
            int read = copy.read(into, position);
            position += Math.max(0, read);
            return read;
          }

          @Override
          public boolean isOpen() {
            return copy.isOpen();
          }

          @Override
          public void close() {}
        });
  }

  /** Refuses a file that something has written since it was opened. */
  void requireAtRest(String nothingDone) throws IOException {
    if (Files.size(file) != size() || !Files.getLastModifiedTime(file).equals(modified)) {
      throw new UnusableFileException(
          nothingDone + ", since the file changed while it was read",
          "Run it again once it is written in full.");
    }
  }

  @Override
  public void close() throws IOException {
    copy.close();
  }
}
