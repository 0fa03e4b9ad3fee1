package org.tallyway.client.statement;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.saved.SavedJson;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.runtime.json.Json;

/** The fields of a saved statement. Writing and checking both go through here. */
final class StatementFields {
  static final String FORMAT = "tallyway-statement";

  /** That of a part of a joint statement, which an older reader would judge alone. */
  static final int JOINT_VERSION = 6;

  static final int VERSION = 5;

  /** It gives the most that is held as {@code still_held}. */
  static final int FOURTH_VERSION = 4;

  /** It says nothing of what is held. */
  static final int THIRD_VERSION = 3;

  /** It has no outcomes, and no word from a watch. */
  static final int FIRST_VERSION = 1;

  static final String OUTCOME_PROOF = "outcome_proof";
  static final String ENTRIES = "entries";

  static final String UNFETCHED = "unfetched";
  static final String BROKEN_RECEIPTS = "broken_receipts";
  static final String RELEVANT_CONVICTIONS = "relevant_convictions";
  static final String OTHER_CONVICTIONS = "other_convictions";

  /** The fields whose rules differ between the versions. */
  private record Claim(boolean complete, Instant asOf, List<Integer> staleLanes, Status standing) {}

  private StatementFields() {}

  static void head(
      JsonGenerator out, AccountHistory history, int version, Optional<JointPart> joint)
      throws IOException {
    out.writeStringField("format", FORMAT);
    out.writeNumberField("version", joint.isPresent() ? JOINT_VERSION : Math.min(version, VERSION));
    out.writeStringField("deployment", history.genesis().fingerprint().hex());
    out.writeStringField("tag", history.tag().base64());
    if (joint.isPresent()) {
      joint.get().write(out);
    }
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
    if (entry.misnumbered()) {
      out.writeBooleanField("misnumbered", true);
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

  /** A lane's signed outcomes are written with the first entry that they speak of. */
  static void outcome(JsonGenerator out, StatementEntry entry, boolean proof) throws IOException {
    out.writeStringField("outcome", entry.outcome().code());
    if (entry.returnedMinor() > 0) {
      out.writeNumberField("returned_minor", entry.returnedMinor());
    }
    if (proof) {
      SavedJson.encode(out, OUTCOME_PROOF, entry.word().orElseThrow());
    }
  }

  /** The fields after the entries. */
  static void tail(JsonGenerator out, Verdict verdict, int version) throws IOException {
    var claim =
        new Claim(
            verdict.faultsWhenSaved().isEmpty(),
            verdict.asOf(),
            verdict.staleLanes(),
            verdict.convictions().latest());
    verdict(out, verdict, claim);
    findings(out, verdict);
    if (version > FOURTH_VERSION) {
      sums(out, "still_held", verdict.stillHeld());
      sums(out, "held_at_most", verdict.heldAtMost());
    } else if (version == FOURTH_VERSION) {
      sums(out, "still_held", verdict.heldAtMost());
    }
    Json.writeList(
        out,
        BROKEN_RECEIPTS,
        verdict.brokenReceipts(),
        (each, receipt) -> each.writeString(receipt.format()));
    // No certificate counts them, so nothing else would show that one was dropped.
    out.writeNumberField("broken_receipt_count", verdict.brokenReceipts().size());
    Json.writeList(out, UNFETCHED, verdict.unfetched(), StatementFields::unfetched);
    Json.writeList(
        out, OTHER_CONVICTIONS, verdict.convictions().others(), StatementFields::offence);
    if (verdict.convictions().relevant().isPresent()) {
      SavedJson.encode(out, RELEVANT_CONVICTIONS, verdict.convictions().relevant().get());
    }
  }

  private static void sums(
      JsonGenerator out, String name, Map<String, Optional<BigInteger>> byCurrency)
      throws IOException {
    out.writeObjectFieldStart(name);
    for (var sum : byCurrency.entrySet()) {
      out.writeNumberField(sum.getKey(), sum.getValue().orElse(null));
    }
    out.writeEndObject();
  }

  /**
   * Those fields as versions 1 and 2 have them. They claimed more than they showed, so they are
   * only compared, and the verdict on such a file is today's.
   */
  static void olderTail(
      JsonGenerator out, Verdict verdict, List<CertifiedCount> counts, int version)
      throws IOException {
    Status board = verdict.board();
    List<Integer> stale =
        verdict.staleLanes().stream()
            .filter(AccountHistory.lanesToCount(board, List.of())::contains)
            .toList();
    long faults =
        verdict.missing().size()
            + verdict.unfetched().size()
            + stale.size()
            + verdict.unreadable()
            + verdict.uncounted()
            + verdict.misnumbered()
            + verdict.watched().unconfirmedLanes().size()
            + verdict.watched().unwatchedLanes().size();
    long asOfMs =
        counts.stream()
            .mapToLong(count -> count.window().sealedUtcMs())
            .min()
            .orElse(board.utcMs());
    verdict(out, verdict, new Claim(faults == 0, Instant.ofEpochMilli(asOfMs), stale, board));
    if (version > FIRST_VERSION) {
      findings(out, verdict);
    }
  }

  private static void unfetched(JsonGenerator out, Verdict.Unfetched rest) throws IOException {
    out.writeStartObject();
    out.writeNumberField("lane", rest.lane());
    out.writeNumberField("first_ordinal", rest.first());
    out.writeEndObject();
  }

  /** The fields that the first version lacks. */
  private static void findings(JsonGenerator out, Verdict verdict) throws IOException {
    Verdict.Watched watched = verdict.watched();
    Json.writeList(out, "censuses", watched.censuses(), StatementFields::census);
    lanes(out, "unconfirmed_lanes", watched.unconfirmedLanes());
    lanes(out, "unwatched_lanes", watched.unwatchedLanes());
    Json.writeList(out, "offences", verdict.offences(), StatementFields::offence);
    Json.writeList(out, "totals", verdict.totals(), StatementFields::total);
  }

  private static void census(JsonGenerator out, WatchWord<Census> word) throws IOException {
    out.writeStartObject();
    out.writeNumberField("lane", word.message().lane());
    out.writeNumberField("windows", word.message().windows());
    out.writeNumberField("leaves", word.message().leaves());
    SavedJson.encode(out, "proof", word);
    out.writeEndObject();
  }

  private static void offence(JsonGenerator out, CertifiedConviction offence) throws IOException {
    Conviction conviction = offence.conviction();
    out.writeStartObject();
    out.writeStringField("offence", conviction.evidence().offence().code());
    out.writeNumberField("lane", conviction.charge().lane());
    out.writeNumberField("window", conviction.charge().window());
    SavedJson.encode(out, "proof", offence);
    out.writeEndObject();
  }

  private static void total(JsonGenerator out, Totals.Row row) throws IOException {
    out.writeStartObject();
    out.writeStringField("currency", row.group().currency());
    out.writeStringField("kind", row.group().kind().code());
    out.writeStringField("outcome", row.group().outcome().code());
    out.writeNumberField("entries", row.entries());
    out.writeNumberField("amount_minor", row.amountMinor());
    if (row.returnedMinor().signum() > 0) {
      out.writeNumberField("returned_minor", row.returnedMinor());
    }
    out.writeEndObject();
  }

  private static void lanes(JsonGenerator out, String field, List<Integer> lanes)
      throws IOException {
    Json.writeList(out, field, lanes, (each, lane) -> each.writeNumber(lane));
  }

  private static void verdict(JsonGenerator out, Verdict verdict, Claim claim) throws IOException {
    out.writeBooleanField("complete", claim.complete());
    out.writeStringField("as_of", claim.asOf().toString());
    out.writeArrayFieldStart("missing");
    for (Verdict.Missing gap : verdict.missing()) {
      out.writeStartObject();
      out.writeNumberField("lane", gap.lane());
      out.writeNumberField("first_ordinal", gap.first());
      out.writeNumberField("last_ordinal", gap.last());
      out.writeEndObject();
    }
    out.writeEndArray();
    lanes(out, "stale_lanes", claim.staleLanes());
    out.writeStringField("standing", claim.standing().standing().code());
    out.writeNumberField("convictions", claim.standing().convictions().size());
  }
}
