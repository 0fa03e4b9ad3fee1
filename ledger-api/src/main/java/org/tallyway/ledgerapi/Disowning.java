package org.tallyway.ledgerapi;

import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.spend.OpenClaim;

/**
 * A {@linkplain OpenClaim#sender sender}'s word that these attempts are not on their way from it,
 * and never will be. They may have reached their banks already, so it frees nothing.
 */
public record Disowning(String sender, List<HeldAttempt> attempts) implements Wire {
  @Override
  public void encode(Encoder out) {
    out.text(sender).list(attempts);
  }

  static Disowning decode(Decoder in) {
    return new Disowning(
        in.text(OpenClaim.MAX_SENDER_BYTES), in.list(LedgerWire.MAX_ITEMS, HeldAttempt::decode));
  }
}
