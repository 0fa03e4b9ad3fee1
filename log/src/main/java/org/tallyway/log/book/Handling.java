package org.tallyway.log.book;

import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What a replica needs, besides the archive, to make a decision's receipt again and to pay it.
 *
 * @param lockedKey the body's key, which only the bank's key unlocks. A disk alone shows nothing.
 */
public record Handling(String bank, Hash lockedKey, Wish wish) implements Wire {
  private static final Wish[] WISHES = Wish.values();

  /** What the engine asked of the log. The order is part of the format. */
  public enum Wish {
    RECEIPT,
    PAYOUT,
    /** A payout that someone is waiting for. */
    INSTANT_PAYOUT
  }

  /** Whether the engine asked the log to take it to its bank. */
  public boolean asked() {
    return wish != Wish.RECEIPT;
  }

  public static Handling decode(Decoder in) {
    return new Handling(in.text(Genesis.MAX_NAME_BYTES), Hash.decode(in), in.choice(WISHES));
  }

  @Override
  public void encode(Encoder out) {
    out.text(bank).put(lockedKey).choice(wish);
  }
}
