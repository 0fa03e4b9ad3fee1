package org.tallyway.replication.world;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.FileWork;

/**
 * A small file that holds one checksummed value and is overwritten in place. It is only ever
 * evidence beside the log, so one that is missing, torn or damaged reads as empty.
 */
public final class NoteFile {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private NoteFile() {}

  public static <T> Optional<T> read(Path file, Function<Decoder, T> decode) {
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
      int checksum = bytes.getInt();
      int length = bytes.getInt();
      if (length < 0 || length > bytes.remaining()) {
        return Optional.empty();
      }
      byte[] body = new byte[length];
      bytes.get(body);
      return checksum == checksum(body)
          ? Optional.of(Decoder.parse(body, decode))
          : Optional.empty();
    } catch (IOException | BufferUnderflowException | InvalidException unreadable) {
      return Optional.empty();
    }
  }

  public static FileChannel open(Path file) throws IOException {
    return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  /** Does not sync. */
  public static void write(FileChannel file, Wire value) throws IOException {
    byte[] body = value.toBytes();
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + body.length);
    FileWork.writeFully(file, bytes.putInt(checksum(body)).putInt(body.length).put(body).flip(), 0);
  }

  private static int checksum(byte[] body) {
    var crc = new CRC32C();
    crc.update(body);
    return (int) crc.getValue();
  }
}
