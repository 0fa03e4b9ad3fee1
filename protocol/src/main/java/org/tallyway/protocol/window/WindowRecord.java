package org.tallyway.protocol.window;

import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * A sealed window, as the board keeps it for ever.
 *
 * @param countsRoot of the lane's counts map after this window
 * @param sealedAtMs board time
 * @param sealedUtcMs calendar time, for people; no rule uses it
 */
public record WindowRecord(
    ReservedWindow reserved,
    int used,
    Hash root,
    Hash countsRoot,
    long sealedAtMs,
    long sealedUtcMs)
    implements WindowState {
  public static WindowRecord decode(Decoder in) {
    return new WindowRecord(
        ReservedWindow.decode(in),
        in.number(Windows.SIZE),
        Hash.decode(in),
        Hash.decode(in),
        in.number(),
        in.number());
  }

  public static Proven<WindowRecord> decodeProven(Decoder in) {
    return Proven.decode(in, WindowRecord::decode);
  }

  @Override
  public void encode(Encoder out) {
    out.put(reserved).number(used).put(root).put(countsRoot).number(sealedAtMs).number(sealedUtcMs);
  }

  @Override
  public int lane() {
    return reserved.lane();
  }

  @Override
  public long window() {
    return reserved.window();
  }

  @Override
  public PublicKey signingKey() {
    return reserved.signingKey();
  }

  public long firstSlot() {
    return Windows.firstSlot(window());
  }
}
