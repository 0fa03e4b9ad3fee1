package org.tallyway.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

class SpentDigestTest {
  private static final Run RUN = new Run(0, 3);

  @TempDir Path directory;
  private int stores;

  @Test
  void anotherSlotFateOrRunChangesTheDigest() {
    assertThat(
            List.of(
                digest(Map.of()),
                digest(Map.of(RUN, page(0b01))),
                digest(Map.of(RUN, page(0b10))),
                digest(Map.of(RUN, page(0b01_00))),
                digest(Map.of(new Run(1, 3), page(0b01)))))
        .doesNotHaveDuplicates();
  }

  @Test
  void howTheSameFatesAreStoredDoesNot() {
    assertThat(digest(Map.of(RUN, page(0b01, 0), new Run(0, 4), page())))
        .isEqualTo(digest(Map.of(RUN, page(0b01))));
  }

  /** Each byte holds the fates of four slots. */
  private static byte[] page(int... fates) {
    var out = new Encoder().u8(Wire.VERSION).number(fates.length);
    Arrays.stream(fates).forEach(out::u8);
    new PageBanks().encode(out.number(0));
    return out.toArray();
  }

  private Hash digest(Map<Run, byte[]> pages) {
    try (KeyValue store = RocksKeyValue.open(directory.resolve("store-" + stores++))) {
      var batch = new Batch();
      pages.forEach((run, bytes) -> batch.put(Keys.PAGE.of(run), bytes));
      store.write(batch);
      return SpentDigest.of(store);
    }
  }
}
