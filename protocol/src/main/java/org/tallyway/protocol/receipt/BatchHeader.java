package org.tallyway.protocol.receipt;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * What one signature covers: a run of slots, and the root of their leaves.
 *
 * @param blockHash of the block that reserved the window
 */
public record BatchHeader(
    int lane, long window, Hash blockHash, long firstSlot, int count, Hash root)
    implements Signable {
  /** This keeps a receipt's path to 8 hashes, and so a demand under 500 bytes. */
  public static final int MAX_COUNT = 256;

  public BatchHeader {
    require(count >= 1 && count <= MAX_COUNT, "a batch holds 1 to 256 leaves");
    require(firstSlot <= Decoder.MAX_NUMBER - count, "the batch's slots are out of range");
  }

  public static BatchHeader decode(Decoder in) {
    return new BatchHeader(
        Genesis.decodeLane(in),
        Windows.decodeWindow(in),
        Hash.decode(in),
        in.number(),
        in.number(MAX_COUNT),
        Hash.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane).number(window).put(blockHash).number(firstSlot).number(count).put(root);
  }

  @Override
  public byte[] signedBytes(Genesis genesis) {
    return Domain.BATCH.message(genesis.logId(lane), this);
  }

  /** Whether these slots lie in that reservation, and the header was made after it. */
  public boolean isWithin(ReservedWindow reserved) {
    return lane == reserved.lane()
        && window == reserved.window()
        && blockHash.equals(reserved.blockHash())
        && Windows.windowOf(firstSlot) == window
        && Windows.windowOf(firstSlot + count - 1) == window;
  }
}
