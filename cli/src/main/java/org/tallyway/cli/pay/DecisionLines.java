package org.tallyway.cli.pay;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/** Decisions as JSON, one a line. */
final class DecisionLines implements Rows<Decision> {
  private final Lines lines;

  DecisionLines(InputStream in) {
    lines = new Lines(in);
  }

  @Override
  public Optional<Row<Decision>> next() throws IOException {
    return lines.advance() ? Optional.of(read()) : Optional.empty();
  }

  private Row<Decision> read() {
    JsonValue json = JsonValue.absent("the line");
    try {
      json = lines.json();
      Decision decision = DecisionJson.read(json);
      return new Row.Send<>(lines.number(), decision.id(), decision);
    } catch (JsonException | InvalidException invalid) {
      String advice = json.isObject() ? "" : " Write one JSON object a line, or name a table .csv.";
      var refusal = DecisionResultJson.invalid(json, invalid.getMessage() + advice);
      return new Row.Settled<>(ResultLine.of(lines.number(), refusal));
    }
  }
}
