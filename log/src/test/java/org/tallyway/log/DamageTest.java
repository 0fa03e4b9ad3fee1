package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.archive.Archive;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.testkit.MemoryKeyValue;

class DamageTest {
  private final Rig rig = new Rig(1, 1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLaneWhoseWritersAllMeetADamagedIndexSealsEveryReceiptAndStops(boolean ofIds) {
    rig.nodes.forEach(node -> node.idsDamaged = ofIds);
    rig.nodes.forEach(node -> node.archiveIndexDamaged = !ofIds);
    rig.nodes.forEach(node -> node.damageRecurs = true);
    for (int i = 0; i < 40; i++) {
      var _ = rig.decide(Rig.decision("id-" + i));
    }
    var openAtLeaving = rig.nodes.stream().map(this::openWindowsAtLeaving).toList();
    for (int i = 0; i < 40; i++) {
      var _ = rig.decide(Rig.decision("id-" + (i + 20)));
      rig.nodes.forEach(DamageTest::save);
      rig.run(1);
    }

    assertThat(openAtLeaving).allMatch(open -> open.getNow(0) == 0);
    assertThat(rig.decide(Rig.decision("late"))).isNotInstanceOf(Issued.class);
    assertThat(rig.board.lanes.getFirst().open()).isEmpty();
    rig.assertSealsMatchReceipts();
  }

  /** The rig's stores take writes again once the damage is set aside, as RocksDB's do. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void suchALaneIssuesAgain(boolean ofIds) {
    rig.nodes.forEach(node -> node.idsDamaged = ofIds);
    rig.nodes.forEach(node -> node.archiveIndexDamaged = !ofIds);
    var first = (Issued) rig.decide(Rig.decision("x"));
    var _ = rig.nodes.stream().map(DamageTest::save).toList();
    rig.run(4);
    assertThat(rig.decide(Rig.decision("y"))).isNotInstanceOf(Issued.class);

    rig.run(20);

    assertThat(rig.decide(Rig.decision("y"))).isInstanceOf(Issued.class);
    assertThat(((Issued) rig.decide(Rig.decision("x"))).slot()).isEqualTo(first.slot());
    rig.assertSealsMatchReceipts();
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal", "index"})
  void aLaneThatHasLostEveryIdIndexAndWhatCouldRebuildItSealsEveryReceiptAndStops(String stream) {
    if (stream.equals("index")) {
      rig.beginJournalLate();
    }
    crashWithWindowsOpen();
    for (RigNode node : rig.nodes) {
      node.reachesWatch = !stream.equals("journal");
      node.idsUnopenable = true;
      node.journal.open(stream + "-0000000000000000.seg").damage(2);
    }

    restartAll();
    rig.run(40);

    assertThat(rig.decide(Rig.decision("id-0"))).isNotInstanceOf(Issued.class);
    assertThat(rig.nodes).as("the old index is kept").allMatch(node -> node.idsUnopenable);
    assertThat(rig.board.lanes.getFirst().open()).isEmpty();
    rig.assertSealsMatchReceipts();
  }

  /** The rig fails the test if a repeat gets another slot. */
  @Test
  void aLaneWhoseIdIndexesAllFailToOpenIssuesAgain() {
    crashWithWindowsOpen();
    rig.nodes.forEach(node -> node.idsUnopenable = true);
    restartAll();
    rig.run(60);

    for (String id : List.of("y", "id-0", "id-39", "saved", "unsaved")) {
      assertThat(rig.decide(Rig.decision(id))).isInstanceOf(Issued.class);
    }
    rig.assertSealsMatchReceipts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLaneWhoseEntriesAreCutShortOrLostEverywhereSealsAndRefillsFromAWatch(boolean lost) {
    crashWithWindowsOpen();
    for (RigNode node : rig.nodes) {
      node.files.open("entries-0000000000000000.seg").truncate(300);
      if (lost) {
        node.files.delete("entries-0000000000000000.seg");
      }
    }

    restartAll();
    rig.run(10);
    assertThat(rig.decide(Rig.decision("new"))).isInstanceOf(Issued.class);
    rig.run(20);

    for (int i = 0; i < Rig.REPLICAS; i++) {
      assertThat(archive(i).scrub(Long.MAX_VALUE)).isTrue();
      assertThat(archive(i).flaws()).isEmpty();
    }
    assertThat(rig.decide(Rig.decision("id-5"))).isInstanceOf(Issued.class);
    rig.assertSealsMatchReceipts();
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal", "pieces"})
  void aJournalThatIsCutShortIsRefilledFromAPeer(String stream) {
    crashWithWindowsOpen();
    rig.node(0).journal.open(stream + "-0000000000000000.seg").truncate(50);

    restartAll();
    rig.run(25);

    assertThat(JournalTest.piecesOf(rig.node(0))).isEqualTo(JournalTest.piecesOf(rig.node(1)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"index", "entries", "windows", "records-ends", "roots-tier0"})
  void aLaneWhoseArchivesAreAllDamagedAsTheyOpenSealsAndGoesOn(String part) {
    crashWithWindowsOpen();
    for (RigNode node : rig.nodes) {
      node.archiveIndexUnopenable = part.equals("index");
      if (!node.archiveIndexUnopenable) {
        var file = node.files.open(part + "-0000000000000000.seg");
        file.damage(file.size() - 3);
      }
    }

    restartAll();
    rig.run(10);

    assertThat(archive(0).mended()).isPresent();
    assertThat(rig.decide(Rig.decision("id-0"))).isInstanceOf(Issued.class);
    assertThat(rig.decide(Rig.decision("new"))).isInstanceOf(Issued.class);
    rig.assertSealsMatchReceipts();
  }

  @ParameterizedTest
  @ValueSource(strings = {"counts-rows", "counts-tiles"})
  void aLaneWhoseCountsAreAllDamagedSealsAndGoesOn(String part) {
    crashWithWindowsOpen();
    for (RigNode node : rig.nodes) {
      var file = node.files.open(part + "-0000000000000000.seg");
      file.damage(file.size() - 3);
    }

    restartAll();
    rig.run(10);

    var file = rig.node(0).files.open(part + "-0000000000000000.seg");
    assertThat(file.soundSize(0)).isLessThan(file.size());
    assertThat(archive(0).scrub(Long.MAX_VALUE)).isTrue();
    assertThat(rig.decide(Rig.decision("id-0"))).isInstanceOf(Issued.class);
    assertThat(rig.decide(Rig.decision("new"))).isInstanceOf(Issued.class);
    rig.assertSealsMatchReceipts();
  }

  /** Only the counts then say that an empty index is not that of a new lane. */
  @Test
  void aLaneThatLosesItsCountsAndItsIdsBetweenWindowsGivesNoIdASecondSlot() {
    var first = (Issued) rig.decide(Rig.decision("x"));
    rig.run(5);
    rig.nodes.forEach(RigNode::persist);
    assertThat(archive(0).used()).isZero();
    for (RigNode node : rig.nodes) {
      node.crash();
      node.ids = new MemoryKeyValue();
      node.files.delete("counts-tiles-0000000000000000.seg");
    }

    restartAll();
    rig.run(40);

    assertThat(((Issued) rig.decide(Rig.decision("x"))).slot()).isEqualTo(first.slot());
    rig.assertSealsMatchReceipts();
  }

  /** The last commands were looked up before the durable point, and are applied after it. */
  private void crashWithWindowsOpen() {
    for (int i = 0; i < 40; i++) {
      assertThat(rig.decide(Rig.decision("id-" + i))).isInstanceOf(Issued.class);
      rig.run(0.1);
    }
    assertThat(rig.decide(Rig.decision("saved"))).isInstanceOf(Issued.class);
    rig.nodes.forEach(RigNode::persist);
    assertThat(rig.decide(Rig.decision("unsaved"))).isInstanceOf(Issued.class);
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(node -> node.files = node.files.afterCrash());
  }

  private void restartAll() {
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();
  }

  @Test
  void oneSuchReplicaLeavesForACopyAtOnce() {
    rig.node(1).idsDamaged = true;
    assertThat(rig.decide(Rig.decision("x"))).isInstanceOf(Issued.class);

    assertThat(openWindowsWhenItLeaves(rig.node(1))).isPositive();
  }

  @Test
  void twoLeaveOnlyOnceEverythingIsSealed() {
    rig.node(1).idsDamaged = true;
    rig.node(2).idsDamaged = true;
    assertThat(rig.decide(Rig.decision("x"))).isInstanceOf(Issued.class);

    var _ = save(rig.node(2));
    assertThat(openWindowsWhenItLeaves(rig.node(1))).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500})
  void replicasWhoseHistoriesAreDamagedInDifferentPlacesMendEachOther(int badBytes) {
    var decisions = IntStream.range(0, 100).mapToObj(i -> Rig.decision("id-" + i)).toList();
    long first = ((Issued) rig.clock.await(rig.send(rig.node(0), decisions)).getFirst()).slot();
    rig.run(3);
    List<RawEntry> sound = archive(0).entries(first, 100);
    for (int i = 0; i < Rig.REPLICAS; i++) {
      for (int at = 0; at < badBytes; at++) {
        rig.node(i).files.open("entries-0000000000000000.seg").damage(2000 * i + at);
      }
      Archive archive = archive(i);
      assertThatThrownBy(() -> archive.entries(first, 100)).isInstanceOf(DamagedException.class);
    }

    rig.run(20);

    for (int i = 0; i < Rig.REPLICAS; i++) {
      assertThat(archive(i).entries(first, 100)).hasSize(100).isEqualTo(sound);
      assertThat(archive(i).flaws()).isEmpty();
    }
  }

  /** A replica leaves service for a copy when a save fails. */
  private static CompletableFuture<Void> save(RigNode node) {
    return node.core.lane().machine().orElseThrow().persist();
  }

  private int openWindowsWhenItLeaves(RigNode node) {
    return rig.clock.await(openWindowsAtLeaving(node));
  }

  private CompletableFuture<Integer> openWindowsAtLeaving(RigNode node) {
    return save(node)
        .thenApply(_ -> -1)
        .exceptionally(_ -> rig.board.lanes.getFirst().open().size());
  }

  private Archive archive(int node) {
    return rig.node(node).core.lane().archive().orElseThrow();
  }
}
