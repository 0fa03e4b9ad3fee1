package org.tallyway.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.tallyway.testkit.MemoryKeyValue;

class HistoryTest {
  private final AtomicLong index = new AtomicLong();

  @Test
  void aReplicaThatMissedItsGroupsResumptionCoversNoMarkOfTheEraThatBothShare() {
    var resumed = new History(new MemoryKeyValue(), index::get);
    var lost = new History(new MemoryKeyValue(), index::get);
    resumed.resume(1, 0);
    lost.beginEra(2);
    index.set(10);
    resumed.beginEra(3);
    lost.beginEra(3);
    index.set(20);

    assertThat(resumed.covers(resumed.markAt(20))).isTrue();
    assertThat(lost.covers(resumed.markAt(20))).isFalse();
  }
}
