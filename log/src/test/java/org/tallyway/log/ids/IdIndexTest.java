package org.tallyway.log.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.testkit.MemoryKeyValue;

class IdIndexTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anIdIsClaimedOnceHoweverStaleItsLookUpAndHoweverLateTheWriter(long seed) {
    var random = new SplittableRandom(seed);
    var store = new MemoryKeyValue();
    var stored = new StoredIds(store, 0);
    var index = new IdIndex(stored, 8);
    List<IdKey> ids =
        Stream.generate(() -> new IdKey(random.nextLong(), random.nextLong())).limit(500).toList();
    List<IdKey> bySlot = new ArrayList<>();

    for (int i = 0; i < 3000; i++) {
      IdKey id = ids.get(random.nextInt(ids.size()));
      int slot = bySlot.indexOf(id);
      long lookedBelow = random.nextLong(1 + (slot < 0 ? bySlot.size() : slot));
      assertThat(index.claim(id, bySlot.size(), lookedBelow)).isEqualTo(slot < 0);
      if (slot < 0) {
        bySlot.add(id);
      }
      if (random.nextInt(40) == 0) {
        int from = (int) stored.completeBelow();
        stored.add(from, bySlot.subList(from, bySlot.size()));
        stored.completedBelow(bySlot.size());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aBarHoldsHoweverFewSlotsFollowItAndThroughRestarts(long seed) {
    var random = new SplittableRandom(seed);
    var store = new MemoryKeyValue();
    var stored = new StoredIds(store, 0);
    var index = new IdIndex(stored, 4);
    List<IdKey> ids =
        Stream.generate(() -> new IdKey(random.nextLong(), random.nextLong())).limit(900).toList();
    Map<IdKey, Integer> takenAt = new HashMap<>();
    List<IdKey> bySlot = new ArrayList<>();
    List<IdKey> unwrittenBars = new ArrayList<>();

    for (int i = 0; i < 3000; i++) {
      IdKey id = ids.get(random.nextInt(ids.size()));
      // The latest look-up that could have missed it.
      long lookedBelow = Math.min(stored.completeBelow(), takenAt.getOrDefault(id, bySlot.size()));
      boolean barring = random.nextInt(20) > 0;
      boolean taken =
          barring
              ? index.bar(id, bySlot.size(), lookedBelow)
              : index.claim(id, bySlot.size(), lookedBelow);
      assertThat(taken).isEqualTo(takenAt.putIfAbsent(id, bySlot.size()) == null);
      if (taken) {
        (barring ? unwrittenBars : bySlot).add(id);
      }
      if (random.nextInt(40) == 0) {
        stored.bar(i, unwrittenBars);
        unwrittenBars.clear();
        int from = (int) stored.completeBelow();
        stored.add(from, bySlot.subList(from, bySlot.size()));
        stored.completedBelow(bySlot.size());
        if (random.nextInt(4) == 0) {
          stored.writeOut();
          stored = new StoredIds(store, bySlot.size());
          index = new IdIndex(stored, 4);
        }
      }
    }
  }

  @Test
  void aBarThatTheStoreHasAheadOfTheLaneHoldsWhenItsCommandsAreAppliedAgain() {
    var store = new MemoryKeyValue();
    var id = new IdKey(1, 1);
    new StoredIds(store, 0).bar(1, List.of(id));
    var replaying = new IdIndex(new StoredIds(store, 0), 8);

    assertThat(replaying.claim(new IdKey(2, 2), 0, 0)).isTrue();
    var _ = replaying.bar(id, 1, 0);

    // This decision was looked up after the first slot was given, and before the bar.
    assertThat(replaying.claim(id, 1, 1)).isFalse();
  }

  @Test
  void aPlacementIsTheSameBeforeAndAfterTheStoreHasIt() {
    var random = new SplittableRandom(1);
    var store = new MemoryKeyValue();
    long first = 1L << 52;
    var stored = new StoredIds(store, first);
    List<IdKey> ids =
        Stream.generate(() -> new IdKey(random.nextLong(), random.nextLong())).limit(257).toList();
    stored.add(first, ids.subList(0, 256));
    stored.add(first + (1 << 30), ids.subList(256, 257));
    var expected = new ArrayList<Optional<Placement>>();
    IntStream.range(0, 256).forEach(i -> expected.add(Optional.of(new Placement(first, 256, i))));
    expected.add(Optional.of(new Placement(first + (1 << 30), 1, 0)));

    assertThat(stored.find(ids, Long.MAX_VALUE)).isEqualTo(expected);
    assertThat(stored.find(ids, first + (1 << 30)).getLast()).isEmpty();
    stored.writeOut();
    assertThat(new StoredIds(store, 0).find(ids, Long.MAX_VALUE)).isEqualTo(expected);
  }
}
