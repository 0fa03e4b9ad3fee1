package org.tallyway.client.control;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * An order that no money go to a bank.
 *
 * @param bank empty for every bank
 * @param liftedAtMs zero while it stands
 */
public record Freeze(
    String id, String bank, String reason, String caller, long atMs, long liftedAtMs)
    implements Wire {
  public static final String PATH = "/v1/freezes";

  /**
   * The answer once every shard has a freeze.
   *
   * @param alreadyGranted how many of its payments had been granted and had no outcome yet
   * @param references the first of those in each shard
   */
  public record InForce(String id, long alreadyGranted, List<String> references) {
    static InForce read(JsonValue json) {
      return new InForce(
          json.text("id"),
          json.number("already_granted"),
          json.list("references", JsonValue::text));
    }

    public void writeFields(JsonGenerator out) throws IOException {
      out.writeStringField("id", id);
      out.writeNumberField("already_granted", alreadyGranted);
      Json.writeList(out, "references", references, JsonGenerator::writeString);
    }
  }

  public boolean stands() {
    return liftedAtMs == 0;
  }

  public boolean covers(String payoutsBank) {
    return bank.isEmpty() || bank.equals(payoutsBank);
  }

  /** Every group keeps this for ever, so it leaves the words to the audit feed. */
  public Freeze liftedAt(long utcMs) {
    return new Freeze(id, bank, "", "", atMs, Math.max(atMs + 1, utcMs));
  }

  public static Freeze decode(Decoder in) {
    return new Freeze(
        in.text(in.remaining()),
        in.text(in.remaining()),
        in.text(in.remaining()),
        in.text(in.remaining()),
        in.number(),
        in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.text(id).text(bank).text(reason).text(caller).number(atMs).number(liftedAtMs);
  }

  /**
   * @param complete false if a ledger shard gave no answer, or the log node may be behind
   */
  public record Listing(List<Freeze> standing, boolean complete) {}

  static Freeze read(JsonValue json) {
    return new Freeze(
        json.text("id"),
        json.has("bank") ? json.text("bank") : "",
        json.text("reason"),
        json.text("caller"),
        json.number("at_ms"),
        0);
  }

  public static void write(JsonGenerator out, Freeze freeze) throws IOException {
    out.writeStartObject();
    freeze.writeSubject(out, "id");
    out.writeStringField("reason", freeze.reason);
    out.writeStringField("caller", freeze.caller);
    out.writeNumberField("at_ms", freeze.atMs);
    out.writeEndObject();
  }

  public void writeSubject(JsonGenerator out, String idField) throws IOException {
    out.writeStringField(idField, id);
    if (!bank.isEmpty()) {
      out.writeStringField("bank", bank);
    }
  }
}
