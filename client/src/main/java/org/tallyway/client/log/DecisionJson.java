package org.tallyway.client.log;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PostalAddress;
import org.tallyway.runtime.json.JsonValue;

/** The JSON form of a decision. */
public final class DecisionJson {
  private static final Set<String> FIELDS =
      Set.of(
          "id",
          "worker",
          "kind",
          "amount_minor",
          "currency",
          "bank",
          "account",
          "reason",
          "payee_name",
          "ref",
          "replaces",
          "payee_address",
          "payee_bank",
          "descriptor");
  private static final Set<String> ADDRESS_FIELDS =
      Set.of("street", "building", "post_code", "town", "region", "country");

  private DecisionJson() {}

  /**
   * Reads a decision, or throws a {@code JsonException} or {@code InvalidException} naming the
   * field at fault. Whether its bank exists is for the caller to check.
   */
  public static Decision read(JsonValue json) {
    json.sound().only(FIELDS);
    Decision decision =
        Decision.of(
            json.text("id"),
            json.text("worker"),
            Kind.of(json.text("kind")),
            json.number("amount_minor"),
            json.text("currency"),
            json.text("bank"),
            json.text("account"),
            json.textOrNull("reason"),
            json.textOrNull("payee_name"),
            json.textOrNull("ref"));
    JsonValue address = json.get("payee_address");
    var details =
        new Details(
            json.textOrNull("replaces"),
            address.isPresent() ? readAddress(address) : null,
            json.textOrNull("payee_bank"),
            json.textOrNull("descriptor"));
    return details.equals(Details.NONE) ? decision : decision.with(details);
  }

  private static PostalAddress readAddress(JsonValue json) {
    json.sound().only(ADDRESS_FIELDS);
    return new PostalAddress(
        json.textOrNull("street"),
        json.textOrNull("building"),
        json.textOrNull("post_code"),
        json.text("town"),
        json.textOrNull("region"),
        json.text("country"));
  }

  public static void write(JsonGenerator out, Decision decision) throws IOException {
    out.writeStartObject();
    writeFields(out, decision);
    out.writeEndObject();
  }

  /** Adds the decision's fields to an object that the caller has opened. */
  public static void writeFields(JsonGenerator out, Decision decision) throws IOException {
    out.writeStringField("id", decision.id());
    out.writeStringField("worker", decision.worker());
    out.writeStringField("kind", decision.kind().code());
    out.writeNumberField("amount_minor", decision.amountMinor());
    out.writeStringField("currency", decision.currency());
    out.writeStringField("bank", decision.bank());
    out.writeStringField("account", decision.account());
    writeIfGiven(out, "reason", decision.reason());
    writeIfGiven(out, "payee_name", decision.payeeName());
    writeIfGiven(out, "ref", decision.ref());
    Details details = decision.details();
    writeIfGiven(out, "replaces", details.replaces());
    writeForBank(out, details);
  }

  /** Adds the details that a bank is told. */
  public static void writeForBank(JsonGenerator out, Details details) throws IOException {
    if (details.payeeAddress() != null) {
      writeAddress(out, details.payeeAddress());
    }
    writeIfGiven(out, "payee_bank", details.payeeBank());
    writeIfGiven(out, "descriptor", details.descriptor());
  }

  private static void writeAddress(JsonGenerator out, PostalAddress address) throws IOException {
    out.writeObjectFieldStart("payee_address");
    writeIfGiven(out, "street", address.street());
    writeIfGiven(out, "building", address.building());
    writeIfGiven(out, "post_code", address.postCode());
    out.writeStringField("town", address.town());
    writeIfGiven(out, "region", address.region());
    out.writeStringField("country", address.country());
    out.writeEndObject();
  }

  static void writeIfGiven(JsonGenerator out, String field, @Nullable String text)
      throws IOException {
    if (text != null) {
      out.writeStringField(field, text);
    }
  }
}
