package org.tallyway.log.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdIndexTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anIdIsClaimedOnceHoweverStaleItsLookUpAndHoweverLateTheWriter(long seed) {
    var random = new SplittableRandom(seed);
    var rig = new IdsRig(seed).begun();
    var stored = rig.ids;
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
        rig.merge(random.nextInt(20));
        stored.completedBelow(bySlot.size());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aBarHoldsHoweverFewSlotsFollowItAndThroughRestarts(long seed) {
    var random = new SplittableRandom(seed);
    var rig = new IdsRig(seed).begun();
    var stored = rig.ids;
    var index = new IdIndex(stored, 4);
    List<IdKey> ids =
        Stream.generate(() -> new IdKey(random.nextLong(), random.nextLong())).limit(900).toList();
    Map<IdKey, Integer> takenAt = new HashMap<>();
    List<IdKey> bySlot = new ArrayList<>();
    List<Consumer<StoredIds>> unwritten = new ArrayList<>();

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
      int slot = bySlot.size();
      if (taken && barring) {
        unwritten.add(writer -> writer.bar(slot, List.of(id)));
      } else if (taken) {
        bySlot.add(id);
        unwritten.add(writer -> writer.add(slot, List.of(id)));
      }
      if (random.nextInt(40) == 0) {
        unwritten.forEach(write -> write.accept(rig.ids));
        unwritten.clear();
        rig.merge(random.nextInt(20));
        stored.completedBelow(bySlot.size());
        if (random.nextInt(4) == 0) {
          rig.persist();
          rig.crashAndRestart();
          stored = rig.ids;
          stored.completedBelow(bySlot.size());
          index = new IdIndex(stored, 4);
        }
      }
    }
  }

  @Test
  void aLookUpIsNotFreshAfterManyBars() {
    var rig = new IdsRig(1).begun();
    IdIndex index = withOneSlot(rig);
    Moment lookedUp = rig.ids.now();
    assertThat(rig.ids.isFresh(lookedUp)).isTrue();

    var _ = barMany(rig, index);

    assertThat(rig.ids.isFresh(lookedUp)).isFalse();
    assertThat(rig.ids.isFresh(rig.ids.now())).isTrue();
  }

  @Test
  void aLookUpThatPassesAsFreshAfterManyBarsIsAppliedFromMemory() throws IOException {
    var rig = new IdsRig(1).begun();
    IdIndex index = withOneSlot(rig);
    IdKey barred = barMany(rig, index).getFirst();
    IdKey free = rig.fresh(1).getFirst();
    rig.moveVolumesToTheStore();

    rig.clock.await(
        index.prepare(List.of(barred, free, free), 1, rig.clock.newLoop()).thenApply(_ -> true));
    // Any further look-up would now fail.
    rig.ids.condemn();

    assertThat(index.bar(barred, 1, 1)).isFalse();
    assertThat(index.bar(free, 1, 1)).isTrue();
    assertThat(index.bar(free, 1, 1)).isFalse();
  }

  private static IdIndex withOneSlot(IdsRig rig) {
    var index = new IdIndex(rig.ids, 4);
    IdKey placed = rig.fresh(1).getFirst();
    assertThat(index.claim(placed, 0, 0)).isTrue();
    rig.ids.add(0, List.of(placed));
    rig.ids.completedBelow(1);
    return index;
  }

  private static List<IdKey> barMany(IdsRig rig, IdIndex index) {
    List<IdKey> barred = rig.fresh(4096);
    for (IdKey id : barred) {
      assertThat(index.bar(id, 1, 1)).isTrue();
      rig.ids.bar(1, List.of(id));
    }
    rig.settle();
    return barred;
  }

  @Test
  void aBarThatTheStoreHasAheadOfTheLaneHoldsWhenItsCommandsAreAppliedAgain() {
    StoredIds stored = new IdsRig(1).ids;
    var id = new IdKey(1, 1);
    stored.bar(1, List.of(id));
    var replaying = new IdIndex(stored, 8);

    assertThat(replaying.claim(new IdKey(2, 2), 0, 0)).isTrue();
    var _ = replaying.bar(id, 1, 0);

    // This decision was looked up after the first slot was given, and before the bar.
    assertThat(replaying.claim(id, 1, 1)).isFalse();
  }
}
