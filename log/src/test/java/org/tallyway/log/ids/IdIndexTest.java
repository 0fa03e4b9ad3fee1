package org.tallyway.log.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.store.Batch;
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
        var write = new Batch();
        int from = (int) stored.completeBelow();
        StoredIds.place(write, from, bySlot.subList(from, bySlot.size()));
        store.write(write);
        stored.completedBelow(bySlot.size());
      }
    }
  }
}
