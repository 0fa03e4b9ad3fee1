package org.tallyway.ledgerapi;

import java.util.List;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * How a gateway serves one bank. It tells each shard before it claims or asks the bank anything, so
 * that gateways which never meet still agree.
 *
 * @param rail see {@link org.tallyway.spend.AttemptNumber#railOf}
 */
public record Enrolment(String bank, long rail, boolean waitsForSeal) implements Wire {
  /**
   * A shard's answer.
   *
   * @param mayUseRail false if another of the bank's rails had this one's mark first
   * @param waitingForSeal the gateways that last said that the bank waits for the seal
   */
  public record Answer(boolean mayUseRail, List<String> waitingForSeal) implements Wire {
    @Override
    public void encode(Encoder out) {
      out.bool(mayUseRail).list(waitingForSeal, Encoder::text);
    }

    static Answer decode(Decoder in) {
      return new Answer(
          in.bool(), in.list(LedgerWire.MAX_ITEMS, from -> from.text(from.remaining())));
    }
  }

  @Override
  public void encode(Encoder out) {
    out.text(bank).i64(rail).bool(waitsForSeal);
  }

  public static Enrolment decode(Decoder in) {
    return new Enrolment(in.text(Genesis.MAX_NAME_BYTES), in.i64(), in.bool());
  }
}
