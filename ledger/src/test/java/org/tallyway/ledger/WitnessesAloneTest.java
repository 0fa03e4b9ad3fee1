package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.replication.MemoryGroup;

/**
 * What holds only while the board keeps no marks. Once it does, its mark stands in for a watch, and
 * stops the second histories that some of these tests begin with.
 */
class WitnessesAloneTest extends WitnessedShard {
  WitnessesAloneTest() {
    super(false);
  }

  @Test
  void aWatchThatLostItsDiskMayHaveBeenTheOnlyOneToSeeAGrant() {
    down.add("west");
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    start(old);
    startWatch("east", new MemoryDirectory());
    down.clear();
    assertWaitingFor("east cannot");
    resume();
    assertForgotten(1);
  }

  @Test
  void aColdShardWaitsForAWitnessThatItsTrustFileHasLost() {
    pinned.add("east-part-1");
    startWatch("east-part-1", new MemoryDirectory());
    pause();
    down.addAll(List.of("east", "west"));
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);

    start(old);
    pinned.remove("east-part-1");
    down.clear();
    assertWaitingFor("east-part-1");
    pinned.add("east-part-1");
    assertRolledBack();
  }

  @Test
  void aColdShardWaitsForAPinnedKeyThatHasNoName() {
    start(group.copy(outside));
    pinned.add("north" + MemoryShard.UNLISTED);
    assertWaitingFor("the watch with key");
  }

  @Test
  void aMarkFromBeforeAResumptionClearsNoColdStartAfterIt() {
    MemoryGroup newer = group.copy(outside);
    down.addAll(pinned);
    startColdOn(newer);
    resume();
    MemoryGroup resumed = group.copy(outside);
    start(newer);
    down.clear();
    pause();
    assertThat(claim(LATER_SLOT)).isEqualTo(GRANTED);

    start(resumed);
    assertWaitingFor("east and west cannot");
  }

  @Test
  void aCopyFromBeforeAnyWitnessWaitsForEveryPinnedWatchToo() {
    down.addAll(pinned);
    startColdOn(new MemoryGroup(outside));
    MemoryGroup old = group.copy(outside);
    pinned.forEach(watch -> startWatch(watch, new MemoryDirectory()));
    down.clear();
    pause();
    assertThat(claim(1)).isEqualTo(GRANTED);
    down.add("east");
    start(old);
    startWatch("west", new MemoryDirectory());
    assertWaitingFor("east");
    down.clear();
    assertRolledBack();
  }

  @Test
  void aBackupFromBeforeTheFirstWitnessTakesNoEmptyWatchForANewOne() {
    down.addAll(pinned);
    startColdOn(new MemoryGroup(outside));
    MemoryGroup neverWitnessed = group.copy(outside);
    down.clear();
    pinned.forEach(watch -> startWatch(watch, new MemoryDirectory()));
    pause();
    assertThat(claim(1)).isEqualTo(GRANTED);

    restored.add(REPLICAS.getFirst());
    start(neverWitnessed);
    pinned.forEach(watch -> startWatch(watch, new MemoryDirectory()));
    assertWaitingFor("lost their disks");
    restored.clear();
    startColdOn(group.copy(outside));
    assertWaitingFor("lost their disks");

    resume();
    assertForgotten(1);
    assertThat(claim(LATER_SLOT)).isEqualTo(GRANTED);
  }

  @Test
  void aNewWatchIsReliedOnOnlyOnceAnOlderOneHasSeenItJoinOrAllOfThoseAreUnpinned() {
    down.addAll(pinned);
    pinned.add("north");
    startWatch("north", new MemoryDirectory());
    pause();
    assertThat(claim(1)).isEmpty();

    pinned.removeAll(down);
    pause();
    assertThat(claim(1)).isEqualTo(GRANTED);
  }

  @Test
  void aCopyOfARunningShardThatNoWatchHearsHasForgottenNoGrant() {
    MemoryGroup old = group.copy(outside);
    down.addAll(pinned);
    assertThat(claim(1)).isEmpty();
    assertThat(claim(2)).isEmpty();
    assertThat(look(2)).as("no claim is made in vain").contains(new SlotState.Open());

    down.clear();
    startColdOn(old);
    assertThat(claim(1)).isEqualTo(GRANTED);
  }
}
