package org.tallyway.client.records;

import java.util.Optional;
import org.tallyway.client.payout.Particulars;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** A decision in its slot. The other fields are those of {@link Particulars}. */
public record LoggedDecision(
    long slot, Decision decision, String caller, String batch, long loggedAtMs) implements Wire {
  public static LoggedDecision decode(Decoder in) {
    return new LoggedDecision(
        in.number(),
        Decision.parse(in.bytes(in.remaining()).array()),
        in.text(in.remaining()),
        in.text(in.remaining()),
        in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(slot).bytes(decision.toBytes()).text(caller).text(batch).number(loggedAtMs);
  }

  public Particulars particulars(long outcomeAtMs) {
    return new Particulars(Optional.of(decision), caller, batch, loggedAtMs, outcomeAtMs);
  }
}
