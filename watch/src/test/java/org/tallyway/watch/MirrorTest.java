package org.tallyway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.watch.audit.LaneWatch;

class MirrorTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void anHonestLogIsVouchedForAndNeverAccusedWhateverBefallsTheWatch(long seed) {
    var rig = new Rig(seed);
    for (int window = 0; window < 25; window++) {
      for (int i = rig.random.nextInt(30); i > 0; i--) {
        Leaf leaf = rig.log.decide(rig.random.nextInt(Rig.ACCOUNTS)).leaf();
        rig.ledger.unchecked.put(leaf.slot(), rig.log.receipt(leaf));
      }
      rig.log.seal();
      rig.clock.runFor(Duration.ofMillis(rig.random.nextInt(400)));
      befall(rig);
    }
    rig.run(30);

    assertEquals(25, rig.report().auditedWindows());
    assertEquals(List.of(), rig.report().vouch().orElseThrow().message().excluded());
    assertEquals(List.of(), rig.board.convictions);
    assertEquals(List.of(), rig.board.groundless);
    assertEquals(Map.of(), rig.ledger.unchecked);
  }

  private static void befall(Rig rig) {
    Server server = rig.servers.get(rig.random.nextInt(rig.servers.size()));
    switch (rig.random.nextInt(8)) {
      case 0, 1 -> {
        long vouched = rig.report().auditedWindows();
        rig.crashWatch();
        assertTrue(
            rig.watch.lanes().getFirst().archive().sealedWindows() >= vouched,
            "what was vouched for is on disk");
      }
      case 2 -> {
        rig.disk.discard();
        rig.crashWatch();
      }
      case 3 -> server.spoiler = _ -> completedFuture(Optional.empty());
      case 4 -> server.spoiler = _ -> new CompletableFuture<>();
      case 5 -> server.longestPage = 1;
      default -> server.spoiler = page -> page;
    }
  }

  @Test
  void aSilentSourceAndADrippingOneCostASecondAndNoDemand() {
    var rig = new Rig(1);
    rig.servers.get(0).spoiler = _ -> new CompletableFuture<>();
    rig.servers.get(1).longestPage = 1;
    rig.decide(2 * EntryPage.MAX_ENTRIES + 5);
    rig.log.seal();
    rig.run(2);

    assertTrue(rig.vouchesFor(0));
    assertEquals(List.of(), rig.board.demanded);
  }

  @Test
  void entriesThatNoSourceGivesAreGotThroughTheBoard() {
    var rig = new Rig(1);
    rig.servers.forEach(server -> server.spoiler = _ -> completedFuture(Optional.empty()));
    rig.decide(70);
    rig.log.seal();
    rig.run(10);

    assertTrue(rig.vouchesFor(0));
    assertEquals(
        List.of(
            new Demand.Range(0, 0, 32), new Demand.Range(0, 32, 32), new Demand.Range(0, 64, 6)),
        rig.board.demanded);
    assertEquals(List.of(), rig.board.convictions);
  }

  @Test
  void aDamagedMirrorIsCopiedAfreshAndNeverServed() {
    var rig = new Rig(1);
    Entry first = rig.log.decide(7);
    rig.runHonestly(3);
    String entries =
        rig.disk.files.names().stream()
            .filter(name -> name.startsWith("entries"))
            .findFirst()
            .orElseThrow();
    rig.disk.files.open(entries).damage(40);
    LaneWatch lane = rig.watch.lanes().getFirst();

    assertEquals(Optional.empty(), lane.read(archive -> archive.entries(0, 1)));
    rig.run(2);
    assertEquals(
        Optional.of(List.of(RawEntry.of(first))), lane.read(archive -> archive.entries(0, 1)));
    assertTrue(rig.vouchesFor(2));
  }

  @Test
  void theWatchAnswersADemandThatTheOperatorIgnores() {
    var rig = new Rig(1);
    rig.log.answering = false;
    Filing filing = Filing.ofReceipt(rig.log.receipt(rig.log.decide(1).leaf()));
    rig.board.file(filing);
    rig.run(1);
    rig.runHonestly(2);

    assertInstanceOf(Progress.Answered.class, rig.board.file(filing));
  }

  @Test
  void theWatchLeavesAFloodToTheOperatorForAWhileAndThenAnswersIt() {
    var rig = new Rig(1);
    rig.log.answering = false;
    List<Filing> flood =
        Stream.generate(() -> Filing.ofReceipt(rig.log.receipt(rig.log.decide(1).leaf())))
            .limit(900)
            .toList();
    rig.runHonestly(2);
    flood.forEach(rig.board::file);
    rig.runHonestly(1);
    assertInstanceOf(Progress.Open.class, rig.board.file(flood.getLast()));

    rig.runHonestly(4);
    assertInstanceOf(Progress.Answered.class, rig.board.file(flood.getLast()));
  }

  @Test
  void twoCertificatesForOneHeightStopTheVouchingUntilCleared() {
    var rig = new Rig(1);
    rig.runHonestly(2);
    Status other = rig.board.status(0);
    rig.watch.alarm().observe(rig.board.signedBy(List.of(4, 5, 6), other));
    assertEquals(Optional.empty(), rig.watch.alarm().fork());

    rig.watch.alarm().observe(rig.board.signedBy(List.of(3, 4, 5, 6), other));
    rig.crashWatch();
    rig.runHonestly(2);
    assertEquals(
        List.of("party-3"),
        rig.watch.alarm().fork().orElseThrow().doubleSignerNames(rig.board.genesis));
    assertFalse(rig.vouchesFor(2));

    rig.clock.await(rig.watch.clear());
    rig.run(1);
    assertTrue(rig.vouchesFor(3));
  }
}
