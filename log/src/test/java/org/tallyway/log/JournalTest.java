package org.tallyway.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Origin;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.IdSizes;
import org.tallyway.log.ids.StoredIds;
import org.tallyway.log.journal.Journal;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.runtime.store.Batch;

class JournalTest {
  static LongStream seeds() {
    return LongStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReplicaWritesTheSamePiecesThoughTheyCrashAtRandom(long seed) {
    var rig = new Rig(seed, 1);

    work(rig);

    assertThat(piecesOf(rig.node(0)))
        .hasSizeGreaterThan(10)
        .isEqualTo(piecesOf(rig.node(1)))
        .isEqualTo(piecesOf(rig.node(2)));
    assertThat(rig.watch.copyOf(0)).hasSameSizeAs(piecesOf(rig.node(0)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRebuiltIndexHasTheRecordsOfTheLostOne(long seed) {
    var rig = new Rig(seed, 1);
    work(rig);

    assertIsRebuiltAlike(rig, () -> {});
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void batchesAndLimitsAreJournalledAlikeAndRebuilt(long seed) {
    var rig = new Rig(seed, 1);
    var engine = new RigEngine(rig, rig.node(0));
    engine.setLimits(LimitsTest.limits("EUR", -1, 6000));
    List<Decision> all = RigEngine.decisions(Rig.BANK, 90);
    for (int from = 0; from < all.size(); from += 10) {
      rig.node(0)
          .core
          .payouts()
          .pay(
              rig.node(0).loop,
              new Origin("engine", "b" + from % 3),
              all.subList(from, from + 10),
              Priority.BULK.urgency(),
              Duration.ZERO,
              (_, _) -> {});
      rig.run(0.1);
      RigNode follower = rig.node(1 + rig.random.nextInt(2));
      follower.persist();
      follower.crash();
      follower.restart();
      rig.run(rig.random.nextDouble(1));
    }
    assertThat(engine.approve("b0", 30).uncleared()).isZero();
    rig.clock.await(rig.node(0).core.batches().cancel("b1", () -> completedFuture(true)));
    work(rig);

    assertThat(piecesOf(rig.node(0)))
        .isEqualTo(piecesOf(rig.node(1)))
        .isEqualTo(piecesOf(rig.node(2)));
    assertIsRebuiltAlike(rig, () -> {});
  }

  /** As at an upgrade, the export is made while commands go on. */
  @ParameterizedTest
  @MethodSource("seeds")
  void anIndexIsRebuiltFromAnExportThatWasMadeLate(long seed) {
    var rig = new Rig(seed, 1);
    rig.beginJournalLate();
    work(rig);
    rig.order(rig.node(0), Control.Order.RESUME);
    for (RigNode node : rig.nodes) {
      node.persist();
      node.crash();
      node.journal.open("index-size").truncate(rig.random.nextInt(16));
      node.restart();
    }
    rig.node(0).lead();
    rig.run(4);
    work(rig);

    assertThat(rig.node(0).journal.open("index-0000000000000000.seg").size()).isGreaterThan(1000);
    assertIsRebuiltAlike(rig, () -> {});
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 10, 30})
  void aRebuildThatACrashCutsShortIsDoneAgain(int writesKept) {
    var rig = new Rig(1, 1);
    work(rig);

    assertIsRebuiltAlike(
        rig,
        () -> {
          var writes = new AtomicInteger();
          rig.indexWrites = write -> writes.getAndIncrement() < writesKept ? write : new Batch();
          rig.run(8);
          assertThat(writes).hasValueGreaterThan(writesKept);
          rig.nodes.forEach(RigNode::crash);
          rig.indexWrites = UnaryOperator.identity();
          rig.nodes.forEach(RigNode::restart);
          rig.node(0).lead();
        });
  }

  @Test
  void aDamagedExportIsMadeAgainBeforeItIsNeeded() {
    var rig = new Rig(1, 1);
    rig.beginJournalLate();
    work(rig);
    rig.nodes.forEach(node -> node.journal.open("index-0000000000000000.seg").damage(2));

    rig.run(70);

    assertIsRebuiltAlike(rig, () -> {});
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anIndexIsRebuiltAfterTheOldPiecesAreDropped(long seed) {
    Rig rig = trimming(seed);
    work(rig);
    rig.nodes.forEach(RigNode::persist);
    rig.order(rig.node(0), Control.Order.RESUME);
    work(rig);

    assertThat(rig.nodes)
        .allMatch(node -> journalOf(node).first().number() > 0)
        .noneMatch(node -> node.journal.names().contains("journal-0000000000000000.seg"));
    assertIsRebuiltAlike(rig, () -> {});
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void droppedPiecesComeBackFromAWatchIfTheExportIsLostWithTheIndex(boolean wholeFolder) {
    Rig rig = trimming(1);
    work(rig);
    rig.nodes.forEach(RigNode::persist);
    rig.order(rig.node(0), Control.Order.RESUME);
    work(rig);
    assertThat(rig.nodes).allMatch(node -> journalOf(node).first().number() > 0);

    assertIsRebuiltAlike(
        rig,
        () -> {
          for (RigNode node : rig.nodes) {
            node.crash();
            node.journal.names().stream()
                .filter(name -> wholeFolder || name.endsWith("-size"))
                .forEach(node.journal::delete);
            node.restart();
          }
          rig.node(0).lead();
          rig.run(150);
        });
  }

  @Test
  void noPieceIsDroppedBeforeTheWatchHasIt() {
    Rig rig = trimming(1);
    rig.watch.running = false;
    work(rig);
    rig.nodes.forEach(RigNode::persist);
    rig.run(20);
    assertThat(rig.nodes).allMatch(node -> journalOf(node).first().number() == 0);

    rig.watch.running = true;
    rig.run(20);

    assertThat(rig.nodes).allMatch(node -> journalOf(node).first().number() > 0);
    assertThat(rig.watch.copyOf(0)).hasSize((int) journalOf(rig.node(0)).pieces());
  }

  private static Rig trimming(long seed) {
    var rig = new Rig(seed, 1);
    rig.idSizes = IdSizes.TINY.withJournalBytes(1 << 10);
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();
    return rig;
  }

  private static Journal journalOf(RigNode node) {
    return node.core.lane().machine().orElseThrow().store().journal();
  }

  @Test
  void aWatchsCopyShowsNoIdsHash() {
    var rig = new Rig(1, 1);
    rig.decide(Rig.decision("guessable"));
    rig.assertSealsMatchReceipts();
    rig.run(1);
    String hash = HexFormat.of().formatHex(Decision.hashOfId("guessable").raw(), 0, IdKey.BYTES);

    assertThat(piecesOf(rig.node(0))).anyMatch(piece -> piece.contains(hash));
    assertThat(rig.watch.copyOf(0))
        .isNotEmpty()
        .noneMatch(piece -> HexFormat.of().formatHex(piece.toBytes()).contains(hash));
  }

  /** Each piece's name and plain text. */
  static List<String> piecesOf(RigNode node) {
    Journal journal = journalOf(node);
    return LongStream.range(0, journal.pieces())
        .mapToObj(journal::piece)
        .map(piece -> piece.name() + HexFormat.of().formatHex(piece.text()))
        .toList();
  }

  private static void assertIsRebuiltAlike(Rig rig, Runnable meanwhile) {
    rig.nodes.forEach(RigNode::persist);
    // A durable point lets handlings be packed.
    rig.run(0.01);
    Map<String, String> lost = recordsOf(rig.node(0));
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(node -> node.idsUnopenable = true);
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();

    meanwhile.run();
    rig.run(8);

    assertThat(rig.nodes).noneMatch(node -> node.core.lane().isImpaired());
    rig.nodes.forEach(RigNode::persist);
    assertThat(lost).hasSizeGreaterThan(30);
    rig.nodes.forEach(node -> assertThat(recordsOf(node)).isEqualTo(lost));
  }

  /**
   * The files of fingerprints and the newest ids' records depend on timing, so each id is asked
   * for.
   */
  private static Map<String, String> recordsOf(RigNode node) {
    var records = new TreeMap<String, String>();
    node.ids.scan(
        new byte[] {0},
        new byte[] {-1},
        (key, value) ->
            "FLT".indexOf(key[0]) >= 0
                || records.put(HexFormat.of().formatHex(key), HexFormat.of().formatHex(value))
                    == null);
    StoredIds ids = node.core.lane().machine().orElseThrow().store().ids();
    for (int i = 0; i < 200; i++) {
      var id = List.of(IdKey.of(Decision.hashOfId("id-" + i)));
      records.put("id-" + i, ids.statesOf(id, Long.MAX_VALUE).join().orElseThrow().toString());
    }
    return records;
  }

  /** Decisions, payouts, bars and returns among crashes. It ends paused, with everything paid. */
  private static void work(Rig rig) {
    var caller = new Caller(rig);
    for (int step = 0; step < 60; step++) {
      RigNode node = rig.node(rig.random.nextInt(Rig.REPLICAS));
      String id = "id-" + rig.random.nextInt(200);
      switch (rig.random.nextInt(8)) {
        case 0 -> caller.startCancel(node, List.of(id, "id-" + rig.random.nextInt(200)));
        case 1 -> node.persist();
        case 2 -> {
          node.crash();
          node.restart();
          rig.node(rig.random.nextInt(Rig.REPLICAS)).lead();
        }
        case 3 ->
            rig.gateway.paidSlots.stream()
                .min(Long::compare)
                .ifPresent(
                    slot ->
                        rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED)));
        case 4 -> rig.send(node, List.of(Rig.decision(id)));
        default ->
            node.core
                .payouts()
                .pay(
                    node.loop,
                    IntStream.range(0, 5)
                        .mapToObj(_ -> Rig.decision("id-" + rig.random.nextInt(200)))
                        .toList(),
                    Priority.INSTANT.urgency(),
                    Duration.ofSeconds(1),
                    (_, _) -> {});
      }
      rig.run(rig.random.nextDouble(0.5));
    }
    rig.run(20);
    rig.pause();
    rig.run(30);
  }
}
