package org.tallyway.client.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonValue;

/** A {@link PaymentReport} as fields of a JSON object. What is zero or empty is left out. */
public final class ReportJson {
  public static final String RETURNED_MINOR = "returned_minor";
  public static final String BANK_CODE = "bank_code";

  private ReportJson() {}

  public static void writeFields(JsonGenerator out, PaymentReport report) throws IOException {
    out.writeStringField("outcome", report.outcome().code());
    if (report.returnedMinor() > 0) {
      out.writeNumberField(RETURNED_MINOR, report.returnedMinor());
    }
    writeCode(out, report.bankCode());
  }

  public static PaymentReport read(JsonValue json) {
    PaymentOutcome outcome = Codes.read(json, "outcome", PaymentOutcome.values());
    boolean partBack = outcome == PaymentOutcome.PAID && json.has(RETURNED_MINOR);
    return PaymentReport.of(
        outcome, partBack ? Math.max(0, json.number(RETURNED_MINOR)) : 0, codeIn(json));
  }

  public static void writeCode(JsonGenerator out, String bankCode) throws IOException {
    if (!bankCode.isEmpty()) {
      out.writeStringField(BANK_CODE, bankCode);
    }
  }

  public static String codeIn(JsonValue json) {
    return json.has(BANK_CODE) ? json.text(BANK_CODE) : "";
  }
}
