package org.tallyway.protocol.statement;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * A watch's own count of a tag's sealed leaves. The operator's count is only the highest ordinal,
 * so it cannot show a second leaf with the same one.
 *
 * @param windows how many of the lane's windows were counted, from the first
 * @param misnumbered the leaves whose ordinal is not one above the highest before them, and the
 *     malformed ones that bear the tag
 */
public record Census(int lane, Hash tag, long windows, long leaves, long misnumbered)
    implements Signable {
  public static Census decode(Decoder in) {
    return new Census(
        Genesis.decodeLane(in), Hash.decode(in), in.number(), in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane).put(tag).number(windows).number(leaves).number(misnumbered);
  }

  public static WatchWord<Census> decodeSigned(Decoder in) {
    return WatchWord.decode(in, Census::decode);
  }

  @Override
  public byte[] signedBytes(Genesis genesis) {
    return Domain.CENSUS.message(genesis.logId(lane), this);
  }
}
