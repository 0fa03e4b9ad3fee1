package org.tallyway.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.protocol.decision.PaymentOutcome.NOT_SENT;
import static org.tallyway.protocol.decision.PaymentOutcome.PAID;
import static org.tallyway.protocol.decision.PaymentOutcome.RECORDED;
import static org.tallyway.protocol.decision.PaymentOutcome.REJECTED;
import static org.tallyway.protocol.decision.PaymentOutcome.UNKNOWN;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PostalAddress;
import org.tallyway.protocol.statement.Holds;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.InvalidException;

/** The vectors for version 2 of a decision, and for what is left of holds. */
final class SecondVersionVectors {
  private record Told(Decision decision, PaymentOutcome outcome, long returnedMinor) {}

  private SecondVersionVectors() {}

  static void addTo(ObjectNode all) {
    var address = new PostalAddress("Königstraße", "12a", "70173", "Stuttgart", null, "DE");
    var full =
        new Decision(
            "p2",
            "w",
            Kind.PAY,
            500,
            "EUR",
            "bank-0",
            "ana@example.org",
            null,
            "Ana",
            null,
            new Details("p1", address, "COBADEFFXXX", "week 1"));
    ObjectNode out = all.putObject("decision_2").put("bytes", base64(full.toBytes()));
    byte[] first = decision("p", Kind.PAY, 1, "EUR", null).toBytes();
    ArrayNode wrong = out.putArray("must_fail");
    for (byte[] bytes :
        List.of(
            inVersion(2, Arrays.copyOf(first, first.length + 4)),
            inVersion(1, cutDetails(decision("r", Kind.RELEASE, 1, "EUR", "h").toBytes())),
            inVersion(3, full.toBytes()))) {
      assertThatThrownBy(() -> Decision.parse(bytes))
          .isInstanceOf(InvalidException.class)
          .hasMessageContaining("version");
      wrong.add(base64(bytes));
    }
    holds(all.putObject("holds"));
  }

  private static void holds(ObjectNode out) {
    List<Told> entries =
        List.of(
            new Told(decision("before its hold", Kind.RELEASE, 1000, "EUR", "h1"), PAID, 100),
            new Told(decision("h1", Kind.HOLD, 6000, "EUR", null), RECORDED, 0),
            new Told(decision("c1", Kind.CLAWBACK, 500, "EUR", "h1"), RECORDED, 0),
            new Told(decision("p1", Kind.PAY, 200, "EUR", "h1"), PAID, 0),
            new Told(decision("refused", Kind.RELEASE, 700, "EUR", "h1"), REJECTED, 0),
            new Told(decision("other currency", Kind.RELEASE, 900, "CHF", "h6"), PAID, 0),
            new Told(decision("h6", Kind.HOLD, 60, "JPY", null), PAID, 0),
            new Told(decision("Zo\u00EB", Kind.HOLD, 60, "NOK", null), PAID, 5),
            new Told(decision("other form", Kind.RELEASE, 20, "NOK", "Zoe\u0308"), PAID, 0),
            new Told(decision("h7", Kind.HOLD, 60, "PLN", null), PaymentOutcome.AT_BANK, 0),
            new Told(decision("h8", Kind.HOLD, 60, "SEK", null), PAID, 0),
            new Told(decision("doubt", Kind.RELEASE, 20, "SEK", "h8"), PaymentOutcome.IN_DOUBT, 0),
            new Told(decision("of a payment", Kind.CLAWBACK, 50, "EUR", "p1"), UNKNOWN, 0),
            new Told(decision("unsent", Kind.HOLD, 800, "EUR", null), NOT_SENT, 0),
            new Told(decision("h2", Kind.HOLD, 30, "EUR", "p1"), PAID, 0),
            new Told(decision("too much", Kind.PAY, 90, "EUR", "h2"), PAID, 0),
            new Told(decision("h3", Kind.HOLD, 40, "GBP", null), PAID, 0),
            new Told(decision("all of it", Kind.RELEASE, 40, "GBP", "h3"), PAID, 0),
            new Told(decision("h4", Kind.HOLD, 70, "USD", null), PAID, 0),
            new Told(decision("untold", Kind.RELEASE, 10, "USD", "h4"), UNKNOWN, 0),
            new Told(decision("h5", Kind.HOLD, 5, "USD", null), PAID, 0));
    var holds = new Holds();
    ArrayNode listed = out.putArray("entries");
    for (Told told : entries) {
      OptionalLong change =
          holds
              .add(told.decision(), told.outcome(), told.returnedMinor())
              .map(Holds.Change::minor)
              .orElse(OptionalLong.of(0));
      listed
          .addObject()
          .put("decision", base64(told.decision().toBytes()))
          .put("outcome", told.outcome().code())
          .put("returned_minor", told.returnedMinor())
          .put("change_in_held", change.isPresent() ? Long.valueOf(change.getAsLong()) : null);
    }
    ObjectNode left = out.putObject("still_held");
    holds.left().forEach((currency, minor) -> left.put(currency, minor.orElse(null)));
    assertThat(left)
        .hasToString(
            "{\"EUR\":4300,\"GBP\":0,\"JPY\":0,\"NOK\":35,\"PLN\":null,\"SEK\":null,\"USD\":null}");
  }

  private static Decision decision(
      String id, Kind kind, long minor, String currency, @Nullable String ref) {
    return new Decision(id, "w", kind, minor, currency, "bank-0", "ACCT1", null, null, ref);
  }

  private static byte[] cutDetails(byte[] bytes) {
    return Arrays.copyOf(bytes, bytes.length - 4);
  }

  private static byte[] inVersion(int version, byte[] bytes) {
    bytes[0] = (byte) version;
    return bytes;
  }

  private static String base64(byte[] bytes) {
    return Bytes.wrap(bytes).base64();
  }
}
