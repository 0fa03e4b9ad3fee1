package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.archive.Archive;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.protocol.window.Windows;

/** A write-off gives up nothing that any replica or watch has. */
class GivingUpTest {
  private static final int IN_FIRST_ENTRY = 40;
  private static final int IN_A_LATER_ENTRY = 1000;

  private final Rig rig = new Rig(1, 1);

  private final RigWriteOff writeOff = new RigWriteOff(rig);

  GivingUpTest() {
    rig.clock.await(
        rig.send(
            rig.node(0), IntStream.range(0, 20).mapToObj(i -> Rig.decision("id-" + i)).toList()));
    rig.run(10);
    for (RigNode node : rig.nodes) {
      node.persist();
      node.objectTileBytes = 1;
    }
    rig.nodes.forEach(RigNode::crash);
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();
    rig.run(5);
    rig.watch.lacksEntries = true;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itTakesFromAPeerWhatLiesBesideAnEntryThatAllHaveLost(boolean peersPackFirst) {
    rig.nodes.forEach(node -> damage(node, IN_FIRST_ENTRY));
    damage(rig.node(0), IN_A_LATER_ENTRY);

    (peersPackFirst ? rig.nodes.reversed() : rig.nodes).forEach(this::pack);

    assertPackedAlike();
  }

  @Test
  void itDoesNotWaitForAWatchThatHasOnlyTheLeaf() {
    rig.watch.lacksEntries = false;
    rig.watch.hasOnlyLeaves = true;
    rig.nodes.forEach(node -> damage(node, IN_FIRST_ENTRY));

    pack(rig.node(0));

    assertThat(archiveOf(rig.node(0)).packed().added().objects()).isPositive();
  }

  @Test
  void itGivesUpWhatASilentWatchMayHaveOnlyOnAPersonsWord() {
    rig.watch.lacksEntries = false;
    rig.watch.givesEntries = false;
    rig.nodes.forEach(node -> damage(node, IN_FIRST_ENTRY));
    assertThat(writeOff.survey()).isEmpty();
    rig.run(600);
    assertThat(writeOff.survey()).contains(1L);

    assertThat(writeOff.confirm(1).status()).isEqualTo(409);

    assertThat(archiveOf(rig.node(0)).writtenOff().runs()).isEmpty();
    assertThat(writeOff.confirmWithoutSilentWatches(1).status()).isEqualTo(200);
    assertThat(archiveOf(rig.node(0)).writtenOff().runs()).hasSize(1);
  }

  @Test
  void itWaitsForAPeerThatIsDown() {
    damage(rig.node(0), IN_FIRST_ENTRY);
    damage(rig.node(1), IN_FIRST_ENTRY);
    rig.node(2).crash();

    pack(rig.node(0));
    assertThat(archiveOf(rig.node(0)).packed().added().objects()).isZero();

    rig.node(2).restart();
    rig.run(5);
    rig.nodes.forEach(this::pack);
    assertPackedAlike();
  }

  @Test
  void itTakesFromAPeerTheTileOfAnEntryThatAllHaveLost() {
    rig.decide(Rig.decision("later"));
    rig.run(3);
    rig.nodes.forEach(node -> damage(node, IN_FIRST_ENTRY));
    damageFirstTile(rig.node(0));

    rig.nodes.forEach(this::pack);

    assertPackedAlike();
  }

  @Test
  void itTakesFromAWatchAnEntryWhoseTileEveryReplicaHasLostToo() {
    rig.decide(Rig.decision("later"));
    rig.run(3);
    rig.nodes.forEach(GivingUpTest::damageFirstTile);

    rig.nodes.forEach(node -> damage(node, IN_FIRST_ENTRY));
    rig.watch.lacksEntries = false;

    pack(rig.node(0));

    Archive archive = archiveOf(rig.node(0));
    long window =
        LongStream.range(0, archive.packed().saved().windows())
            .filter(each -> archive.sealed(each).used() > 0)
            .findFirst()
            .orElseThrow();
    assertThat(archive.entries(Windows.firstSlot(window), 20)).hasSize(20);
  }

  @Test
  void itTakesFromAWatchWhatEveryReplicaHasLost() {
    rig.watch.lacksEntries = false;
    rig.nodes.forEach(node -> damage(node, IN_FIRST_ENTRY));

    pack(rig.node(0));

    Archive archive = archiveOf(rig.node(0));
    long window = archive.packed().saved().windows() - 1;
    assertThat(archive.entries(Windows.firstSlot(window), 20)).hasSize(20);
  }

  /** Nothing shows which lost entry it links to, or where it starts. */
  @Test
  void itTakesFromAWatchTheEntryThatFollowsTwoLostOnesOfItsAccount() {
    rig.watch.lacksEntries = false;
    rig.watch.lostAtFirst = 2;
    for (RigNode node : rig.nodes) {
      var file = node.files.open("entries-0000000000000000.seg");
      int position = 0;
      for (byte[] record : file.readAll(0, file.size()).subList(0, 3)) {
        damage(node, position + IN_FIRST_ENTRY);
        position += SegmentedFile.span(record.length);
      }
    }

    rig.nodes.forEach(this::pack);

    assertPackedAlike();
    Archive archive = archiveOf(rig.node(0));
    long window = archive.packed().saved().windows() - 1;
    assertThat(archive.entries(Windows.firstSlot(window) + 2, 18)).hasSize(18);
  }

  /** Whatever is lost by now is written off first, if the lane can tell what that is. */
  private void pack(RigNode node) {
    writeOff.survey().ifPresent(lost -> assertThat(writeOff.confirm(lost).status()).isEqualTo(200));
    for (int saves = 0; saves < 3; saves++) {
      node.persist();
      rig.run(2);
    }
  }

  private void assertPackedAlike() {
    assertThat(rig.nodes.stream().map(node -> archiveOf(node).packed().object(0)).distinct())
        .hasSize(1);
  }

  private static void damage(RigNode node, int position) {
    node.files.open("entries-0000000000000000.seg").damage(position);
  }

  private static void damageFirstTile(RigNode node) {
    node.files.open("tiles-0000000000000000.seg").damage(40);
  }

  private static Archive archiveOf(RigNode node) {
    return node.core.lane().archive().orElseThrow();
  }
}
