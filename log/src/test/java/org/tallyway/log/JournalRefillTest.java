package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.DecisionResult.Refused;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.runtime.store.AppendFile;

class JournalRefillTest {
  private final Rig rig = new Rig(1, 1);
  private final Caller caller = new Caller(rig);

  @ParameterizedTest
  @ValueSource(strings = {"journal", "pieces", "journal pieces"})
  void aJournalThatIsCutShortEverywhereIsRefilledFromAWatch(String streams) {
    work();
    List<String> whole = JournalTest.piecesOf(rig.node(0));

    restartAllAfter(
        node -> Stream.of(streams.split(" ")).forEach(name -> file(node, name).truncate(50)));
    rig.run(25);

    for (RigNode node : rig.nodes) {
      assertThat(JournalTest.piecesOf(node).subList(0, whole.size())).isEqualTo(whole);
    }
    assertBars("free");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cut", "flipped", "deleted"})
  void anIndexThatIsLostWithItsJournalIsRebuiltFromAWatchsCopy(String harm) {
    work();

    restartAllAfter(
        node -> {
          node.idsUnopenable = true;
          switch (harm) {
            case "cut" -> file(node, "journal").truncate(50);
            case "flipped" -> node.journal.open("journal-0000000000000000.seg").damage(700);
            default -> node.journal.names().forEach(node.journal::delete);
          }
        });
    rig.run(90);

    assertRemembersAndIssues();
  }

  @Test
  void aCopyThatAWatchHasChangedIsNotTaken() {
    work();
    rig.watch.spoiler =
        pieces ->
            pieces.stream()
                .map(
                    each ->
                        new JournalPiece(
                            each.name(),
                            each.last(),
                            pieces.getLast().salt(),
                            pieces.getLast().ciphertext()))
                .toList();

    restartAllAfter(node -> file(node, "journal").truncate(50));
    rig.run(90);

    assertThat(rig.nodes).allMatch(node -> file(node, "journal").size() == 50);
  }

  @Test
  void aLaneWaitsForASilentWatchBeforeItGivesUpItsJournal() {
    work();
    String first = JournalTest.piecesOf(rig.node(0)).getFirst();
    rig.watch.running = false;
    restartAllAfter(node -> file(node, "journal").truncate(50));
    rig.run(120);

    rig.watch.running = true;
    rig.run(10);

    assertThat(JournalTest.piecesOf(rig.node(0))).startsWith(first);
  }

  @Test
  void aLaneBarsIdsAgainAfterLosingPiecesThatNoWatchHadCopied() {
    loseUncopiedPieces();

    assertBars("free");
    assertThat(JournalTest.piecesOf(rig.node(0))).isEqualTo(JournalTest.piecesOf(rig.node(2)));
  }

  @Test
  void theJournalThatReplacesALostOneCanRebuildTheIndex() {
    loseUncopiedPieces();
    rig.nodes.forEach(RigNode::persist);

    restartAllAfter(node -> node.idsUnopenable = true);
    rig.run(60);

    assertRemembersAndIssues();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyABackupFromAfterTheLostPiecesCatchesUp(boolean after) {
    List<RigNode> older = backUp();
    loseUncopiedPieces();
    List<RigNode> restored = after ? backUp() : older;
    assertBars("free");
    rig.pause();
    rig.run(1);

    rig.nodes.forEach(RigNode::crash);
    rig.nodes.clear();
    rig.nodes.addAll(restored);
    restored.forEach(node -> node.reachesBoard = true);
    restored.forEach(node -> node.reachesWatch = true);
    rig.run(10);
    rig.order(rig.node(0), Control.Order.RESUME);
    rig.run(4);

    if (after) {
      assertRemembersAndIssues();
    } else {
      assertThat(rig.decide(Rig.decision("uncopied"))).isInstanceOf(DecisionResult.Retry.class);
    }
  }

  private List<RigNode> backUp() {
    List<RigNode> copy = rig.node(0).startCopyOfLane();
    copy.forEach(node -> node.reachesBoard = false);
    return copy;
  }

  private void loseUncopiedPieces() {
    work();
    rig.watch.running = false;
    assertThat(rig.decide(Rig.decision("uncopied"))).isInstanceOf(Issued.class);
    rig.run(3);
    rig.nodes.forEach(RigNode::persist);
    restartAllAfter(node -> file(node, "journal").truncate(50));
    rig.watch.running = true;
    rig.run(60);
  }

  /** It ends with the watch's copy beyond the durable point. */
  private void work() {
    for (int i = 0; i < 40; i++) {
      assertThat(rig.decide(Rig.decision("id-" + i))).isInstanceOf(Issued.class);
      rig.run(0.1);
    }
    assertBars("barred");
    rig.nodes.forEach(RigNode::persist);
    rig.run(4);
  }

  /** The rig fails the test if a repeat gets another slot. */
  private void assertRemembersAndIssues() {
    for (String id : List.of("new", "id-0", "id-39", "uncopied")) {
      assertThat(rig.decide(Rig.decision(id))).isInstanceOf(Issued.class);
    }
    assertThat(rig.decide(Rig.decision("barred"))).isInstanceOf(Refused.class);
    rig.assertSealsMatchReceipts();
  }

  private void assertBars(String id) {
    assertThat(caller.cancel(rig.node(1), id)).isEqualTo(CatchUpTest.BARRED);
  }

  private void restartAllAfter(Consumer<RigNode> harm) {
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(harm);
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();
  }

  private static AppendFile file(RigNode node, String stream) {
    return node.journal.open(stream + "-0000000000000000.seg");
  }
}
