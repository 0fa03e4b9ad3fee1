package org.tallyway.client.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.runtime.json.JsonValue;

/** What a gateway answers when it is told of a return: how the payment stands afterwards. */
public record ReturnState(String reference, PaymentReport report) {
  public static final String PATH = "/v1/returns";

  public PaymentOutcome outcome() {
    return report.outcome();
  }

  public void writeFields(JsonGenerator out) throws IOException {
    out.writeStringField("reference", reference);
    ReportJson.writeFields(out, report);
  }

  public static ReturnState read(JsonValue json) {
    return new ReturnState(json.text("reference"), ReportJson.read(json));
  }
}
