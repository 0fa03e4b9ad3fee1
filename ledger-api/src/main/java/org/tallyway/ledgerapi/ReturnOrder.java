package org.tallyway.ledgerapi;

import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** A person's word about a return, with what its sender had seen. */
public record ReturnOrder(Seen seen, Return word) implements Wire {
  /**
   * @param report how the payment stands afterwards
   * @param overtaken whether a later word says otherwise, so that nothing was done
   */
  public record Answer(PaymentReport report, boolean overtaken) {
    public static final LedgerWire.Format<Answer> FORMAT =
        new LedgerWire.Format<>(
            (answer, out) -> out.put(answer.report).bool(answer.overtaken),
            in -> new Answer(PaymentReport.decode(in), in.bool()));
  }

  public static ReturnOrder decode(Decoder in) {
    return new ReturnOrder(Seen.decode(in), Return.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(seen).put(word);
  }
}
