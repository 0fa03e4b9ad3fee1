package org.tallyway.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.Archive;
import org.tallyway.client.board.Progress;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Offence;
import org.tallyway.protocol.statement.RelevantConvictions;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.testkit.MemoryFolders;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedStore;
import org.tallyway.watch.statement.ConvictionIndex;
import org.tallyway.watch.statement.RangeOwners;

/** A watch whose old windows are only in its store. */
class ColdMirrorTest {
  private static final int RARE = Rig.ACCOUNTS + 1;

  private final Rig rig = new Rig(1);
  private final SimulatedLoop loop = rig.clock.newLoop();
  private final SimulatedStore store = new SimulatedStore("own", loop);
  private final Filing oldReceipt;

  ColdMirrorTest() {
    var objects = new StoredObjects(LocalFolder.withoutSyncs(MemoryFolders.create()), loop, loop);
    objects.useStores(List.of(store));
    rig.disk.objects = Optional.of(objects);
    rig.crashWatch();
    oldReceipt = Filing.ofReceipt(rig.log.receipt(rig.log.decide(RARE).leaf()));
    rig.decide(40);
    rig.runHonestly(8);
    ObjectId first = mirror().packed().object(0);
    store.plant(
        first,
        ((ObjectRead.Found<byte[]>) objects.local().read(first, 0, (int) first.size())).value());
    objects.local().delete(first);
    store.set(SimulatedStore.Condition.DOWN);
  }

  @Test
  void itVouchesThroughAnOutageAndThenAnswersADemandFromTheStore() {
    rig.crashWatch();
    Archive before = mirror();
    rig.log.answering = false;
    rig.board.file(oldReceipt);
    rig.runHonestly(3);
    assertTrue(rig.vouchesFor(10));
    assertFalse(rig.board.file(oldReceipt) instanceof Progress.Answered);

    store.set(SimulatedStore.Condition.WELL);
    rig.runHonestly(3);

    assertInstanceOf(Progress.Answered.class, rig.board.file(oldReceipt));
    assertSame(before, mirror());
  }

  @Test
  void anOrdinalThatIsReusedDuringAnOutageIsNeverVouchedForAndConvictsAfterIt() {
    rig.log.put(RawEntry.of(rig.log.entry(RARE, -1)));
    rig.runHonestly(3);
    assertEquals(
        List.of(new Vouch.Span(8, 8)), rig.report().vouch().orElseThrow().message().excluded());
    assertEquals(List.of(), rig.board.offences());
    rig.crashWatch();

    store.set(SimulatedStore.Condition.WELL);
    rig.runHonestly(3);

    assertEquals(List.of(Offence.ORDINAL_MISUSE), rig.board.offences());
  }

  @Test
  void aFalseCountOfAnIdleAccountConvictsOnceItsLastEntryIsFetched() {
    rig.log.uncount(RARE);
    rig.runHonestly(20);

    store.set(SimulatedStore.Condition.WELL);
    rig.runHonestly(3);

    assertEquals(List.of(Offence.COUNT_TOO_LOW), rig.board.offences());
  }

  @Test
  void moreMissedRangesThanAWordHoldsAreStillPlacedInWindowsThatAreOnlyInTheStore() {
    store.set(SimulatedStore.Condition.WELL);

    assertPlacesAFlood(RangeOwners.inMirrorsOf(rig.watch, loop));
  }

  @Test
  void andInALaneThatAnotherProcessHolds() {
    assertPlacesAFlood(RangeOwners.askedOf(rig.servers.getFirst(), rig.board));
  }

  private void assertPlacesAFlood(RangeOwners owners) {
    for (int i = 0; i < 1100; i++) {
      rig.board.miss(
          new Demand.Range(0, i / Demand.Range.MAX_SLOTS, 1 + i % Demand.Range.MAX_SLOTS));
    }
    int all = rig.board.convictions.size();
    assertTrue(all > RelevantConvictions.MAX_INDEXES);
    var index =
        new ConvictionIndex(
            rig.board.genesis,
            rig.board,
            () -> Optional.of(rig.board.certificate().status()),
            owners,
            loop,
            loop,
            MemoryKeyValue::new);
    rig.run(60);

    assertEquals(List.of(), listed(index, Hash.ZERO, all));
    assertTrue(listed(index, PaperLog.passbook(RARE).tag(), all).contains(0L));
  }

  private List<Long> listed(ConvictionIndex index, Hash tag, int all) {
    RelevantConvictions word =
        index.relevant(tag, all, rig.board.operatorKey).orElseThrow().message();
    assertEquals(all, word.convictions());
    return word.indexes();
  }

  private Archive mirror() {
    return rig.watch.lanes().getFirst().archive();
  }
}
