package org.tallyway.log.clearing;

import java.util.List;
import org.tallyway.log.book.AmountCipher;
import org.tallyway.log.book.Figures.Form;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What a decision counts for in its limits and its batch. It is stored only through {@link
 * AmountCipher}.
 */
public record Amount(String currency, long minor) implements Wire {
  static final int CURRENCY_BYTES = 3;

  /** Takes an amount's place in a command while no limit or batch needs it. */
  public static final Amount UNSTATED = new Amount("", 0);

  /** Takes its place if a stop covers the decision. It is over every limit, and spends none. */
  public static final Amount STOPPED = new Amount("", 1);

  public static Amount of(Decision decision) {
    return new Amount(decision.currency(), decision.amountMinor());
  }

  static Amount decode(Decoder in, Form form) {
    return new Amount(in.text(CURRENCY_BYTES), form.read(in));
  }

  public static List<Amount> decodeAll(Decoder in, Form form) {
    return in.list(in.remaining(), from -> decode(from, form));
  }

  void encode(Encoder out, Form form) {
    out.text(currency).put(form.of(minor));
  }

  @Override
  public void encode(Encoder out) {
    encode(out, Form.ENCRYPTED);
  }
}
