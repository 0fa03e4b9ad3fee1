package org.tallyway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.archive.Archive;
import org.tallyway.archive.Prover;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.demand.CaseBuilder;
import org.tallyway.client.statement.AccountWitness;
import org.tallyway.client.statement.CertifiedConviction;
import org.tallyway.client.statement.ConvictionSource;
import org.tallyway.client.statement.HistorySource;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementFetcher;
import org.tallyway.client.statement.StatementFile;
import org.tallyway.client.statement.StatementSink;
import org.tallyway.client.statement.StatementWriter;
import org.tallyway.client.statement.Verdict;
import org.tallyway.client.statement.Witnesses;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.OutcomeReader;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.CensusPage;
import org.tallyway.protocol.statement.CensusRequest;
import org.tallyway.protocol.statement.Outcomes;
import org.tallyway.protocol.statement.Pinning;
import org.tallyway.protocol.statement.ProvenCount;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.statement.RelevantConvictions;
import org.tallyway.protocol.statement.Signers;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.Batch;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.watch.statement.ConvictionIndex;
import org.tallyway.watch.statement.RangeOwners;
import org.tallyway.watch.statement.Testimony;

/** Statements that are held against a real watch's census, and carry its word on each outcome. */
class WitnessedStatementTest {
  private static final int WORKER = 7;
  private static final Passbook PASSBOOK = PaperLog.passbook(WORKER);
  private static final SigningKey KEY = new SigningKey(new Hash(1, 2, 3, 4));
  private static final SigningKey OTHER_KEY = new SigningKey(new Hash(5, 6, 7, 8));
  private static final Signers KEYS =
      new Signers(Set.of(KEY.publicKey(), OTHER_KEY.publicKey()), Set.of(KEY.publicKey()));
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @TempDir private Path directory;

  private final Rig rig = new Rig(1);
  private final List<Leaf> sealed = new ArrayList<>();
  private final Map<Hash, PaymentOutcome> ledger = new HashMap<>();
  private final List<StatementEntry> listed = new ArrayList<>();
  private ConvictionSource convictions = ConvictionSource.of(rig.board);
  private final SimulatedLoop indexing = rig.clock.newLoop();
  private final ConvictionIndex convictionIndex =
      new ConvictionIndex(
          rig.board.genesis,
          rig.board,
          () -> Optional.of(rig.board.certificate().status()),
          this::ownersOf,
          indexing,
          indexing,
          MemoryKeyValue::new);
  private boolean indexSeesMirror = true;
  private boolean ledgerUp = true;
  private String saved = "";
  private Optional<WatchWord<Pinning>> pinning = pinning(OTHER_KEY, Decoder.MAX_NUMBER, KEY);

  private Optional<WatchWord<Pinning>> pinning(SigningKey of, long untilUtcMs, SigningKey by) {
    return Optional.of(
        WatchWord.sign(new Pinning(of.publicKey(), untilUtcMs), rig.board.genesis, by));
  }

  private CompletableFuture<Optional<List<Hash>>> ownersOf(Demand.Range range) {
    return RangeOwners.inMirrorsOf(rig.watch, indexing)
        .of(range)
        .thenApply(tags -> tags.filter(_ -> indexSeesMirror));
  }

  /** The real watch, called directly. */
  private class Honest implements AccountWitness {
    private final Testimony testimony;

    private final SigningKey key;

    Honest(SigningKey key) {
      this.key = key;
      OutcomeReader reader =
          new OutcomeReader() {
            @Override
            public int shardOf(SlotId slot) {
              return 0;
            }

            @Override
            public void outcomes(
                int shard,
                List<OutcomeQuery> queries,
                Consumer<Optional<List<PaymentReport>>> done) {
              done.accept(
                  Optional.of(
                          queries.stream().map(Honest.this::look).map(PaymentReport::of).toList())
                      .filter(_ -> ledgerUp));
            }
          };
      testimony =
          new Testimony(
              rig.board.genesis,
              key,
              rig.watch,
              rig.clock.newLoop(),
              Optional.of(reader),
              () -> pinning);
    }

    private PaymentOutcome look(OutcomeQuery query) {
      return ledger.getOrDefault(query.sealedLeaf().orElseThrow(), PaymentOutcome.NOT_SENT);
    }

    @Override
    public CompletableFuture<Optional<CensusPage>> census(CensusRequest request) {
      return completedFuture(testimony.census(PASSBOOK.tag(), request));
    }

    @Override
    public CompletableFuture<Optional<WatchWord<Outcomes>>> outcomes(int lane, List<Long> slots) {
      var word = testimony.outcomes(PASSBOOK.tag(), lane, slots);
      rig.run(1);
      Optional<Testimony.Placed> placed = word.getNow(Optional.empty());
      placed.ifPresent(
          its -> assertEquals(its.word().message().items().size(), its.slots().size()));
      return word.thenApply(given -> given.map(Testimony.Placed::word));
    }

    @Override
    public CompletableFuture<Optional<WatchWord<RelevantConvictions>>> relevantAmong(long wanted) {
      rig.run(1);
      return completedFuture(convictionIndex.relevant(PASSBOOK.tag(), wanted, key));
    }
  }

  /** Seals one entry of the worker's for each step, whose ordinal is off by that much. */
  private void seal(int... skews) {
    for (int skew : skews) {
      Entry entry = rig.log.entry(WORKER, skew);
      rig.log.put(RawEntry.of(entry));
      sealed.add(entry.leaf());
      rig.log.decide(WORKER + 1);
    }
    rig.log.seal();
    rig.run(2);
  }

  private Verdict fetch(AccountWitness... watches) throws IOException {
    return fetch(new Server(() -> rig.log.archive), watches);
  }

  private Verdict fetch(ArchiveApi log, AccountWitness... watches) throws IOException {
    listed.clear();
    var file = new StringWriter();
    var sources =
        new StatementFetcher.Sources(
            List.of(), List.of(HistorySource.of(log, PASSBOOK, 0)), Optional.empty());
    Verdict verdict =
        new StatementFetcher(
                Charter.of(rig.board.genesis),
                PASSBOOK,
                List.of(sources),
                new Witnesses(KEYS, List.of(watches)),
                Duration.ZERO)
            .fetch(
                rig.board.certificate(),
                convictions,
                StatementSink.all(
                    List.of(listed::add, new StatementWriter(file, rig.board.genesis))));
    saved = file.toString();
    assertEquals(verdict, verify(saved, KEYS));
    return verdict;
  }

  private List<CertifiedConviction> convictionsAbout(Hash tag) {
    var page = rig.board.convictions(0, BoardApi.MAX_ITEMS).join();
    return page.value().stream()
        .map(proven -> new CertifiedConviction(page.certificate(), proven))
        .filter(conviction -> conviction.names(tag))
        .toList();
  }

  private Verdict verify(String json, Signers keys) throws IOException {
    Path file = Files.writeString(directory.resolve("statement.json"), json);
    return StatementFile.verify(file, Charter.of(rig.board.genesis), keys, _ -> {});
  }

  private void assertRejected(Consumer<ObjectNode> change) throws IOException {
    var statement = (ObjectNode) MAPPER.readTree(saved);
    change.accept(statement);
    assertThrows(InvalidException.class, () -> verify(statement.toString(), KEYS));
  }

  private void assertAllListed() {
    assertEquals(sealed, listed.stream().map(StatementEntry::leaf).toList());
  }

  private List<PaymentOutcome> outcomes() {
    return listed.stream().map(StatementEntry::outcome).toList();
  }

  @Test
  void aLeafWithAReusedOrdinalIsListedAndTheConvictionIsTheWorkers() throws IOException {
    seal(0, 0);
    seal(-1);
    Verdict verdict = fetch(new Honest(KEY));

    assertAllListed();
    assertFalse(verdict.complete());
    assertEquals(
        List.of(false, false, true), listed.stream().map(StatementEntry::misnumbered).toList());
    assertEquals(1, verdict.offences().size());
    assertEquals(List.of(), convictionsAbout(PaperLog.passbook(WORKER + 1).tag()));
    assertRejected(
        statement -> {
          statement.withArray("entries").remove(2);
          statement.withObject("/totals/0").put("entries", 2).put("amount_minor", 204);
          statement.put("complete", true);
        });
  }

  @Test
  void aSlowListOfOtherPeoplesConvictionsLeavesAStatementComplete() throws IOException {
    for (int other = WORKER + 2; other <= WORKER + 3; other++) {
      rig.log.decide(other);
      rig.log.put(RawEntry.of(rig.log.entry(other, -1)));
    }
    seal(0);
    assertTrue(fetch(new Honest(KEY)).complete());
    ConvictionSource quick = convictions;
    convictions =
        index -> {
          new CompletableFuture<Void>()
              .completeOnTimeout(null, 10_100, TimeUnit.MILLISECONDS)
              .join();
          return quick.from(index).subList(0, 1);
        };

    Verdict verdict = fetch(new Honest(KEY));

    assertEquals(List.of(), verdict.faults());
  }

  @Test
  void aLinkThatCarriesOnlyShortPagesOfConvictionsLeavesAStatementComplete() throws IOException {
    seal(0);
    for (int i = 0; i < 200; i++) {
      convictForNothing();
    }
    rig.board.longestPage = 40;

    Verdict verdict = fetch(new Honest(KEY));

    assertEquals(List.of(), verdict.faults());
    assertEquals(rig.board.convictions.size(), verdict.convictions().others().size());
  }

  private void convictForNothing() {
    convictNaming(Hash.ZERO);
  }

  private void convictNaming(Hash tag) {
    long slot = Windows.firstSlot(99) + rig.board.convictions.size();
    var stray = rig.log.receipt(new Leaf(slot, tag, 1, Hash.ZERO));
    rig.board.judge(new Evidence.ReceiptOutsideWindow(stray));
  }

  @Test
  void convictionsThatComeFasterThanTheyAreReadLeaveAStatementComplete() throws IOException {
    seal(0);
    ConvictionSource quick = convictions;
    convictions =
        index -> {
          for (int i = 0; i < 2; i++) {
            convictForNothing();
          }
          new CompletableFuture<Void>().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
          return quick.from(index).subList(0, 1);
        };

    Verdict verdict = fetch(new Honest(KEY));

    assertEquals(List.of(), verdict.faults());
    assertTrue(verdict.convictions().others().size() < rig.board.convictions.size());
  }

  @Test
  void aFloodOfConvictionsHidesNoneThatNamesTheAccountThoughOneWatchLies() throws IOException {
    floodAround(PASSBOOK.tag());

    Verdict verdict = fetch(namingNone(0), new Honest(KEY));

    assertEquals(List.of(), verdict.faults());
    assertEquals(
        List.of(300L), verdict.offences().stream().map(each -> each.proven().index()).toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFloodHidesNoMissedRangeThatHeldTheAccountsEntry(boolean isMirrored) throws IOException {
    long others = rig.log.decide(WORKER + 1).leaf().slot();
    seal();
    floodAround(Hash.ZERO);
    long own = sealed.getFirst().slot();
    List<Demand> ranges = List.of(new Demand.Range(0, others, 1), new Demand.Range(0, own, 2));
    ranges.forEach(rig.board::miss);
    indexSeesMirror = isMirrored;
    rig.run(2);

    Verdict verdict = fetch(new Honest(KEY));

    assertEquals(
        List.of(601L), verdict.offences().stream().map(each -> each.proven().index()).toList());
    assertEquals(
        !isMirrored,
        verdict.convictions().relevant().orElseThrow().message().indexes().contains(600L),
        "another account's range is given only while the watch cannot tell");
  }

  @Test
  void aWindowsLaterMissedRangeIsGivenOnlyToTheAccountsOfItsOwnSlots() throws IOException {
    long first = rig.log.decide(WORKER + 1).leaf().slot();
    long second = rig.log.decide(WORKER + 2).leaf().slot();
    floodAround(Hash.ZERO);
    rig.board.miss(new Demand.Range(0, first, 1));
    rig.board.miss(new Demand.Range(0, second, 1));
    rig.run(2);

    Verdict verdict = fetch(new Honest(KEY));

    List<Long> given = verdict.convictions().relevant().orElseThrow().message().indexes();
    assertTrue(given.contains(600L));
    assertFalse(given.contains(601L));
  }

  @Test
  void aFloodHidesNoMissedRangeOfTheAccountsWindow() throws IOException {
    long first = rig.log.decide(WORKER + 1).leaf().slot();
    for (int other = 0; other < 1100; other++) {
      rig.log.decide(WORKER + 1);
    }
    floodAround(Hash.ZERO);
    rig.board.miss(new Demand.Range(0, first, Demand.Range.MAX_SLOTS));
    rig.run(2);

    Verdict verdict = fetch(new Honest(KEY));

    assertEquals(
        List.of(600L), verdict.offences().stream().map(each -> each.proven().index()).toList());
  }

  @Test
  void aMissedRangeConcernsItsWholeWindowAndOlderFilesThatDenyItVerify() throws IOException {
    seal(0);
    rig.board.miss(new Demand.Range(0, sealed.getFirst().slot() + 1, 1));
    rig.run(2);

    Verdict verdict = fetch(new Honest(KEY));

    assertEquals(1, verdict.offences().size());
    var older = (ObjectNode) MAPPER.readTree(saved);
    older.set("other_convictions", older.get("offences"));
    older.putArray("offences");
    assertEquals(verdict, verify(older.toString(), KEYS));
  }

  @Test
  void aWatchsWordOnConvictionsCountsOnlyIfAllAreUpToDateAndItsPicksAreSaved() throws IOException {
    floodAround(PASSBOOK.tag());
    assertFalse(fetch(namingNone(0), namingNone(1), new Honest(KEY)).complete());

    assertTrue(fetch(new Honest(KEY)).complete());

    assertRejected(statement -> statement.putArray("offences"));
    assertRejected(statement -> statement.remove("relevant_convictions"));
    long all = rig.board.convictions.size();
    for (var word :
        List.of(
            WatchWord.sign(
                new RelevantConvictions(PASSBOOK.tag(), all - 1, List.of()),
                rig.board.genesis,
                KEY),
            WatchWord.sign(
                new RelevantConvictions(Hash.ZERO, all, List.of()), rig.board.genesis, KEY))) {
      assertRejected(statement -> statement.put("relevant_convictions", word.toBytes()));
    }
  }

  /**
   * Leaves a list that can be read only one conviction at a time, with one in it that names a tag.
   */
  private void floodAround(Hash tag) {
    seal(0);
    for (int i = 0; i < 600; i++) {
      convictNaming(i == 300 ? tag : new Hash(i, 0, 0, 0));
    }
    ConvictionSource whole = convictions;
    convictions =
        new ConvictionSource() {
          @Override
          public List<CertifiedConviction> from(long index) {
            return List.of();
          }

          @Override
          public Optional<CertifiedConviction> at(long index) {
            return whole.at(index);
          }
        };
  }

  /** A watch that names no conviction, and is that many behind. */
  private AccountWitness namingNone(int behind) {
    return new Honest(OTHER_KEY) {
      @Override
      public CompletableFuture<Optional<WatchWord<RelevantConvictions>>> relevantAmong(
          long wanted) {
        var said = new RelevantConvictions(PASSBOOK.tag(), wanted - behind, List.of());
        return completedFuture(Optional.of(WatchWord.sign(said, rig.board.genesis, OTHER_KEY)));
      }
    };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAccountWhoseCountNobodyCanProveHasEveryEntryListed(boolean logGivesAnOldCount)
      throws IOException {
    seal(0);
    var old = new Server(() -> rig.log.archive).statement(PASSBOOK.lookupToken(), 0, 1, 9);
    seal(0);
    assertTrue(rig.vouchesFor(1));
    ledger.put(sealed.getLast().hash(), PaymentOutcome.PAID);
    rig.log.crowd(WORKER, CountsTree.MAX_BUCKET_ROWS);
    seal(0);

    Verdict verdict =
        fetch(
            new Server(() -> rig.log.archive) {
              @Override
              public CompletableFuture<Optional<StatementPage>> statement(
                  Hash token, int lane, long first, int limit) {
                return logGivesAnOldCount ? old : super.statement(token, lane, first, limit);
              }
            },
            new Honest(KEY));

    assertAllListed();
    assertEquals(PaymentOutcome.PAID, outcomes().get(1));
    assertEquals(List.of("Lane 0 has no count under its newest seal."), verdict.faults());
    assertFalse(rig.vouchesFor(2));
    assertRejected(statement -> statement.put("complete", true));
    Archive mirror = rig.watch.lanes().getFirst().archive();
    assertEquals(Optional.empty(), mirror.countProof(PASSBOOK.tag(), 2));
    assertEquals(
        Optional.empty(),
        mirror.countsPage(CountsTree.bucketOf(PASSBOOK.tag()) / CountsPage.BUCKETS, 2));
  }

  @Test
  void aCountThatIsFarTooHighIsNotPagedThrough() throws IOException {
    seal(0);
    Entry real = rig.log.entry(WORKER, 0);
    Leaf leaf = real.leaf();
    var high = new Leaf(leaf.slot(), leaf.tag(), 1_000_000_000_000L, leaf.commitment());
    rig.log.put(RawEntry.of(real), RawEntry.of(new Entry(high, real.body())));
    sealed.add(leaf);
    seal();
    var count =
        new ProvenCount(
            rig.log.archive.prove(prover -> Optional.of(prover.record(1))).orElseThrow(),
            rig.log.count(leaf.tag()).proof());
    var pages = new AtomicInteger();

    Verdict verdict =
        fetch(
            new Server(() -> rig.log.archive) {
              @Override
              public CompletableFuture<Optional<StatementPage>> statement(
                  Hash token, int lane, long first, int limit) {
                assertTrue(pages.incrementAndGet() < 100);
                return super.statement(token, lane, first, limit)
                    .thenApply(
                        page ->
                            page.map(
                                its ->
                                    new StatementPage(
                                        its.certificate(), 0, Optional.of(count), its.entries())));
              }
            },
            new Honest(KEY));

    assertAllListed();
    assertEquals(List.of(new Verdict.Missing(0, 3, high.ordinal())), verdict.missing());
  }

  /** The watch was cut off from the log for as long as it waited. */
  @Test
  void soundEntriesThatAWatchGaveUpAreCountedOnceTheirLeavesCome() throws IOException {
    seal(0);
    List<Entry> sound = List.of(rig.log.decide(WORKER), rig.log.decide(WORKER + 2));
    sound.forEach(rig::lose);
    giveUpWhatIsLost();
    rig.crashWatch();
    seal();
    assertFalse(fetch(new Honest(KEY)).complete());

    rig.servers.forEach(server -> server.lostSlots.clear());
    rig.run(10);

    assertTrue(fetch(new Honest(KEY)).complete());
    assertEquals(List.of(PaymentOutcome.NOT_SENT, PaymentOutcome.NOT_SENT), outcomes());
    seal(0);
    rig.crashWatch();
    seal();
    assertTrue(fetch(new Honest(KEY)).complete());
    assertEquals(3, listed.size());
  }

  @Test
  void aLateLeafThatReusesAnOrdinalKeepsItsAccountsStatementIncomplete() throws IOException {
    seal(0);
    Entry hidden = rig.log.entry(WORKER, -1);
    rig.log.put(RawEntry.of(hidden));
    rig.lose(hidden);
    giveUpWhatIsLost();
    rig.servers.getFirst().shownSlots.add(hidden.leaf().slot());
    rig.run(10);
    seal(0);

    assertEquals(Long.MAX_VALUE, rig.watch.lanes().getFirst().wholeWindows());
    assertEquals(List.of(0), fetch(new Honest(KEY)).watched().unconfirmedLanes());
  }

  @Test
  void aLostEntryMayBeAnyonesSoNoStatementIsCompleteThoughTheWatchGoesOn() throws IOException {
    seal(0);
    Entry hidden = rig.log.entry(WORKER, -1);
    rig.log.put(RawEntry.of(hidden));
    rig.lose(hidden);
    giveUpWhatIsLost();
    rig.crashWatch();
    seal(0);

    assertTrue(rig.vouchesFor(rig.board.sealedWindows(0) - 1));
    assertEquals(List.of(0), fetch(new Honest(KEY)).watched().unconfirmedLanes());
    assertEquals(PaymentOutcome.NOT_SENT, listed.getLast().outcome(), "an entry after the loss");
  }

  @Test
  void anotherAccountsLostEntryLeavesAStatementComplete() throws IOException {
    seal(0);
    rig.losePaid(rig.log.decide(WORKER + 2));
    giveUpWhatIsLost();
    rig.crashWatch();
    seal(0);

    assertTrue(rig.vouchesFor(rig.board.sealedWindows(0) - 1));
    Verdict verdict = fetch(new Honest(KEY));
    assertEquals(List.of(), verdict.watched().unconfirmedLanes());
    assertTrue(verdict.complete());
  }

  /** The operator hides it behind an ordinal that the account has had, and withholds it. */
  @Test
  void theAccountsOwnLostEntryLeavesItsStatementIncompleteThoughItsLeafIsFound()
      throws IOException {
    seal(0);
    Entry hidden = rig.log.entry(WORKER, -1);
    rig.log.put(RawEntry.of(hidden));
    rig.losePaid(hidden);
    giveUpWhatIsLost();
    seal(0);

    assertFalse(fetch(new Honest(KEY)).complete());
  }

  private void giveUpWhatIsLost() {
    for (int second = 0; second < 60; second++) {
      rig.log.seal();
      rig.run(1);
      var _ = rig.watch.clear();
    }
  }

  /** The log has been mended since, so it lists the lost entry too. */
  @Test
  void onlyTheEntryThatAWatchHasGivenUpLacksItsOutcome() throws IOException {
    seal(0);
    rig.log.decide(WORKER);
    rig.lose(rig.log.decide(WORKER));
    rig.log.decide(WORKER);
    giveUpWhatIsLost();
    seal(0);

    fetch(new Honest(KEY));

    PaymentOutcome known = PaymentOutcome.NOT_SENT;
    assertEquals(List.of(known, known, PaymentOutcome.UNKNOWN, known, known), outcomes());
  }

  @Test
  void outcomesBesideALostEntryKeepTheirOwnSlots() {
    seal(0);
    Entry lost = rig.log.decide(WORKER);
    rig.lose(lost);
    Leaf next = rig.log.decide(WORKER).leaf();
    giveUpWhatIsLost();

    Testimony.Placed placed =
        rig.clock
            .await(
                new Honest(KEY)
                    .testimony.outcomes(
                        PASSBOOK.tag(), 0, List.of(lost.leaf().slot(), next.slot())))
            .orElseThrow();

    assertEquals(List.of(next.slot()), placed.slots());
    assertEquals(
        List.of(next.hash()),
        placed.word().message().items().stream().map(Outcomes.Item::leaf).toList());
  }

  /** Seals a leaf of the worker's that is malformed in each way, with a sound one after each. */
  private void sealMalformed() {
    Body other = rig.log.entry(WORKER + 2, -1).body();
    for (int way = 0; way < 6; way++) {
      Entry entry = rig.log.entry(WORKER, -1);
      Leaf leaf = entry.leaf();
      long ordinal = List.of(0L, -1L, Long.MAX_VALUE, 1L, 0L, 0L).get(way);
      long slot = way == 3 ? leaf.slot() + 5 : leaf.slot();
      rig.log.put(
          new RawEntry(
              new Leaf(slot, leaf.tag(), ordinal, leaf.commitment()).bytes(),
              way == 5 ? Optional.empty() : Optional.of(way == 4 ? other : entry.body())));
      sealed.add(new Leaf(leaf.slot(), leaf.tag(), 0, leaf.commitment()));
      sealed.add(rig.log.decide(WORKER).leaf());
    }
    rig.log.seal();
    rig.run(2);
  }

  @Test
  void aMalformedLeafThatBearsTheTagIsListedWhateverAnotherWatchCounts() throws IOException {
    seal(0);
    sealMalformed();
    Verdict verdict = fetch(counting(7, 0), new Honest(KEY));

    assertAllListed();
    assertFalse(verdict.complete());
    assertEquals(List.of(6L, 2L), List.of(verdict.misnumbered(), verdict.unreadable()));
    assertEquals(List.of(), verdict.watched().unconfirmedLanes());
    assertEquals(7, outcomes().stream().filter(PaymentOutcome.NOT_SENT::equals).count());
  }

  @Test
  void eachMalformedLeafOfAStatementConvictsThoughOneIsItsFirst() throws IOException {
    sealMalformed();
    fetch(new Honest(KEY));
    var cases = new CaseBuilder();
    StatementSink sink = cases.statement();
    for (StatementEntry entry : listed) {
      sink.entry(entry);
    }

    assertEquals(6, cases.evidence().size());
    cases.evidence().forEach(rig.board::judge);
    assertEquals(List.of(), rig.board.groundless);
  }

  @Test
  void aMirrorWhoseIndexLacksMalformedLeavesIsIndexedAgain() throws IOException {
    seal(0);
    sealMalformed();
    byte[] oldMark = {'w'};
    rig.disk.index.write(new Batch().deleteRange(oldMark, new byte[] {'y'}));
    rig.disk.index.write(new Batch().put(oldMark, new byte[] {1}));
    rig.disk.index.flush();
    rig.crashWatch();
    rig.run(2);

    fetch(new Honest(KEY));
    assertAllListed();
  }

  @Test
  void aLogThatAnswersFirstCannotSwapALaterLeafIn() throws IOException {
    seal(0, 0);
    seal(-1);
    var swapping =
        new Server(() -> rig.log.archive) {
          @Override
          public CompletableFuture<Optional<StatementPage>> statement(
              Hash token, int lane, long first, int limit) {
            return completedFuture(rig.log.archive.prove(prover -> Optional.of(swapped(prover))));
          }
        };

    fetch(swapping);
    assertEquals(
        List.of(sealed.get(0), sealed.get(2)), listed.stream().map(StatementEntry::leaf).toList());
    assertFalse(fetch(swapping, new Honest(KEY)).complete());
    assertAllListed();
  }

  private static StatementPage swapped(Prover prover) {
    List<ProvenEntry> all =
        prover.leavesOf(PASSBOOK.tag(), new CensusRequest(0, 2, 0, 1, 9)).entries();
    return new StatementPage(
        prover.certificate(), 0, prover.count(PASSBOOK.tag()), List.of(all.get(0), all.get(2)));
  }

  @Test
  void howeverOrdinalsAreMisusedEveryLeafIsListedOverPagesOfAnySize() throws IOException {
    var random = new Random(3);
    seal(50);
    for (int window = 0; window < 6; window++) {
      seal(random.ints(60, 0, 12).map(dice -> dice > 5 ? 0 : dice - 3).toArray());
    }
    seal(1_000_000_000, 0, -1_000_000_000, 0);

    for (int most : List.of(1, 2, 3, 7, 256)) {
      fetch(
          new Honest(KEY) {
            @Override
            public CompletableFuture<Optional<CensusPage>> census(CensusRequest asked) {
              return super.census(
                  new CensusRequest(
                      0,
                      asked.windows(),
                      asked.fromSlot(),
                      asked.fromOrdinal(),
                      Math.min(most, asked.limit())));
            }
          });
      assertAllListed();
      assertEquals(List.of(), verify(saved, KEYS).watched().unconfirmedLanes());
    }
  }

  @Test
  void aLyingWatchNeitherHidesALeafNorSpoilsAWholeStatement() throws IOException {
    seal(0, 0);
    assertTrue(fetch(counting(3, 1), new Honest(KEY)).confirmed());

    seal(-1);
    assertFalse(fetch(counting(2, 0), new Honest(KEY)).complete());
    assertAllListed();
  }

  /** A watch that signs these numbers, and lists nothing. */
  private AccountWitness counting(long leaves, long misnumbered) {
    return new Honest(OTHER_KEY) {
      @Override
      public CompletableFuture<Optional<CensusPage>> census(CensusRequest asked) {
        var census = new Census(0, PASSBOOK.tag(), asked.windows(), leaves, misnumbered);
        return completedFuture(
            Optional.of(
                new CensusPage(
                    WatchWord.sign(census, rig.board.genesis, OTHER_KEY),
                    new StatementPage(rig.board.certificate(), 0, Optional.empty(), List.of()))));
      }
    };
  }

  @Test
  void aWindowThatIsWithheldFromTheWatchLeavesTheStatementIncomplete() throws IOException {
    seal(0, 0);
    rig.servers.forEach(server -> server.withheldSlot = Windows.firstSlot(1));
    seal(-1);
    Verdict verdict = fetch(new Honest(KEY));

    assertEquals(0, verdict.board().convictions().size());
    assertEquals(List.of(0), verdict.watched().unconfirmedLanes());
    assertFalse(verdict.complete());
  }

  @Test
  void withNoWatchTheOperatorsCountIsNotEnough() throws IOException {
    seal(0, 0);
    assertTrue(fetch().matchesCount());
    assertFalse(fetch().complete());
    assertRejected(statement -> statement.put("complete", true));
  }

  @Test
  void aLyingWatchDoesNotOutweighAnHonestOneFromWhichAWindowIsWithheld() throws IOException {
    seal(0, 0);
    rig.servers.forEach(server -> server.withheldSlot = Windows.firstSlot(1));
    seal(-1);
    assertFalse(fetch(counting(2, 0), new Honest(KEY)).complete());
  }

  @Test
  void aLyingWatchDoesNotOutweighOneThatCountsMoreAndThenFallsSilent() throws IOException {
    seal(0, 0);
    seal(-1);
    var silenced =
        new Honest(KEY) {
          @Override
          public CompletableFuture<Optional<CensusPage>> census(CensusRequest asked) {
            return asked.limit() == 0 ? super.census(asked) : completedFuture(Optional.empty());
          }
        };
    assertFalse(fetch(counting(2, 0), silenced).complete());
  }

  @Test
  void onlyAMirrorThatNeverCaughtUpKeepsItsCensusBack() {
    rig.log.answering = false;
    seal(0);
    rig.servers.forEach(server -> server.withheldSlot = Windows.firstSlot(1));
    for (int window = 0; window < 35; window++) {
      seal(0);
    }
    var asked = CensusRequest.of(0, 36);
    assertEquals(
        1, new Honest(KEY).census(asked).join().orElseThrow().census().message().windows());
    rig.crashWatch();
    rig.run(1);
    assertEquals(Optional.empty(), new Honest(KEY).census(asked).join());
  }

  @Test
  void anotherPartysWatchGivesOutcomesOnlyWhileThePaymentSidePinsIt() throws IOException {
    seal(0);
    fetch(new Honest(OTHER_KEY));
    assertEquals(List.of(PaymentOutcome.NOT_SENT), outcomes());

    for (Optional<WatchWord<Pinning>> worthless :
        List.of(
            Optional.<WatchWord<Pinning>>empty(),
            pinning(OTHER_KEY, Decoder.MAX_NUMBER, OTHER_KEY),
            pinning(KEY, Decoder.MAX_NUMBER, KEY),
            pinning(OTHER_KEY, 0, KEY))) {
      pinning = worthless;
      assertTrue(fetch(new Honest(OTHER_KEY)).complete());
      assertEquals(List.of(PaymentOutcome.UNKNOWN), outcomes());
    }
  }

  @Test
  void aMirrorFromBeforeTheIndexGetsOneWhenTheWatchStarts() throws IOException {
    seal(0, 0);
    seal(-1, 2);
    rig.disk.index.write(new Batch().deleteRange(new byte[] {'w'}, new byte[] {'y'}));
    rig.disk.index.flush();
    rig.crashWatch();
    assertEquals(Optional.empty(), new Honest(KEY).census(CensusRequest.of(0, 2)).join());
    rig.run(2);

    fetch(new Honest(KEY));
    assertAllListed();
  }

  @Test
  void eachEntryHasItsOutcomeAndOnlyWhatWasPaidIsTotalledAsPaid() throws IOException {
    seal(new int[300]);
    ledger.put(sealed.get(0).hash(), PaymentOutcome.PAID);
    ledger.put(sealed.get(2).hash(), PaymentOutcome.CANCELLED);
    ledger.put(sealed.get(299).hash(), PaymentOutcome.PAID);
    Verdict verdict = fetch(new Honest(KEY));

    assertTrue(verdict.confirmed());
    assertEquals(
        sealed.stream()
            .map(leaf -> ledger.getOrDefault(leaf.hash(), PaymentOutcome.NOT_SENT))
            .toList(),
        outcomes());
    assertEquals(
        List.of("not_sent 297", "paid 2", "cancelled 1"),
        verdict.totals().stream()
            .map(row -> row.group().outcome().code() + " " + row.entries())
            .toList());
    assertEquals(BigInteger.valueOf(101 + 699), verdict.totals().get(1).amountMinor());
  }

  @Test
  void aSavedOutcomeCannotBeChangedOrComeFromAnUnlistedWatch() throws IOException {
    seal(0, 0);
    fetch(new Honest(KEY));
    var forged =
        new Outcomes(
            0,
            1,
            rig.board.timeMs(),
            List.of(new Outcomes.Item(sealed.getFirst().hash(), PaymentOutcome.PAID)),
            Optional.empty());
    var signedByTheOperator = WatchWord.sign(forged, rig.board.genesis, rig.board.operatorKey);

    assertRejected(statement -> statement.withObject("/entries/1").put("outcome", "paid"));
    assertRejected(statement -> statement.withObject("/totals/0").put("outcome", "paid"));
    assertRejected(statement -> statement.withObject("/entries/0").remove("outcome_proof"));
    assertRejected(statement -> statement.putArray("censuses"));
    Verdict unlisted =
        verify(saved, new Signers(Set.of(OTHER_KEY.publicKey()), KEYS.paymentSide()));
    assertFalse(unlisted.complete());
    assertTrue(
        unlisted.totals().stream()
            .allMatch(row -> row.group().outcome() == PaymentOutcome.UNKNOWN));
    fetch(saying(signedByTheOperator));
    assertEquals(List.of(PaymentOutcome.UNKNOWN, PaymentOutcome.UNKNOWN), outcomes());
    fetch(saying(new WatchWord<>(KEY.publicKey(), signedByTheOperator.signed())));
    assertEquals(List.of(PaymentOutcome.UNKNOWN, PaymentOutcome.UNKNOWN), outcomes());
  }

  @Test
  void anOldWordIsPassedOverForTheNextWatchs() throws IOException {
    seal(0);
    WatchWord<Outcomes> old = new Honest(KEY).outcomes(0, List.of(0L)).join().orElseThrow();
    ledger.put(sealed.getFirst().hash(), PaymentOutcome.PAID);
    rig.run(6);
    fetch(saying(old), new Honest(OTHER_KEY));

    assertEquals(List.of(PaymentOutcome.PAID), outcomes());
  }

  private AccountWitness saying(WatchWord<Outcomes> word) {
    return new Honest(KEY) {
      @Override
      public CompletableFuture<Optional<WatchWord<Outcomes>>> outcomes(int lane, List<Long> slots) {
        return completedFuture(Optional.of(word));
      }
    };
  }

  @Test
  void withoutTheLedgerTheListIsWholeAndItsOutcomesUnknown() throws IOException {
    seal(0);
    ledgerUp = false;

    assertTrue(fetch(new Honest(KEY)).confirmed());
    assertEquals(List.of(PaymentOutcome.UNKNOWN), outcomes());
  }

  @Test
  void aTokenGetsNoOutcomeOfAnotherAccountsSlotOrOfAVoid() {
    seal(0);

    for (long slot : List.of(1L, 2L)) {
      assertThrows(
          InvalidException.class, () -> new Honest(KEY).outcomes(0, List.of(0L, slot)).join());
    }
  }
}
