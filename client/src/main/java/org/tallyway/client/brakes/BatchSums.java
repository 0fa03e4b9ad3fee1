package org.tallyway.client.brakes;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.text.Money;

/**
 * What an approver confirms of a batch.
 *
 * @param totals minor units by currency, whatever the decisions' kinds. A total stops at {@link
 *     #TOO_LARGE}.
 */
public record BatchSums(long count, Map<String, Long> totals) implements Wire {
  public static final BatchSums NONE = new BatchSums(0, Map.of());

  /** Stands for this much or more, so a batch with such a total cannot be approved. */
  public static final long TOO_LARGE = Decoder.MAX_NUMBER;

  public BatchSums {
    totals = Collections.unmodifiableMap(new TreeMap<>(totals));
  }

  public static long add(long total, long amountMinor) {
    return Math.min(total + amountMinor, TOO_LARGE);
  }

  public BatchSums plus(BatchSums more) {
    var all = new TreeMap<>(totals);
    more.totals.forEach((currency, total) -> all.merge(currency, total, BatchSums::add));
    return new BatchSums(count + more.count, all);
  }

  /** As people read it, in major units. */
  public String words() {
    return count
        + " payouts"
        + totals.entrySet().stream()
            .map(total -> ", " + Money.words(total.getValue(), total.getKey()))
            .collect(Collectors.joining());
  }

  public static BatchSums read(JsonValue json) {
    JsonValue totals = json.get("totals").sound();
    return new BatchSums(
        json.number("count"),
        totals.names().stream().collect(Collectors.toMap(name -> name, totals::number)));
  }

  public void writeFields(JsonGenerator out) throws IOException {
    out.writeNumberField("count", count);
    out.writeObjectFieldStart("totals");
    for (var total : totals.entrySet()) {
      out.writeNumberField(total.getKey(), total.getValue());
    }
    out.writeEndObject();
  }

  public static BatchSums decode(Decoder in) {
    Map<String, Long> totals = new TreeMap<>();
    for (int left = in.number(in.remaining()); left > 0; left--) {
      totals.put(in.text(in.remaining()), in.number());
    }
    return new BatchSums(in.number(), totals);
  }

  @Override
  public void encode(Encoder out) {
    out.number(totals.size());
    totals.forEach((currency, total) -> out.text(currency).number(total));
    out.number(count);
  }
}
