package org.tallyway.client.records;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * Part of an {@link OpenList} as it stood at one moment, the longest open first.
 *
 * @param totals of the whole list, on every page
 * @param next where the list goes on, unless this is its end
 */
public record OpenPage(
    List<Item> items, List<Balance> totals, Optional<String> next, Coverage coverage, Gaps gaps) {
  private static final String MAY_BE_PAID = "may_be_paid_minor";

  /**
   * @param payout as it stood then
   * @param restMinor how much of it was still owed or held
   * @param underWayMinor the part of the rest for which a decision was logged, and not yet
   *     executed, or that may be paid. It must not be paid again unseen.
   * @param mayBePaidMinor the part of that which a person must judge: payments name the item, and
   *     the log cannot tell whether they were meant for it
   * @param mayBePaidBy the ids of the ten largest of those payments
   * @param sinceMs UTC
   */
  public record Item(
      PayoutEvent payout,
      long restMinor,
      long underWayMinor,
      long mayBePaidMinor,
      List<String> mayBePaidBy,
      long sinceMs) {
    public static Item read(JsonValue json) {
      return new Item(
          PayoutEvent.read(json),
          json.number("rest_minor"),
          json.number("under_way_minor"),
          json.has(MAY_BE_PAID) ? json.number(MAY_BE_PAID) : 0,
          json.has("may_be_paid_by") ? json.list("may_be_paid_by", JsonValue::text) : List.of(),
          json.number("since_ms"));
    }

    public static void write(JsonGenerator out, Item item) throws IOException {
      out.writeStartObject();
      item.payout.writeFields(out);
      out.writeNumberField("rest_minor", item.restMinor);
      out.writeNumberField("under_way_minor", item.underWayMinor);
      if (item.mayBePaidMinor > 0) {
        out.writeNumberField(MAY_BE_PAID, item.mayBePaidMinor);
        Json.writeList(out, "may_be_paid_by", item.mayBePaidBy, JsonGenerator::writeString);
      }
      out.writeNumberField("since_ms", item.sinceMs);
      out.writeEndObject();
    }
  }

  public record Balance(
      String bank, String currency, long count, BigInteger restMinor, BigInteger mayBePaidMinor) {
    private static Balance read(JsonValue json) {
      return new Balance(
          json.text("bank"),
          json.text("currency"),
          json.number("count"),
          json.get("rest_minor").bigNumber(),
          json.has(MAY_BE_PAID) ? json.get(MAY_BE_PAID).bigNumber() : BigInteger.ZERO);
    }

    private static void write(JsonGenerator out, Balance balance) throws IOException {
      out.writeStartObject();
      out.writeStringField("bank", balance.bank);
      out.writeStringField("currency", balance.currency);
      out.writeNumberField("count", balance.count);
      out.writeNumberField("rest_minor", balance.restMinor);
      if (balance.mayBePaidMinor.signum() > 0) {
        out.writeNumberField(MAY_BE_PAID, balance.mayBePaidMinor);
      }
      out.writeEndObject();
    }
  }

  public static OpenPage read(JsonValue json) {
    return new OpenPage(
        json.list("items", Item::read),
        json.list("totals", Balance::read),
        Optional.ofNullable(json.textOrNull("next")),
        Coverage.read(json),
        Gaps.read(json));
  }

  public void writeFields(JsonGenerator out) throws IOException {
    Json.writeList(out, "items", items, Item::write);
    out.writeStringField("next", next.orElse(null));
    writeSummary(out);
  }

  /** The fields that every page of one list shares. */
  public void writeSummary(JsonGenerator out) throws IOException {
    Json.writeList(out, "totals", totals, Balance::write);
    coverage.writeFields(out);
    gaps.writeFields(out);
  }
}
