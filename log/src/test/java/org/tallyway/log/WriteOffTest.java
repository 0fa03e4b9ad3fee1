package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.Archive;
import org.tallyway.archive.loss.LostLinks;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Receipt;

/** A lane has lost the second of an account's three entries on every replica. */
class WriteOffTest {
  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(0));
  private final RigWriteOff writeOff = new RigWriteOff(rig);
  private final Payout lost;

  WriteOffTest() {
    for (String id : List.of("before", "lost", "after")) {
      engine.pay(Rig.decision(id, 1, 100));
      rig.run(3);
    }
    lost = engine.lookUp("lost");
    rig.nodes.forEach(RigNode::persist);
    rig.nodes.forEach(RigNode::crash);
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::restart);
    for (RigNode node : rig.nodes) {
      var file = node.files.open("entries-0000000000000000.seg");
      file.damage(SegmentedFile.span(file.read(0).length) + 40);
    }
    rig.watch.lacksEntries = true;
    rig.node(0).lead();
    rig.run(3);
  }

  @Test
  void aSurveyOrAWrongCountGivesUpNothing() {
    assertThat(writeOff.survey()).contains(1L);

    assertThat(writeOff.confirm(2).status()).isEqualTo(409);
    assertThat(writeOff.supply(lost.receipt()).status()).isEqualTo(409);
    assertThat(writeOff.supply("no receipt").status()).isEqualTo(400);
    writeOff.awaitSearch();

    for (RigNode node : rig.nodes) {
      assertThat(archiveOf(node).writtenOff().runs()).isEmpty();
      assertThat(archiveOf(node).packed().added().objects()).isZero();
    }
  }

  @Test
  void aNewLeaderEndsTheSearchAndEveryReplicaKeepsWhatItFound() {
    writeOff.confirm(writeOff.survey().orElseThrow());
    assertThat(writeOff.isSearching(rig.node(0))).isTrue();

    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::restart);
    rig.node(1).lead();
    rig.run(3);
    assertThat(writeOff.isSearching(rig.node(1))).isTrue();
    writeOff.awaitSearch();
    rig.nodes.forEach(RigNode::persist);
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::restart);
    rig.node(1).lead();
    rig.run(3);

    Hash tag = Receipt.publicPartOf(lost.receipt()).leaf().tag();
    for (RigNode node : rig.nodes) {
      WrittenOff record = archiveOf(node).writtenOff();
      assertThat(record.isSearching()).isFalse();
      assertThat(record.has(lost.slot())).isTrue();
      assertThat(record.bridge(tag, 1, 2)).isPresent();
      long link = record.runs().getFirst().afterLink() + 10;
      assertThat(record.links().storedIn(lost.slot() + 1, tag, 2, link)).isEqualTo(link);
      assertThat(record.links().storedIn(archiveOf(node).nextSlot(), tag, 2, link))
          .isEqualTo(LostLinks.STAND_IN);
      assertThat(archiveOf(node).entryBehindLoss(tag, 1)).isPresent();
      assertThat(archiveOf(node).flaws()).isEmpty();
    }
    assertThat(rig.nodes.stream().map(node -> archiveOf(node).packed().object(0)).distinct())
        .hasSize(1);
  }

  @Test
  void aReplicaStopsSayingThatItIsDamaged() {
    assertThat(writeOff.survey()).contains(1L);
    rig.node(0).core.lane().reportFlaw("an entry cannot be read");
    assertThat(rig.node(0).group.isFlawed()).isTrue();

    RigWriteOff.of(rig);

    assertThat(rig.node(0).group.isFlawed()).isFalse();
  }

  @Test
  void aSecondRunAddsOnlyTheReceiptThatHasTurnedUp() {
    RigWriteOff.of(rig);
    assertThat(writeOff.provenReceipts()).isEmpty();

    assertThat(writeOff.survey()).contains(0L);
    RigWriteOff.of(rig, lost.receipt());
    RigWriteOff.of(rig, lost.receipt());

    assertThat(writeOff.provenReceipts())
        .containsExactly(Receipt.withoutPrivatePart(lost.receipt()));
  }

  @Test
  void aRepeatGetsItsOutcomeAndItsReceiptOnceItsLeafIsKnownAndPaysNothing() {
    RigWriteOff.of(rig, lost.receipt());
    int presented = rig.gateway.presented;
    assertThat(engine.pay(Rig.decision("lost", 1, 100)))
        .isInstanceOfSatisfying(
            PayoutResult.Logged.class,
            again -> {
              assertThat(again.isPaid()).isTrue();
              assertThat(again.issued().receipt()).isEqualTo(lost.receipt());
            });
    assertThat(rig.gateway.presented).isEqualTo(presented);
    assertThat(rig.decide(Rig.decision("lost", 1, 100))).isInstanceOf(DecisionResult.Issued.class);
    assertThat(rig.decide(Rig.decision("lost", 1, 101))).isInstanceOf(DecisionResult.Refused.class);
  }

  private static Archive archiveOf(RigNode node) {
    return node.core.lane().archive().orElseThrow();
  }
}
