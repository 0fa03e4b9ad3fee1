package org.tallyway.client.brakes;

import static org.tallyway.protocol.wire.InvalidException.require;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.regex.Pattern;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonValue;

/**
 * How a batch stands in all lanes together.
 *
 * @param outcomes how many of its payouts have each, as far as the log has heard
 * @param uncleared those not sent that the log has never let go: they wait for the approval, for
 *     their turn after it, or for a person
 * @param overLimit those of them that wait for a person
 */
public record BatchReport(
    String name,
    State state,
    BatchSums sums,
    Map<PaymentOutcome, Long> outcomes,
    long uncleared,
    long overLimit) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]{0,127}");

  public enum State {
    OPEN,
    APPROVED,
    CANCELLED
  }

  /** Gives back a name that a batch may have. It goes into a path as it is. */
  public static String checkName(String name) {
    require(
        NAME.matcher(name).matches(),
        "a batch's name must be 1 to 128 ASCII letters, digits or . _ : - and begin with a letter or digit");
    return name;
  }

  public long count(PaymentOutcome outcome) {
    return outcomes.getOrDefault(outcome, 0L);
  }

  /** How many a gateway has taken to a bank. */
  public long alreadyLeft() {
    return sums.count() - count(PaymentOutcome.CANCELLED) - uncleared - unconfirmed();
  }

  /** How many the log had let go, and has yet to hear of as either cancelled or left. */
  public long unconfirmed() {
    return count(PaymentOutcome.NOT_SENT) - uncleared + count(PaymentOutcome.IN_DOUBT);
  }

  public static BatchReport read(JsonValue json) {
    JsonValue counts = json.get("outcomes");
    Map<PaymentOutcome, Long> outcomes = new EnumMap<>(PaymentOutcome.class);
    counts.names().forEach(code -> outcomes.put(PaymentOutcome.of(code), counts.number(code)));
    return new BatchReport(
        json.text("name"),
        Codes.read(json, "state", State.values()),
        BatchSums.read(json),
        outcomes,
        json.number("uncleared"),
        json.number("over_limit"));
  }

  public void writeFields(JsonGenerator out) throws IOException {
    out.writeStringField("name", name);
    out.writeStringField("state", Codes.of(state));
    sums.writeFields(out);
    out.writeObjectFieldStart("outcomes");
    for (PaymentOutcome outcome : EnumSet.complementOf(EnumSet.of(PaymentOutcome.UNKNOWN))) {
      out.writeNumberField(outcome.code(), count(outcome));
    }
    out.writeEndObject();
    out.writeNumberField("uncleared", uncleared);
    out.writeNumberField("over_limit", overLimit);
    if (state == State.CANCELLED) {
      out.writeNumberField("cancelled", count(PaymentOutcome.CANCELLED) + uncleared);
      out.writeNumberField("already_left", alreadyLeft());
      out.writeNumberField("unconfirmed", unconfirmed());
    }
  }
}
