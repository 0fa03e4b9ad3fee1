package org.tallyway.cli.pay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/** The lines that {@code decide} wrote. Those that hold no usable receipt pass through. */
final class ReceiptLines implements Rows<String> {
  private final Lines lines;

  ReceiptLines(InputStream in) {
    lines = new Lines(in);
  }

  @Override
  public Optional<Row<String>> next() throws IOException {
    return lines.advance() ? Optional.of(read()) : Optional.empty();
  }

  private Row<String> read() {
    JsonValue json = JsonValue.absent("the line");
    try {
      json = lines.json();
      return read(json.sound());
    } catch (JsonException unreadable) {
      String detail = unreadable.detail() + " Give it the lines that decide wrote.";
      var refusal = new PaymentResult.Refused(PaymentResult.Refusal.INVALID_RECEIPT, detail, true);
      return new Row.Settled<>(
          ResultLine.of(lines.number(), json.peekText("id").orElse(null), refusal));
    }
  }

  private Row<String> read(JsonValue json) {
    boolean hasReceipt = json.peekText("receipt").isPresent();
    return switch (json.peekText("status").orElse(DecisionResultJson.ISSUED)) {
      case ResultLine.UNVERIFIED -> passedThrough(Ending.REFUSED);
      case Results.REFUSED -> hasReceipt ? toSend(json) : passedThrough(Ending.REFUSED);
      case Results.RETRY, Results.UNKNOWN ->
          hasReceipt ? toSend(json) : passedThrough(Ending.NO_RECEIPT);
      default -> toSend(json);
    };
  }

  private Row<String> toSend(JsonValue json) {
    String receipt = json.text("receipt");
    if (receipt.length() > Receipt.MAX_CHARS) {
      throw new JsonException("The receipt is too long.");
    }
    long line = json.has("line") ? json.number("line") : lines.number();
    return new Row.Send<>(line, json.textOrNull("id"), receipt);
  }

  private Row<String> passedThrough(Ending ending) {
    return new Row.Settled<>(new ResultLine(new String(lines.bytes(), UTF_8), ending));
  }
}
