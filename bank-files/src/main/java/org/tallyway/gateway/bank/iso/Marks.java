package org.tallyway.gateway.bank.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * Small files that are set once and never change. A mark is set by making a hard link, which is
 * atomic and fails if the name exists, so of several gateways exactly one sets it.
 */
final class Marks {
  private static final int MAX_TEXT_BYTES = 256;

  private Marks() {}

  /** Writes a synced file for marks to be linked to. */
  static Path prepare(Path file, String text) throws IOException {
    return write(file, new Encoder().u8(Wire.VERSION).text(text).i32(checksum(text)).toArray());
  }

  static Path write(Path file, byte[] content) throws IOException {
    return Files.write(file, content, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
  }

  /** Sets a mark unless it is set, and says whether this call did it. It is not synced yet. */
  static boolean set(Path mark, Path prepared) throws IOException {
    try {
      Files.createLink(mark, prepared);
      return true;
    } catch (FileAlreadyExistsException taken) {
      // A network file system may say this of the caller's own link, if a reply was lost.
      return Files.isSameFile(mark, prepared);
    }
  }

  /** Empty only if the mark is certainly not set. */
  static Optional<String> read(Path mark) throws IOException {
    try {
      return Optional.of(Decoder.parse(Files.readAllBytes(mark), Marks::decode));
    } catch (NoSuchFileException unset) {
      return Optional.empty();
    } catch (InvalidException damaged) {
      throw new IOException(mark + ": " + damaged.getMessage(), damaged);
    }
  }

  static void sync(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      channel.force(true);
    }
  }

  private static String decode(Decoder in) {
    String text = in.text(MAX_TEXT_BYTES);
    require(in.i32() == checksum(text), "its checksum is wrong");
    return text;
  }

  private static int checksum(String text) {
    var crc = new CRC32C();
    crc.update(text.getBytes(UTF_8));
    return (int) crc.getValue();
  }
}
