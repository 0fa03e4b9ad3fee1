package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.pack.PackedWindows;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.testkit.SimulatedStore;

/** A lane whose old entries are only in a store. */
class ColdHistoryTest {
  private static final Duration REQUEST = Duration.ofMillis(200);

  private final Rig rig = new Rig(1, 1);
  private final SimulatedStore store = new SimulatedStore("store", rig.clock.newLoop());
  private final List<Decision> old =
      IntStream.range(0, 40).mapToObj(i -> Rig.decision("old-" + i)).toList();
  private final List<DecisionResult> receipts;

  ColdHistoryTest() {
    old.forEach(new RigEngine(rig, rig.node(0))::pay);
    receipts = rig.clock.await(rig.send(rig.node(0), old));
    rig.run(5);
    rig.nodes.forEach(node -> node.objectTileBytes = 1);
    for (int i = 0; i < 2; i++) {
      rig.nodes.forEach(RigNode::crash);
      rig.nodes.forEach(RigNode::restart);
      rig.node(0).lead();
      for (int saves = 0; saves < 2; saves++) {
        rig.run(5);
        rig.nodes.forEach(RigNode::persist);
      }
    }
    rig.nodes.forEach(this::leaveToTheStore);
    store.delay(REQUEST);
  }

  @Test
  void aFileThatIsSentAgainGetsItsReceiptsWithItsBatchesFetchedSideBySide() {
    var again = rig.send(rig.node(0), old);

    rig.clock.runFor(REQUEST.multipliedBy(3));

    assertThat(again).isCompletedWithValue(receipts);
    assertThat(store.gets()).isEqualTo(old.size());
  }

  @Test
  void theFeedAndLookUpsReadOldEntriesSideBySide() {
    var engine = new RigEngine(rig, rig.node(0));
    long began = rig.clock.nanoTime();

    assertThat(engine.events())
        .map(PayoutEvent::id)
        .containsAll(old.stream().map(Decision::id).toList());
    assertThat(engine.lookUp("old-7").outcome()).isEqualTo(PaymentOutcome.PAID);

    assertThat(Duration.ofNanos(rig.clock.nanoTime() - began))
        .isBetween(REQUEST, REQUEST.multipliedBy(5));
  }

  @Test
  void theIndexGetsEachOldDecisionOnce() {
    assertThat(RecordsFeedTest.idsForIndex(rig, rig.node(1)))
        .isEqualTo(old.stream().map(Decision::id).toList());
  }

  @Test
  void anOutageDelaysOnlyWhatIsOld() {
    store.set(SimulatedStore.Condition.SILENT);
    PublicPart part = Receipt.publicPartOf(((DecisionResult.Issued) receipts.getFirst()).receipt());
    rig.board.file(new Demand.Inclusion(part));
    rig.board.file(new Demand.NthEntry(0, part.leaf().tag(), 1, 0));
    rig.board.file(new Demand.Range(0, part.slot(), 1));

    assertThat(rig.decide(old.getFirst())).isInstanceOf(DecisionResult.Retry.class);
    assertThat(rig.decide(Rig.decision("new"))).isInstanceOf(DecisionResult.Issued.class);
    rig.run(20);
    assertThat(rig.board.demands).hasSize(3);

    store.set(SimulatedStore.Condition.WELL);
    rig.run(60);
    assertThat(rig.board.demands).isEmpty();
    assertThat(rig.decide(old.getFirst())).isEqualTo(receipts.getFirst());
  }

  private void leaveToTheStore(RigNode node) {
    PackedWindows packed = node.core.lane().archive().orElseThrow().packed();
    for (long number = 0; number < packed.saved().objects(); number++) {
      ObjectId id = packed.object(number);
      store.plant(
          id, ((ObjectRead.Found<byte[]>) node.folder.read(id, 0, (int) id.size())).value());
      node.folder.delete(id);
    }
    node.objects.useStores(List.of(store));
  }
}
