package org.tallyway.protocol.statement;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * A watch's word on which convictions a statement must hold if it cannot hold them all: the first
 * that name its account, the first missed ranges that may hold its entries, and all that cost a
 * bond or are for a missed seal. An operator that has lost its bond can add others for nothing, and
 * without end.
 *
 * @param convictions how many of the board's list the watch went through, from the first
 * @param indexes places in that list
 */
public record RelevantConvictions(Hash tag, long convictions, List<Long> indexes)
    implements Signable {
  /** The operator can add those that name an account without end, too. */
  public static final int MAX_NAMING = 64;

  public static final int MAX_INDEXES = 1024;

  public RelevantConvictions {
    require(
        indexes.stream().allMatch(index -> index < convictions),
        "a conviction is beyond those covered");
  }

  public static WatchWord<RelevantConvictions> decodeSigned(Decoder in) {
    return WatchWord.decode(
        in,
        fields ->
            new RelevantConvictions(
                Hash.decode(fields), fields.number(), fields.list(MAX_INDEXES, Decoder::number)));
  }

  @Override
  public void encode(Encoder out) {
    out.put(tag).number(convictions).list(indexes, Encoder::number);
  }

  @Override
  public byte[] signedBytes(Genesis genesis) {
    return Domain.RELEVANT.message(genesis.fingerprint(), this);
  }
}
