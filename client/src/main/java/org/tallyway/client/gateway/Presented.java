package org.tallyway.client.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.receipt.ReceiptFrame;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * A receipt as it is sent to a gateway.
 *
 * @param attempt the attempt that an earlier answer said was this caller's own
 * @param unpacked stands for the text, if it came in a {@link ReceiptFrame}
 */
public record Presented(String receipt, OptionalLong attempt, @Nullable Receipt unpacked) {
  /** The content type of a request that is one {@link ReceiptFrame}. Only the log sends those. */
  public static final String FRAME_TYPE = "application/vnd.tallyway.receipts";

  /** Marks a request that the log makes by itself, and cannot put in a frame. */
  public static final String FOR_LOG_HEADER = "tallyway-for-log";

  private static final String RECEIPT = "receipt";

  public Presented(String receipt) {
    this(receipt, OptionalLong.empty());
  }

  public Presented(String receipt, OptionalLong attempt) {
    this(receipt, attempt, null);
  }

  public static List<Presented> readFrame(byte[] frame) {
    return ReceiptFrame.unpack(frame, ListRequest.MAX_ITEMS).stream()
        .map(each -> new Presented("", OptionalLong.empty(), each))
        .toList();
  }

  public boolean isPublicPart() {
    return unpacked == null && Receipt.withoutPrivatePart(receipt).equals(receipt);
  }

  /** Refuses with an {@code InvalidException}. */
  public Receipt parse() {
    return unpacked == null ? Receipt.parse(receipt) : unpacked;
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
}
