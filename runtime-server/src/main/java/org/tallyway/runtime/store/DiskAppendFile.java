package org.tallyway.runtime.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import org.tallyway.runtime.Halt;

/** An {@link AppendFile} on disk: "TWAF", the format's version and its complement, then records. */
public final class DiskAppendFile extends RecordFile {
  private static final int MAGIC = 0x54574146;
  private static final short VERSION = 1;

  /** The bytes on disk before position 0. */
  public static final int HEADER_BYTES = 8;

  /** The JDK keeps a direct buffer for each thread, as big as its biggest transfer. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** A journal is filled with zeros this far ahead of a small write. */
  private static final int JOURNAL_LEAD_BYTES = 1 << 20;

  private static final int SMALL_WRITE_BYTES = 16 << 10;

  private final Path file;
  private final FileChannel channel;
  private final EarlySyncs earlySyncs = new EarlySyncs(this::sync, System::nanoTime);
  private final ReadAdvice advice;
  private boolean journal;
  private long zeroedUntil;

  private DiskAppendFile(Path file, FileChannel channel) throws IOException {
    super(file.toString(), channel.size() - HEADER_BYTES);
    this.file = file;
    this.channel = channel;
    advice = new ReadAdvice(file);
  }

  /** Opens a file, or durably creates it. It may throw {@link DamagedException}. */
  public static AppendFile open(Path file) {
    return open(file, false);
  }

  /** Opens a file that no peer could replace. Its records have checksums of their own. */
  public static AppendFile openMendingHeader(Path file) {
    try {
      return open(file, false);
    } catch (DamagedException header) {
      return open(file, true);
    }
  }

  /**
   * Opens a file that is synced after every small write. Its blocks are written ahead, so that such
   * a sync commits no file-system journal. Truncate it to its {@link #soundSize} before any use.
   */
  public static AppendFile openJournal(Path file) {
    DiskAppendFile journal = open(file, false);
    journal.journal = true;
    return journal;
  }

  private static DiskAppendFile open(Path file, boolean newHeader) {
    try {
      FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE);
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      if (newHeader || channel.size() < HEADER_BYTES) {
        channel.write(header.putInt(MAGIC).putShort(VERSION).putShort((short) ~VERSION).flip(), 0);
        channel.force(true);
        syncDirectory(Objects.requireNonNull(file.toAbsolutePath().getParent()));
      }
      channel.read(header.clear(), 0);
      short version = header.getShort(4);
      if (header.getInt(0) != MAGIC || header.getShort(6) != (short) ~version) {
        channel.close();
        throw new DamagedException(file + " has a damaged header");
      }
      if (version != VERSION) {
        channel.close();
        throw new IllegalStateException(file + " is in format " + version + "; upgrade Tallyway");
      }
      return new DiskAppendFile(file, channel);
    } catch (IOException failure) {
      throw Halt.because("cannot open " + file, failure);
    }
  }

  /** Makes the creation, renaming or removal of a directory's entries durable. */
  public static void syncDirectory(Path directory) {
    try (FileChannel entries = FileChannel.open(directory)) {
      entries.force(true);
    } catch (IOException failure) {
      throw Halt.because("cannot sync " + directory, failure);
    }
  }

  @Override
  protected ByteBuffer readBytes(long position, ByteBuffer bytes) {
    int length = bytes.limit();
    try {
      while (bytes.position() < length) {
        bytes.limit(bytes.position() + Math.min(length - bytes.position(), MAX_TRANSFER_BYTES));
        if (channel.read(bytes, HEADER_BYTES + position + bytes.position()) < 0) {
          throw new DamagedException(file + " ends before " + (position + length));
        }
      }
    } catch (ClosedChannelException closed) {
      throw new IllegalStateException(file + " is closed", closed);
    } catch (IOException failure) {
      throw new DamagedException(file + " cannot be read at " + position, failure);
    }
    return bytes.flip();
  }

  @Override
  public void willRead(long position, int bytes) {
    advice.willRead(HEADER_BYTES + position, bytes);
  }

  @Override
  protected void writeBytes(long position, ByteBuffer bytes) {
    int length = bytes.limit();
    try {
      if (journal && length < SMALL_WRITE_BYTES && position + length > zeroedUntil) {
        zeroedUntil =
            position
                + channel.write(ByteBuffer.allocate(JOURNAL_LEAD_BYTES), HEADER_BYTES + position);
      }
      while (bytes.position() < length) {
        bytes.limit(bytes.position() + Math.min(length - bytes.position(), EarlySyncs.PIECE_BYTES));
        int written = channel.write(bytes, HEADER_BYTES + position + bytes.position());
        if (!journal) {
          earlySyncs.wrote(written);
        }
      }
    } catch (IOException failure) {
      throw Halt.because("cannot write " + file, failure);
    }
  }

  @Override
  protected void overwriteBytes(long position, ByteBuffer bytes) {
    try {
      while (bytes.hasRemaining()) {
        channel.write(bytes, HEADER_BYTES + position + bytes.position());
      }
    } catch (IOException failure) {
      throw Halt.because("cannot write " + file, failure);
    }
    sync();
  }

  @Override
  protected void truncateBytes(long position) {
    try {
      channel.truncate(HEADER_BYTES + position);
    } catch (IOException failure) {
      throw Halt.because("cannot truncate " + file, failure);
    }
    sync();
  }

  @Override
  public void sync() {
    try {
      channel.force(false);
    } catch (IOException failure) {
      // The kernel may have dropped the pages, so a second try could report a false success.
      throw Halt.because("cannot sync " + file, failure);
    }
  }

  @Override
  public void close() {
    advice.close();
    try {
      channel.close();
    } catch (IOException failure) {
      throw Halt.because("cannot close " + file, failure);
    }
  }
}
