package org.tallyway.client.board.json;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Json;

/** The results of {@code POST /v1/demands} and {@code POST /v1/evidence}. */
public final class ProgressJson {
  private static final long RETRY_AFTER_MS = 2000;

  private ProgressJson() {}

  public static void writeForDemand(JsonGenerator out, Progress progress) throws IOException {
    out.writeStartObject();
    demandFields(out, progress);
    out.writeEndObject();
  }

  public static void writeForEvidence(JsonGenerator out, Progress progress) throws IOException {
    out.writeStartObject();
    evidenceFields(out, progress);
    out.writeEndObject();
  }

  /** Adds a demand's result to an open object. */
  public static void demandFields(JsonGenerator out, Progress progress) throws IOException {
    fields(out, progress, "invalid_receipt");
  }

  /** Adds the result for a piece of evidence to an open object. */
  public static void evidenceFields(JsonGenerator out, Progress progress) throws IOException {
    if (progress instanceof Progress.Queued) {
      Results.unknown(out, "not_certified", "The evidence has no certificate yet. Send it again.");
    } else {
      fields(out, progress, "groundless");
    }
  }

  private static void fields(JsonGenerator out, Progress progress, String refusal)
      throws IOException {
    switch (progress) {
      case Progress.Queued() -> out.writeStringField("status", "queued");
      case Progress.Overloaded() ->
          Results.retry(out, "overloaded", "The board cannot take this item now.", RETRY_AFTER_MS);
      case Progress.Refused(String detail) -> Results.refused(out, refusal, detail);
      case Progress.Confirmed() -> out.writeStringField("status", "confirmed");
      case Progress.Open(var filed) -> {
        out.writeStringField("status", "open");
        out.writeStringField("demand", filed.item().demandId().base64());
        out.writeNumberField("filed_at_ms", filed.item().timeMs());
        out.writeNumberField("deadline_ms", filed.item().deadlineMs());
        out.writeBinaryField("proof", filed.toBytes());
      }
      case Progress.Answered(var answer, var window) -> answered(out, answer, window);
      case Progress.Convicted(var conviction) -> {
        out.writeStringField("status", "convicted");
        ConvictionJson.write(out, conviction);
      }
    }
  }

  private static void answered(JsonGenerator out, Answer answer, Proven<WindowRecord> window)
      throws IOException {
    out.writeStringField("status", "answered");
    out.writeNumberField("lane", answer.lane());
    out.writeNumberField("window", answer.window());
    out.writeStringField("window_root", window.item().root().base64());
    switch (answer) {
      case Answer.Leaves leaves -> leaf(out, leaves.proof(), window.item());
      case Answer.Entries entries -> {
        leaf(out, entries.proof(), window.item());
        out.writeBinaryField("answer", answer.toBytes());
      }
      case Answer.Count count -> {
        out.writeNumberField("count", count.proof().count());
        out.writeBinaryField("answer", answer.toBytes());
      }
    }
    out.writeBinaryField("proof", window.toBytes());
  }

  /** The first leaf of a proof, with its whole path. */
  private static void leaf(JsonGenerator out, WindowProof proof, WindowRecord window)
      throws IOException {
    WindowProof.Placed placed = proof.leaves().getFirst();
    out.writeNumberField("slot", window.firstSlot() + placed.index());
    out.writeStringField("leaf", placed.leaf().base64());
    Json.writeList(
        out,
        "path",
        proof.fullPath(placed.index(), window.used()),
        (item, hash) -> item.writeString(hash.base64()));
  }
}
