package org.tallyway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.json.ProgressJson;
import org.tallyway.client.demand.CaseBuilder;
import org.tallyway.client.saved.ItemVerifier;
import org.tallyway.client.saved.SavedJson;
import org.tallyway.client.saved.Verified;
import org.tallyway.client.statement.DemandedHistory;
import org.tallyway.client.statement.HistorySource;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementFetcher;
import org.tallyway.client.statement.StatementFile;
import org.tallyway.client.statement.StatementSink;
import org.tallyway.client.statement.StatementWriter;
import org.tallyway.client.statement.Verdict;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Offence;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.statement.CensusRequest;
import org.tallyway.protocol.statement.ProvenCount;
import org.tallyway.protocol.statement.Signers;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.json.Json;
import org.tallyway.testkit.SimulatedClock;

/** A worker's statement, fetched from servers that may hide things, then saved and checked. */
class StatementTest {
  private static final int WORKER = 7;
  private static final Passbook PASSBOOK = PaperLog.passbook(WORKER);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @TempDir private Path directory;

  private final SimulatedClock clock = new SimulatedClock();
  private final PaperBoard board = new PaperBoard(clock.newLoop(), 2, new Random(1));
  private final List<PaperLog> logs = List.of(new PaperLog(board, 0), new PaperLog(board, 1));
  private final List<StatementEntry> entries = new ArrayList<>();
  private final StringWriter saved = new StringWriter();

  private void seal(int windows, int entriesEach) {
    for (int window = 0; window < windows; window++) {
      for (PaperLog log : logs) {
        for (int i = 0; i < entriesEach; i++) {
          log.decide(WORKER);
          log.decide(WORKER + 1);
        }
        log.seal();
      }
    }
  }

  private HistorySource honest(int lane) {
    return HistorySource.of(new Server(() -> logs.get(lane).archive), PASSBOOK, lane);
  }

  private HistorySource doctored(int lane, UnaryOperator<StatementPage> doctor) {
    var server =
        new Server(() -> logs.get(lane).archive) {
          @Override
          public CompletableFuture<Optional<StatementPage>> statement(
              Hash token, int its, long first, int limit) {
            return super.statement(token, its, first, limit).thenApply(page -> page.map(doctor));
          }
        };
    return HistorySource.of(server, PASSBOOK, lane);
  }

  private HistorySource hiding(int lane, Set<Long> ordinals) {
    return doctored(
        lane,
        page ->
            new StatementPage(
                page.certificate(),
                lane,
                page.count(),
                page.entries().stream()
                    .filter(
                        entry ->
                            !ordinals.contains(entry.verify(page.certificate().status()).ordinal()))
                    .toList()));
  }

  private static StatementFetcher.Sources logsOnly(HistorySource... sources) {
    return new StatementFetcher.Sources(List.of(), List.of(sources), Optional.empty());
  }

  private Verdict fetch(StatementFetcher.Sources laneZero) throws IOException {
    return new StatementFetcher(
            Charter.of(board.genesis),
            PASSBOOK,
            List.of(laneZero, logsOnly(honest(1))),
            Duration.ZERO)
        .fetch(
            board.certificate(),
            StatementSink.all(List.of(entries::add, new StatementWriter(saved, board.genesis))));
  }

  private Verdict verify(String json, StatementSink sink) throws IOException {
    return StatementFile.verify(
        Files.writeString(directory.resolve("statement.json"), json),
        Charter.of(board.genesis),
        Signers.NONE,
        sink);
  }

  private void assertRejected(Consumer<ObjectNode> change) throws IOException {
    var statement = (ObjectNode) MAPPER.readTree(saved.toString());
    change.accept(statement);
    assertThrows(InvalidException.class, () -> verify(statement.toString(), _ -> {}));
  }

  @Test
  void aStatementIsTheUnionOfAllLanesAndPagesInTheOrderSealed() throws IOException {
    seal(2, 600);
    Verdict verdict = fetch(logsOnly(honest(0)));

    assertTrue(verdict.matchesCount());
    assertEquals(
        2400,
        entries.stream().map(entry -> entry.decision().orElseThrow().id()).distinct().count());
    assertEquals(
        List.of(0, 1, 0, 1),
        IntStream.range(0, 4).mapToObj(i -> entries.get(600 * i).lane()).toList());
    assertEquals(verdict, verify(saved.toString(), _ -> {}));
    assertFalse(saved.toString().contains(PASSBOOK.secret().base64()));
  }

  @Test
  void whatOneServerHidesIsTakenFromAnother() throws IOException {
    seal(2, 3);

    assertTrue(
        fetch(logsOnly(hiding(0, Set.of(2L, 6L)), hiding(0, Set.of(1L, 3L)))).matchesCount());
  }

  @Test
  void aLongHistoryIsWholeDespiteALostPageAndGapsOnPageEdges() throws IOException {
    seal(2, 600);
    var lostOne = new AtomicBoolean();
    var flaky =
        new Server(() -> logs.getFirst().archive) {
          @Override
          public CompletableFuture<Optional<StatementPage>> statement(
              Hash token, int lane, long first, int limit) {
            return first > 300 && !lostOne.getAndSet(true)
                ? completedFuture(Optional.empty())
                : super.statement(token, lane, first, limit);
          }
        };
    HistorySource gappy = hiding(0, Set.of(1L, 256L, 257L, 900L, 1200L));

    assertTrue(fetch(logsOnly(HistorySource.of(flaky, PASSBOOK, 0))).matchesCount());
    assertTrue(lostOne.get());
    assertTrue(fetch(logsOnly(gappy, hiding(0, Set.of(2L, 258L, 1199L)))).matchesCount());
    assertEquals(2 * 2400, entries.size());
  }

  @Test
  void whatEveryServerHidesIsNamedAndCannotBePassedOffAsComplete() throws IOException {
    seal(2, 3);
    Verdict verdict = fetch(logsOnly(hiding(0, Set.of(2L, 3L, 6L))));

    assertEquals(
        List.of(new Verdict.Missing(0, 2, 3), new Verdict.Missing(0, 6, 6)), verdict.missing());
    assertEquals(verdict, verify(saved.toString(), _ -> {}));
    assertRejected(statement -> statement.put("complete", true).putArray("missing"));
  }

  @Test
  void aFailedFetchIsNotAGap() throws IOException {
    seal(2, 600);
    var cutOff =
        new Server(() -> logs.getFirst().archive) {
          @Override
          public CompletableFuture<Optional<StatementPage>> statement(
              Hash token, int lane, long first, int limit) {
            return first > 300
                ? completedFuture(Optional.empty())
                : super.statement(token, lane, first, limit);
          }
        };
    Verdict verdict = fetch(logsOnly(HistorySource.of(cutOff, PASSBOOK, 0)));

    assertFalse(verdict.matchesCount());
    assertEquals(List.of(), verdict.missing());
    assertEquals(List.of(new Verdict.Unfetched(0, 513)), verdict.unfetched());
    assertEquals(verdict, verify(saved.toString(), _ -> {}));
  }

  @Test
  void whatOnlyAServerThatIsBehindAnswersForIsNotAGap() throws IOException {
    seal(1, 2);
    StatementPage old =
        logs.getFirst()
            .archive
            .prove(prover -> prover.statement(PASSBOOK.tag(), 1, 9))
            .orElseThrow();
    seal(1, 2);
    var lostAfterItsCount =
        new Server(() -> logs.getFirst().archive) {
          @Override
          public CompletableFuture<Optional<StatementPage>> statement(
              Hash token, int lane, long first, int limit) {
            return limit > 1
                ? completedFuture(Optional.empty())
                : super.statement(token, lane, first, limit);
          }
        };
    HistorySource behind = doctored(0, _ -> old);
    Verdict verdict = fetch(logsOnly(behind, HistorySource.of(lostAfterItsCount, PASSBOOK, 0)));

    assertEquals(List.of(), verdict.missing());
    assertEquals(List.of(new Verdict.Unfetched(0, 3)), verdict.unfetched());
    assertEquals(2 + 4, verdict.entries());
    assertEquals(verdict, verify(saved.toString(), _ -> {}));
    assertEquals(
        List.of(new Verdict.Missing(0, 4, 4)),
        fetch(logsOnly(behind, hiding(0, Set.of(1L, 4L)))).missing());
  }

  @Test
  void aLaneForWhichNoServerAnswersIsAFailedFetch() throws IOException {
    seal(1, 2);
    var silent =
        new Server(() -> logs.getFirst().archive) {
          @Override
          public CompletableFuture<Optional<StatementPage>> statement(
              Hash token, int lane, long first, int limit) {
            return completedFuture(Optional.empty());
          }
        };
    Verdict verdict = fetch(logsOnly(HistorySource.of(silent, PASSBOOK, 0)));

    assertEquals(List.of(new Verdict.Unfetched(0, 1)), verdict.unfetched());
    assertFalse(verdict.matchesCount());
    assertEquals(verdict, verify(saved.toString(), _ -> {}));
  }

  @Test
  void aGapIsFilledByADemand() throws IOException {
    seal(2, 3);
    Function<Demand, CompletableFuture<Certified<Progress>>> demands =
        demand -> {
          Filing filing =
              Filing.byAccount(demand, "union", board.timeMs(), board.union.key(), board.genesis);
          board.file(filing);
          logs.getFirst().answerDemands();
          return completedFuture(new Certified<>(board.certificate(), board.file(filing)));
        };
    var lastResort = new DemandedHistory(demands, PASSBOOK.tag(), 0, 2);

    assertTrue(
        fetch(new StatementFetcher.Sources(List.of(), List.of(), Optional.of(lastResort)))
            .matchesCount());
    assertEquals(12, verify(saved.toString(), _ -> {}).entries());
  }

  @Test
  void aCountFromBeforeTheBoardsNewestSealIsNotComplete() throws IOException {
    seal(1, 2);
    StatementPage old =
        logs.getFirst()
            .archive
            .prove(prover -> prover.statement(PASSBOOK.tag(), 1, 9))
            .orElseThrow();
    seal(1, 2);

    assertEquals(List.of(0), fetch(logsOnly(doctored(0, _ -> old))).staleLanes());
  }

  @Test
  void aWatchExposesAnEntryThatTheSealedCountLeavesOutAndThatConvicts() throws IOException {
    HistorySource crooked = hideTheThirdEntry();
    Verdict verdict =
        fetch(new StatementFetcher.Sources(List.of(honest(0)), List.of(crooked), Optional.empty()));
    assertEquals(1, verdict.uncounted());
    assertFalse(verdict.matchesCount());

    var cases = new CaseBuilder();
    verify(saved.toString(), cases.statement());
    cases.evidence().forEach(board::judge);
    assertEquals(List.of(Offence.COUNT_TOO_LOW), board.offences());
  }

  @Test
  void aFalseCountInOneStatementAndItsEntryInAnotherConvictInEitherOrder() throws IOException {
    String hiding = save(hideTheThirdEntry());
    seal(1, 1);
    String whole = save(honest(0));

    assertEquals(List.of(), convictedBy(hiding));
    assertEquals(List.of(), convictedBy(whole, whole));
    assertEquals(List.of(Offence.COUNT_TOO_LOW), convictedBy(hiding, whole));
    assertEquals(List.of(Offence.COUNT_TOO_LOW), convictedBy(whole, hiding));
  }

  @Test
  void aCountInOneStatementAndItsOrdinalUsedAgainInAnotherConvict() throws IOException {
    seal(1, 2);
    String earlier = save(hiding(0, Set.of(2L)));
    PaperLog log = logs.getFirst();
    log.put(RawEntry.of(log.entry(WORKER, -1)));
    log.seal();
    var everyLeaf = new CensusRequest(0, 2, 0, 1, 3);
    var all = log.archive.prove(prover -> Optional.of(prover.leavesOf(PASSBOOK.tag(), everyLeaf)));
    var shown = new ArrayList<>(all.orElseThrow().entries());
    shown.remove(1);
    String later =
        save(doctored(0, page -> new StatementPage(page.certificate(), 0, page.count(), shown)));

    assertEquals(List.of(), convictedBy(later));
    assertEquals(List.of(Offence.ORDINAL_MISUSE), convictedBy(earlier, later));
    assertEquals(List.of(Offence.ORDINAL_MISUSE), convictedBy(later, earlier));
  }

  @Test
  void aReceiptThatASavedStatementCallsBrokenIsTakenToTheBoard() throws IOException {
    assertTrue(
        convictedBy(withReceiptDisplacedBy(WORKER)).contains(Offence.RECEIPT_CONTRADICTS_SEAL));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsDemandedIfItsSlotIsAnotherAccounts(boolean isAnothers) throws IOException {
    var cases = new CaseBuilder();
    cases.addStatements(
        List.of(withReceiptDisplacedBy(isAnothers ? WORKER + 1 : WORKER)), this::verify);
    assertEquals(isAnothers ? 1 : 0, cases.toDemand().size());
  }

  private String withReceiptDisplacedBy(int account) throws IOException {
    seal(1, 2);
    PaperLog log = logs.getFirst();
    KeyedBody body =
        PASSBOOK.encrypt(
            Decision.of(
                "promised", "w", Kind.PAY, 100, "EUR", "bank-0", "A" + WORKER, null, null, null));
    Leaf sealed = log.decide(account).leaf();
    var promised =
        new Leaf(sealed.slot(), PASSBOOK.tag(), sealed.ordinal(), body.published().commitment());
    var receipt = new Receipt(log.receipt(promised), body);
    seal(1, 1);
    var statement = (ObjectNode) MAPPER.readTree(save(honest(0)));
    statement.putArray("broken_receipts").add(receipt.format());
    statement.put("broken_receipt_count", 1);
    return statement.toString();
  }

  private HistorySource hideTheThirdEntry() {
    seal(1, 2);
    PaperLog log = logs.getFirst();
    log.put(RawEntry.of(log.entry(WORKER, 0)), new RawEntry(Windows.VOID_LEAF, Optional.empty()));
    log.seal();
    var falseCount =
        new ProvenCount(
            board.windows(0, 1, 1).join().value().getFirst(), log.count(PASSBOOK.tag()).proof());
    return doctored(
        0,
        page ->
            new StatementPage(
                page.certificate(),
                0,
                Optional.of(falseCount),
                page.entries().stream().limit(2).toList()));
  }

  private String save(HistorySource laneZero) throws IOException {
    saved.getBuffer().setLength(0);
    fetch(logsOnly(laneZero));
    return saved.toString();
  }

  private List<Offence> convictedBy(String... statements) throws IOException {
    var cases = new CaseBuilder();
    cases.addStatements(List.of(statements), this::verify);
    return cases.evidence().stream()
        .filter(evidence -> board.judge(evidence) instanceof Progress.Convicted)
        .map(Evidence::offence)
        .toList();
  }

  @Test
  void aSavedStatementFailsOnceAnEntryIsDroppedRepeatedOrMoved() throws IOException {
    seal(2, 2);
    fetch(logsOnly(honest(0)));

    for (int each = 0; each < entries.size(); each++) {
      int i = each;
      assertRejected(statement -> statement.withArray("entries").remove(i));
      assertRejected(
          statement -> statement.withArray("entries").add(statement.get("entries").get(i)));
      assertRejected(
          statement ->
              statement
                  .withArray("entries")
                  .insert((i + 1) % entries.size(), statement.withArray("entries").remove(i)));
    }
    assertRejected(
        statement -> {
          statement.withArray("lanes").remove(1);
          statement.withArray("entries").removeIf(entry -> entry.get("lane").asInt() == 1);
        });
  }

  @Test
  void aSavedStatementFailsOnceAnyFieldIsChangedRemovedOrAdded() throws IOException {
    seal(2, 1);
    fetch(logsOnly(honest(0)));

    for (String place : List.of("", "/entries/0", "/entries/3", "/lanes/1")) {
      assertRejected(statement -> statement.withObject(place).put("note", "unproven"));
      for (var field : MAPPER.readTree(saved.toString()).at(place).properties()) {
        assertRejected(statement -> statement.withObject(place).remove(field.getKey()));
        assertRejected(
            statement ->
                statement.withObject(place).set(field.getKey(), changed(field.getValue())));
      }
    }
  }

  @Test
  void theLayoutAndOrderOfASavedStatementsFieldsDoNotMatter() throws IOException {
    seal(2, 1);
    fetch(logsOnly(honest(0)));
    String sorted =
        MAPPER
            .writerWithDefaultPrettyPrinter()
            .writeValueAsString(MAPPER.readValue(saved.toString(), TreeMap.class));

    assertTrue(verify(sorted, _ -> {}).matchesCount());
  }

  @Test
  void aSavedConvictionFailsOnceAnyFieldIsChanged() throws IOException {
    board.reserve(0);
    clock.runFor(Duration.ofSeconds(11));
    Progress convicted = board.judge(new Evidence.MissedSeal(0, 0));
    JsonNode conviction =
        MAPPER.readTree(
            Json.object(
                out -> {
                  ProgressJson.evidenceFields(out, convicted);
                  SavedJson.encode(out, "certificate", board.certificate());
                }));
    var verifier = new ItemVerifier(board.genesis);
    assertInstanceOf(Verified.Convicted.class, verifier.verify(conviction));

    for (var field : conviction.properties()) {
      JsonNode forged =
          conviction.<ObjectNode>deepCopy().set(field.getKey(), changed(field.getValue()));
      assertThrows(InvalidException.class, () -> verifier.verify(forged), field.getKey());
    }
  }

  private static JsonNode changed(JsonNode value) {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    if (value.isTextual()) {
      char[] text = value.textValue().toCharArray();
      text[text.length / 2] = text[text.length / 2] == 'A' ? 'B' : 'A';
      return nodes.textNode(new String(text));
    }
    if (value.isBoolean()) {
      return nodes.booleanNode(!value.booleanValue());
    }
    return value.isArray() ? nodes.arrayNode().add(0) : nodes.numberNode(value.asInt() + 1);
  }
}
