package org.tallyway.ledgerapi;

import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Why a bank rejected a payment. No rule rests on it.
 *
 * @param text the bank's code and words, as one line
 * @param code the code alone, or empty
 */
public record Grounds(SlotId slot, String text, String code) implements Wire {
  private static final int MAX_CHARACTERS = 200;
  public static final int MAX_BYTES = 4 * MAX_CHARACTERS;

  /** Makes one short line of what a bank said. Either part may be empty. */
  public static Grounds of(SlotId slot, String code, String words) {
    String both = code.isBlank() || words.isBlank() ? code + words : code + ", " + words;
    return new Grounds(slot, line(both, MAX_CHARACTERS), codeOf(code));
  }

  static String codeOf(String said) {
    return line(said, PaymentReport.MAX_CODE_CHARACTERS);
  }

  private static String line(String said, int mostCharacters) {
    return said.replaceAll("[\\p{C}\\p{Z}]+", " ")
        .strip()
        .codePoints()
        .limit(mostCharacters)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  @Override
  public void encode(Encoder out) {
    out.put(slot).text(text).text(code);
  }

  static Grounds decode(Decoder in) {
    return new Grounds(
        SlotId.decode(in), in.text(MAX_BYTES), in.text(PaymentReport.MAX_CODE_BYTES));
  }

  /** Reads a record by itself. What release 0.2.0 stored ends before the code. */
  public static Grounds decodeStored(Decoder in) {
    return new Grounds(
        SlotId.decode(in),
        in.text(MAX_BYTES),
        in.remaining() == 0 ? "" : in.text(PaymentReport.MAX_CODE_BYTES));
  }
}
