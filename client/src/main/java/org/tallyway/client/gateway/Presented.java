package org.tallyway.client.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.Set;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * A receipt as it is sent to a gateway.
 *
 * @param attempt the attempt that an earlier answer said was this caller's own
 */
public record Presented(String receipt, OptionalLong attempt) {
  /** Marks a cancellation that the log makes by itself. */
  public static final String FOR_LOG_HEADER = "tallyway-for-log";

  private static final String RECEIPT = "receipt";

  public Presented(String receipt) {
    this(receipt, OptionalLong.empty());
  }

  public boolean isPublicPart() {
    return Receipt.withoutPrivatePart(receipt).equals(receipt);
  }

  /** Refuses with an {@code InvalidException}. */
  public Receipt parse() {
    return Receipt.parse(receipt);
  }

  public static Presented read(JsonValue item) {
    if (!item.isObject()) {
      return new Presented(item.text());
    }
    item.only(Set.of(RECEIPT, PaymentReply.ATTEMPT));
    return new Presented(item.text(RECEIPT), OptionalLong.of(PaymentReply.requiredAttempt(item)));
  }

  public static void write(JsonGenerator out, Presented item) throws IOException {
    if (item.attempt.isEmpty()) {
      Json.writeLongText(out, item.receipt);
    } else {
      out.writeStartObject();
      out.writeStringField(RECEIPT, item.receipt);
      PaymentReply.writeAttempt(out, item.attempt.getAsLong());
      out.writeEndObject();
    }
  }

  @Override
  public String toString() {
    return "Presented[receipt=%s, attempt=%s]".formatted(Receipt.forDisplay(receipt), attempt);
  }
}
