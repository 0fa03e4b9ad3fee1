package org.tallyway.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class EarlySyncsTest {
  @Test
  void smallWritesAreSyncedOnceTheyFillAPiece() {
    var syncs = new AtomicInteger();
    var nanos = new AtomicLong();
    var early = new EarlySyncs(syncs::incrementAndGet, nanos::get);
    nanos.addAndGet(1_000_000);

    early.wrote(EarlySyncs.PIECE_BYTES - 1);
    assertThat(syncs).hasValue(0);
    early.wrote(1);
    assertThat(syncs).hasValue(1);
    early.wrote(1);
    assertThat(syncs).hasValue(1);
  }
}
