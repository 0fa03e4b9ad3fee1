package org.tallyway.board.block;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Halt;

/**
 * Packs items into a block as one DEFLATE stream. Hashes do not compress, but repeats do, so
 * demands from one batch share its header and answers from one window their upper path.
 */
public final class ItemPacker implements AutoCloseable {
  /** The most that an item's length, its flush and DEFLATE's stored-block headers add to it. */
  public static final int ITEM_OVERHEAD_BYTES = 32;

  /** The largest item that fits in a block. */
  public static final int MAX_ITEM_BYTES = Block.MAX_PACKED_BYTES - ITEM_OVERHEAD_BYTES;

  private static final int MAX_UNPACKED_BYTES = 4 * Block.MAX_BYTES;

  private final Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);
  private final ByteBuffer packed = ByteBuffer.allocate(Block.MAX_BYTES);
  private int count;
  private int unpackedBytes;

  /** Whether the item is sure to fit, even if it shares nothing. */
  public boolean fits(Bytes item) {
    int worstBytes = item.length() + ITEM_OVERHEAD_BYTES;
    return count < Block.MAX_ITEMS
        && packed.position() + worstBytes <= Block.MAX_PACKED_BYTES
        && unpackedBytes + worstBytes <= MAX_UNPACKED_BYTES;
  }

  /** Adds an item that {@link #fits}. */
  public void add(Bytes item) {
    byte[] framed = new Encoder(item.length() + 3).bytes(item).toArray();
    deflater.setInput(framed);
    // A flush after each item keeps the size so far exact.
    deflater.deflate(packed, Deflater.SYNC_FLUSH);
    Halt.check(
        deflater.needsInput() && packed.position() <= Block.MAX_PACKED_BYTES,
        "an item overflowed its block");
    count++;
    unpackedBytes += framed.length;
  }

  public int count() {
    return count;
  }

  public Bytes packed() {
    return Bytes.wrap(Arrays.copyOf(packed.array(), packed.position()));
  }

  @Override
  public void close() {
    deflater.end();
  }

  static List<Bytes> unpack(Bytes packed, int count) {
    ByteBuffer unpacked = ByteBuffer.allocate(count == 0 ? 0 : MAX_UNPACKED_BYTES);
    try (Inflater inflater = new Inflater(true)) {
      inflater.setInput(packed.array());
      inflater.inflate(unpacked);
      require(inflater.needsInput(), "the block's items unpack to too many bytes");
    } catch (DataFormatException malformed) {
      throw new InvalidException("the block's items cannot be unpacked");
    }
    Decoder in = new Decoder(unpacked.array(), 0, unpacked.position());
    List<Bytes> items = Stream.generate(() -> in.bytes(MAX_ITEM_BYTES)).limit(count).toList();
    require(in.remaining() == 0, "the block holds more items than it says");
    return items;
  }
}
