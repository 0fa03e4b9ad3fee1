package org.tallyway.sandbox.bank;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.JsonValue;

/**
 * What a gateway told a bank to do, exactly as it came.
 *
 * @param ref the id of the decision that it follows, such as the hold that it ends; or empty
 */
public record Instruction(
    String id,
    String kind,
    long amountMinor,
    String currency,
    String bank,
    String account,
    String ref)
    implements Wire {
  /** The bank rejects any account that starts with this, so that rejections can be tried. */
  public static final String CLOSED_ACCOUNT = "CLOSED";

  public Instruction(
      String id, String kind, long amountMinor, String currency, String bank, String account) {
    this(id, kind, amountMinor, currency, bank, account, "");
  }

  static Instruction read(JsonValue json, String bank) {
    return new Instruction(
        json.text("id"),
        json.text("kind"),
        json.number("amount_minor"),
        json.text("currency"),
        bank,
        json.text("account"),
        json.has("ref") ? json.text("ref") : "");
  }

  static Instruction decode(Decoder in, boolean withRef) {
    return new Instruction(
        text(in), text(in), in.i64(), text(in), text(in), text(in), withRef ? text(in) : "");
  }

  @Override
  public void encode(Encoder out) {
    out.text(id).text(kind).i64(amountMinor).text(currency).text(bank).text(account);
    if (!ref.isEmpty()) {
      out.text(ref);
    }
  }

  void writeFields(JsonGenerator out) throws IOException {
    out.writeStringField("id", id);
    out.writeStringField("kind", kind);
    out.writeNumberField("amount_minor", amountMinor);
    out.writeStringField("currency", currency);
    out.writeStringField("bank", bank);
    out.writeStringField("account", account);
    if (!ref.isEmpty()) {
      out.writeStringField("ref", ref);
    }
  }

  private static String text(Decoder in) {
    return in.text(in.remaining());
  }
}
