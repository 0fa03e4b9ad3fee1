package org.tallyway.client.statement;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.saved.SavedJson;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.json.Json;

/** The fields of a saved statement. Writing and checking both go through here. */
final class StatementFields {
  static final String FORMAT = "tallyway-statement";
  static final int VERSION = 1;
  static final String ENTRIES = "entries";

  private StatementFields() {}

  static void head(JsonGenerator out, AccountHistory history) throws IOException {
    out.writeStringField("format", FORMAT);
    out.writeNumberField("version", VERSION);
    out.writeStringField("deployment", history.genesis().fingerprint().hex());
    out.writeStringField("tag", history.tag().base64());
    SavedJson.encode(out, "certificate", history.board());
    out.writeArrayFieldStart("lanes");
    for (CertifiedCount count : history.counts()) {
      out.writeStartObject();
      out.writeNumberField("lane", count.window().lane());
      out.writeNumberField("window", count.window().window());
      out.writeNumberField("count", count.count().proof().count());
      SavedJson.encode(out, "proof", count);
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  /** A lane's certificate is written with its first entry, and again whenever it changes. */
  static void entry(JsonGenerator out, StatementEntry entry, boolean certificate, Genesis genesis)
      throws IOException {
    if (entry.opened().isPresent()) {
      DecisionJson.writeFields(out, entry.opened().get().decision());
      out.writeStringField("key", entry.opened().get().key().base64());
    } else {
      out.writeBooleanField("unreadable", true);
    }
    if (!entry.counted()) {
      out.writeBooleanField("uncounted", true);
    }
    out.writeNumberField("lane", entry.lane());
    out.writeNumberField("slot", entry.leaf().slot());
    out.writeNumberField("ordinal", entry.leaf().ordinal());
    out.writeStringField("reference", entry.reference().format(genesis));
    out.writeStringField("sealed_at", entry.sealedAt().toString());
    SavedJson.encode(out, "proof", entry.proof().entry());
    if (certificate) {
      SavedJson.encode(out, "certificate", entry.proof().certificate());
    }
  }

  static void verdict(JsonGenerator out, Verdict verdict) throws IOException {
    out.writeBooleanField("complete", verdict.complete());
    out.writeStringField("as_of", verdict.asOf().toString());
    out.writeArrayFieldStart("missing");
    for (Verdict.Missing gap : verdict.missing()) {
      out.writeStartObject();
      out.writeNumberField("lane", gap.lane());
      out.writeNumberField("first_ordinal", gap.first());
      out.writeNumberField("last_ordinal", gap.last());
      out.writeEndObject();
    }
    out.writeEndArray();
    Json.writeList(
        out, "stale_lanes", verdict.staleLanes(), (each, lane) -> each.writeNumber(lane));
    out.writeStringField("standing", verdict.board().standing().code());
    out.writeNumberField("convictions", verdict.board().convictions().size());
  }
}
