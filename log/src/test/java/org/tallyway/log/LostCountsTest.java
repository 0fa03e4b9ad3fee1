package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.log.Rig.decision;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.archive.Archive;
import org.tallyway.archive.counts.Borrowing;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.testkit.MemoryDirectory;

/** Every replica loses counts, and an old entry too, so only a watch can give them back. */
class LostCountsTest {
  private static final int ACCOUNTS = 20;

  private final Rig rig = new Rig(5, 1);

  LostCountsTest() {
    for (int account = 0; account < ACCOUNTS; account++) {
      assertThat(rig.decide(decision("old-" + account, account, 1))).isInstanceOf(Issued.class);
      rig.run(0.2);
    }
    rig.run(3);
  }

  @Test
  void theOpenWindowsAreSealedWithCountsFromAWatchThatIsBehind() {
    Borrowing.Lender watch = watchAsOfNow();
    issueToAll("sealed");
    rig.run(2);
    issueToAll("saved");
    rig.nodes.forEach(RigNode::persist);
    issueToAll("unsaved");

    restartAll(files -> files.delete("counts-tiles-0000000000000000.seg"));
    rig.run(3);
    assertThat(rig.board.lanes.getFirst().open()).isNotEmpty();
    rig.nodes.forEach(node -> node.lenders = List.of(watch));
    rig.run(3);

    issueToAll("later");
    rig.assertSealsMatchReceipts();
  }

  @Test
  void anAccountWhoseCountIsUnderRepairHoldsNoOtherUp() {
    Borrowing.Lender watch = watchAsOfNow();
    restartAll(files -> files.open("counts-rows-0000000000000000.seg").damage(20));
    rig.run(3);

    List<Integer> delayed =
        IntStream.range(0, ACCOUNTS)
            .filter(account -> !(rig.decide(decision("a" + account, account, 1)) instanceof Issued))
            .boxed()
            .toList();

    assertThat(delayed).hasSize(1);
    Decision again = decision("a" + delayed.getFirst(), delayed.getFirst(), 1);
    assertThat(rig.decide(again)).isInstanceOf(DecisionResult.Retry.class);
    rig.nodes.forEach(node -> node.lenders = List.of(watch));
    rig.run(1);
    assertThat(rig.decide(again)).isInstanceOf(Issued.class);
    rig.assertSealsMatchReceipts();
  }

  /** A borrowed count is checked against its account's newest entry, which the replay awaits. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theOpenWindowsAreSealedThoughTheirAccountsLastEntriesAreLostToo(boolean cut) {
    Borrowing.Lender watch = watchAsOfNow();
    rig.nodes.forEach(node -> node.lenders = List.of(watch));
    issueToAll("unsaved");

    restartAll(
        files -> {
          files.delete("counts-tiles-0000000000000000.seg");
          if (cut) {
            files.open("entries-0000000000000000.seg").truncate(1100);
          }
        });
    rig.run(10);

    issueToAll("later");
    rig.assertSealsMatchReceipts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLaneGoesOnThoughNobodyHasItsAccountsLastEntries(boolean cut) {
    Borrowing.Lender watch = watchAsOfNow();
    rig.nodes.forEach(node -> node.lenders = List.of(watch));
    issueToAll("unsaved");
    rig.watch.givesEntries = false;

    restartAll(
        files -> {
          files.delete("counts-tiles-0000000000000000.seg");
          if (cut) {
            files.open("entries-0000000000000000.seg").truncate(1100);
          }
        });
    rig.run(20);

    issueToAll("later");
    rig.assertSealsMatchReceipts();
  }

  @Test
  void withNoLenderTheCountsAreWorkedOutPastAnEntryThatNobodyHas() {
    issueToAll("sealed");
    rig.run(3);
    rig.nodes.forEach(RigNode::persist);
    issueToAll("unsaved");
    rig.watch.givesEntries = false;

    restartAll(files -> files.delete("counts-tiles-0000000000000000.seg"));
    rig.run(20);

    issueToAll("later");
    rig.assertSealsMatchReceipts();
  }

  private void issueToAll(String name) {
    for (int account = 0; account < ACCOUNTS; account++) {
      assertThat(rig.decide(decision(name + account, account, 1))).isInstanceOf(Issued.class);
    }
  }

  private Borrowing.Lender watchAsOfNow() {
    rig.nodes.forEach(RigNode::persist);
    Archive copy = rig.node(0).copyOfArchive();
    return request -> CompletableFuture.completedFuture(copy.lend(request).orElseThrow());
  }

  private void restartAll(Consumer<MemoryDirectory> damage) {
    rig.nodes.forEach(RigNode::crash);
    for (RigNode node : rig.nodes) {
      damage.accept(node.files);
      node.files.open("entries-0000000000000000.seg").damage(1000);
    }
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();
  }
}
