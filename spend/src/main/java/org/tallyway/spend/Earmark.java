package org.tallyway.spend;

import java.util.random.RandomGenerator;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The log's guess at a slot's leaf and bank, and the one attempt that a shard's leader may grant
 * for it without asking its quorum again. If that leader is lost, this is the attempt to fence.
 */
public record Earmark(SlotId slot, Hash leaf, String bank, long attempt) implements Wire {
  public Earmark redrawn(RandomGenerator random) {
    return new Earmark(slot, leaf, bank, new AttemptNumber(attempt).redrawn(random).bits());
  }

  /** Whether this is a claim for the very receipt that was guessed. */
  boolean fits(Presentation presented) {
    return presented.leaf().equals(leaf)
        && presented.intent() instanceof Presentation.Claim claim
        && claim.bank().equals(bank);
  }

  @Override
  public void encode(Encoder out) {
    out.put(slot).put(leaf).text(bank).i64(attempt);
  }

  public static Earmark decode(Decoder in) {
    return new Earmark(
        SlotId.decode(in), Hash.decode(in), in.text(Genesis.MAX_NAME_BYTES), in.i64());
  }
}
