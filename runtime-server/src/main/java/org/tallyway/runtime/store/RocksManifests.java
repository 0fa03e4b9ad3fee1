package org.tallyway.runtime.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Looks for the one kind of damage that RocksDB does not report. It reads the type of a manifest's
 * or log's record before its checksum, and spins for ever on a type that belongs in a recycled log.
 */
final class RocksManifests {
  /** The file is blocks of records, each a checksum, a length and a type, and then its bytes. */
  private static final int BLOCK_BYTES = 32 << 10;

  private static final int LENGTH_AT = 4;
  private static final int TYPE_AT = 6;
  private static final int HEADER_BYTES = 7;

  /** Padding, a whole record, and a first, middle and last fragment count from 0 to this. */
  private static final int LAST_TYPE = 4;

  private RocksManifests() {}

  /** Throws a {@link DamagedException} for a store that must not be handed to RocksDB. */
  static void check(Path store) throws IOException {
    try (DirectoryStream<Path> manifests = Files.newDirectoryStream(store, "{MANIFEST-*,*.log}")) {
      for (Path manifest : manifests) {
        try (InputStream in = Files.newInputStream(manifest)) {
          for (long left = Files.size(manifest); left > 0; left -= BLOCK_BYTES) {
            byte[] block = in.readNBytes(BLOCK_BYTES);
            checkBlock(manifest, ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN));
          }
        }
      }
    }
  }

  private static void checkBlock(Path manifest, ByteBuffer block) {
    for (int at = 0; at + HEADER_BYTES <= block.limit(); ) {
      if (Byte.toUnsignedInt(block.get(at + TYPE_AT)) > LAST_TYPE) {
        throw new DamagedException(manifest + " holds a record of an unknown type");
      }
      at += HEADER_BYTES + Short.toUnsignedInt(block.getShort(at + LENGTH_AT));
    }
  }
}
