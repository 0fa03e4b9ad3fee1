package org.tallyway.log.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotTableTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itHoldsWhatAMapWouldWhilePagesFillAndEmpty(long seed) {
    var random = new SplittableRandom(seed);
    var table = new SlotTable<Integer>();
    Map<Long, Integer> model = new HashMap<>();
    for (int step = 0; step < 20_000; step++) {
      long slot = (1L << 40) * random.nextInt(2) + random.nextInt(150);
      if (random.nextInt(100) < (step / 2000 % 2 == 0 ? 90 : 1)) {
        table.put(slot, step);
        model.put(slot, step);
      } else {
        table.remove(slot);
        model.remove(slot);
      }
      long other = random.nextInt(200);
      assertThat(table.get(slot)).isEqualTo(model.get(slot));
      assertThat(table.get(other)).isEqualTo(model.get(other));
      assertThat(table.size()).isEqualTo(model.size());
      if (step % 500 == 0) {
        assertThat(table.values()).containsExactlyInAnyOrderElementsOf(model.values());
      }
    }
  }
}
