package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.ledger.store.StoreScrub;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;
import org.tallyway.testkit.SimulatedClock;

class StoreScrubTest {
  private final SimulatedClock clock = new SimulatedClock();
  private final List<String> damage = new ArrayList<>();

  @Test
  void damageFarIntoAStoreIsFoundByALaterStep(@TempDir Path directory) throws Exception {
    try (KeyValue store = open(directory)) {
      var batch = new Batch();
      for (int i = 0; i < 6000; i++) {
        batch.put(new Encoder().u8('p').i32(i).toArray(), new byte[1000]);
      }
      store.write(batch);
    }
    try (Stream<Path> files = Files.list(directory)) {
      Path table = files.filter(file -> file.toString().endsWith(".sst")).findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(table);
      bytes[bytes.length * 3 / 4] ^= 1;
      Files.write(table, bytes);
    }

    try (KeyValue store = open(directory);
        var _ = new StoreScrub(store, clock.newLoop(), Runnable::run, damage::add)) {
      clock.runFor(Duration.ofMillis(600));
      assertThat(damage).isEmpty();
      clock.runFor(Duration.ofSeconds(2));
      assertThat(damage).hasSize(1);
    }
  }

  private static KeyValue open(Path directory) {
    return RocksKeyValue.open(directory);
  }
}
