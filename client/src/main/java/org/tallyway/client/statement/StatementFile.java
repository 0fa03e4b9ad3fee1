package org.tallyway.client.statement;

import static org.tallyway.protocol.wire.InvalidException.require;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.saved.SavedJson;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.Outcomes;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.statement.RelevantConvictions;
import org.tallyway.protocol.statement.Signers;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Checks a saved statement offline. It reads the file twice, first without the entries and then
 * those alone, so neither the file's length nor the order of its fields matters.
 */
public final class StatementFile {
  /** The field that holds the entries. Leave it unread until {@link #verify}. */
  public static final String ENTRIES = StatementFields.ENTRIES;

  private final AccountHistory history;
  private final Map<Integer, Certificate> inForce = new HashMap<>();
  private final Map<Integer, WatchWord<Outcomes>> lastWord = new HashMap<>();
  private final UnlistedWatches unlisted;
  private final boolean hasOutcomes;
  private final OlderHolds olderHolds = new OlderHolds();
  private @Nullable StatementEntry last;

  private StatementFile(AccountHistory history, UnlistedWatches unlisted, boolean hasOutcomes) {
    this.unlisted = unlisted;
    this.hasOutcomes = hasOutcomes;
    this.history = history;
  }

  /** Whether a JSON object sets out to be a statement. */
  public static boolean isStatement(JsonNode object) {
    return object.has(ENTRIES) || object.path("format").asText().equals(StatementFields.FORMAT);
  }

  /**
   * Checks every proof and every readable field, or refuses the file with an {@link
   * InvalidException}. The verdict may still be that the statement, as saved, was not whole.
   *
   * @param watches whose word counts: see {@link Witnesses#keysIn}
   */
  public static Verdict verify(Path file, Charter charter, Signers watches, StatementSink sink)
      throws IOException {
    try (JsonParser in = SavedJson.parser(file)) {
      in.nextToken();
      in.skipChildren();
      require(in.nextToken() == null, "there is more after the statement's end");
    }
    return verify(() -> SavedJson.parser(file), charter, watches, sink);
  }

  /**
   * The same for one of a file's statements, by its place among them from 0. A joint statement has
   * one for each passbook, and its verdict is a {@link JointVerdict}.
   */
  public static Verdict verifyPart(
      Path file, int place, Charter charter, Signers watches, StatementSink sink)
      throws IOException {
    int before = valuesBefore(file, place);
    return verify(() -> openAfter(file, before), charter, watches, sink);
  }

  /** The same for one of them that is held as text. */
  public static Verdict verifyLine(
      String line, Charter charter, Signers watches, StatementSink sink) throws IOException {
    return verify(() -> SavedJson.parser(line), charter, watches, sink);
  }

  private interface Text {
    /** A parser whose next token begins the statement. */
    JsonParser open() throws IOException;
  }

  private static int valuesBefore(Path file, int place) throws IOException {
    int before = 0;
    try (JsonParser in = SavedJson.parser(file)) {
      for (int left = place; in.nextToken() != null; before++) {
        if (in.isExpectedStartObjectToken()
            && isStatement(SavedJson.readWithout(in, ENTRIES))
            && left-- == 0) {
          break;
        }
        in.skipChildren();
      }
    }
    return before;
  }

  private static JsonParser openAfter(Path file, int values) throws IOException {
    JsonParser in = SavedJson.parser(file);
    for (int value = 0; value < values; value++) {
      in.nextToken();
      in.skipChildren();
    }
    return in;
  }

  private static Verdict verify(Text file, Charter charter, Signers watches, StatementSink sink)
      throws IOException {
    JsonNode outline = readOutline(file);
    Optional<JointPart> joint = JointPart.in(outline);
    var unlisted = new UnlistedWatches(watches);
    AccountHistory history = readCounts(outline, charter, unlisted);
    int version = Math.max(StatementFields.FIRST_VERSION, outline.path("version").asInt());
    boolean first = version == StatementFields.FIRST_VERSION;
    proofsIn(outline, "censuses", Census::decodeSigned).forEach(history::accept);
    for (String list : List.of("offences", StatementFields.OTHER_CONVICTIONS)) {
      proofsIn(outline, list, CertifiedConviction::decode).forEach(history::accept);
    }
    if (outline.has(StatementFields.RELEVANT_CONVICTIONS)) {
      history.acceptRelevant(
          SavedJson.decode(
              outline, StatementFields.RELEVANT_CONVICTIONS, RelevantConvictions::decodeSigned));
    }
    for (JsonNode receipt : outline.path(StatementFields.BROKEN_RECEIPTS)) {
      history.acceptBroken(Receipt.parse(receipt.asText()));
    }
    // Nothing proves a failed fetch. It only renames a fault, and never removes one.
    for (JsonNode rest : outline.path(StatementFields.UNFETCHED)) {
      history.couldNotFetch(rest.path("lane").asInt(), rest.path("first_ordinal").asLong());
    }
    sink.begin(history);
    var reading = new StatementFile(history, unlisted, !first);
    reading.readEntries(file, sink);
    Verdict verdict =
        history.verdictAsSaved(
            first ? Verdict.Watched.NOT_ASKED : history.watched(), outline.path("offences").size());
    int rest = reading.takesOlderHolds(outline, version) ? StatementFields.THIRD_VERSION : version;
    try {
      SavedJson.requireSame(
          outline,
          out -> {
            StatementFields.head(out, history, version, joint);
            out.writeArrayFieldStart(ENTRIES);
            out.writeEndArray();
            if (version >= StatementFields.THIRD_VERSION) {
              StatementFields.tail(out, verdict, rest);
            } else {
              StatementFields.olderTail(out, verdict, history.counts(), version);
            }
          });
    } catch (InvalidException differs) {
      require(
          verdict.faultsWhenSaved().isEmpty() || !outline.path("complete").asBoolean(),
          "it claims to be complete, and is not: " + String.join(" ", verdict.faults()));
      throw differs;
    }
    Verdict believed = history.verdict(unlisted.believed(verdict.watched()), unlisted.totals());
    sink.end(believed);
    return believed;
  }

  /** Removes {@code still_held} if it is as {@link OlderHolds} has it, and says whether it did. */
  private boolean takesOlderHolds(JsonNode outline, int version) {
    JsonNode saved = outline.path("still_held");
    Map<String, Optional<BigInteger>> older = olderHolds.left();
    Predicate<Map.Entry<String, Optional<BigInteger>>> isSaved =
        sum ->
            saved.path(sum.getKey()).toString().equals(String.valueOf(sum.getValue().orElse(null)));
    return version == StatementFields.FOURTH_VERSION
        && saved.isObject()
        && saved.size() == older.size()
        && older.entrySet().stream().allMatch(isSaved)
        && ((ObjectNode) outline).remove("still_held") != null;
  }

  private static JsonNode readOutline(Text file) throws IOException {
    try (JsonParser in = file.open()) {
      require(in.nextToken() == JsonToken.START_OBJECT, "a statement is one JSON object");
      JsonNode outline = SavedJson.readWithout(in, ENTRIES);
      require(outline.path(ENTRIES).isArray(), "'entries' is missing");
      return outline;
    }
  }

  private static AccountHistory readCounts(
      JsonNode outline, Charter charter, UnlistedWatches unlisted) {
    require(
        outline.path("version").asLong() <= StatementFields.JOINT_VERSION,
        "the statement is in a newer format; upgrade Tallyway to check it");
    require(
        SavedJson.text(outline, "deployment").equals(charter.genesis().fingerprint().hex()),
        "the statement is from another deployment than the trust file's");
    return new AccountHistory(
        Moment.saved(charter, SavedJson.decode(outline, "certificate", Certificate::decode)),
        unlisted::signersFor,
        Hash.fromBase64(SavedJson.text(outline, "tag")),
        proofsIn(outline, "lanes", CertifiedCount::decode));
  }

  private static <T> List<T> proofsIn(JsonNode outline, String list, Function<Decoder, T> read) {
    return outline
        .path(list)
        .valueStream()
        .map(item -> SavedJson.decode(item, "proof", read))
        .toList();
  }

  private void readEntries(Text file, StatementSink sink) throws IOException {
    try (JsonParser in = file.open()) {
      in.nextToken();
      while (!in.nextFieldName().equals(ENTRIES)) {
        in.nextToken();
        in.skipChildren();
      }
      in.nextToken();
      for (long position = 1; in.nextToken() != JsonToken.END_ARRAY; position++) {
        try {
          sink.entry(unlisted.believed(check(in.readValueAsTree())));
        } catch (InvalidException wrong) {
          throw new InvalidException("at entry " + position + ", " + wrong.getMessage());
        }
      }
    }
  }

  private StatementEntry check(JsonNode saved) {
    ProvenEntry proof = SavedJson.decode(saved, "proof", ProvenEntry::decode);
    int lane = proof.window().lane();
    boolean hasCertificate = saved.has("certificate");
    if (hasCertificate) {
      inForce.put(lane, SavedJson.decode(saved, "certificate", Certificate::decode));
    }
    Certificate certificate = inForce.get(lane);
    if (certificate == null) {
      throw new InvalidException("the lane's first entry, which holds its certificate, is missing");
    }
    Optional<Hash> key =
        saved.has("key")
            ? Optional.of(Hash.fromBase64(SavedJson.text(saved, "key")))
            : Optional.empty();
    boolean hasWord = saved.has(StatementFields.OUTCOME_PROOF);
    if (hasWord) {
      var word = SavedJson.decode(saved, StatementFields.OUTCOME_PROOF, Outcomes::decodeSigned);
      history.check(word, lane);
      lastWord.put(lane, word);
    }
    StatementEntry entry =
        history.tell(
            history.accept(new CertifiedEntry(certificate, proof), key),
            Optional.ofNullable(lastWord.get(lane)));
    require(
        last == null || StatementEntry.ORDER.compare(last, entry) < 0,
        "the entries are not in the order in which they were sealed");
    last = entry;
    entry.decision().ifPresent(its -> olderHolds.add(its, entry.outcome(), entry.returnedMinor()));
    SavedJson.requireSame(
        saved,
        out -> {
          StatementFields.entry(out, entry, hasCertificate, history.genesis());
          if (hasOutcomes) {
            StatementFields.outcome(out, entry, hasWord);
          }
        });
    return entry;
  }
}
