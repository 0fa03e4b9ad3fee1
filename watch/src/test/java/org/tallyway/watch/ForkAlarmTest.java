package org.tallyway.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.DiskAppendFile;
import org.tallyway.watch.board.ForkAlarm;

class ForkAlarmTest {
  private final Genesis genesis = new Rig(1).board.genesis;

  @Test
  void noFlippedBitKeepsAWatchFromStartingOrRaisesTheAlarm(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("fork");
    DiskAppendFile.open(file).close();
    flipEachByte(file, 0, false);
  }

  @Test
  void anAlarmWhosePairIsDamagedStaysRaisedUntilItIsCleared(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("fork");
    try (AppendFile records = DiskAppendFile.open(file)) {
      records.append(new byte[] {1, 2, 3});
    }
    flipEachByte(file, DiskAppendFile.HEADER_BYTES, true);
  }

  private void flipEachByte(Path file, int from, boolean raised) throws IOException {
    byte[] sound = Files.readAllBytes(file);
    for (int at = from; at < sound.length; at++) {
      byte[] damaged = sound.clone();
      damaged[at] ^= 1;
      Files.write(file, damaged);
      try (AppendFile records = DiskAppendFile.openMendingHeader(file)) {
        var alarm = new ForkAlarm(genesis, records);
        assertEquals(raised, alarm.isRaised());
        alarm.clear();
        assertFalse(new ForkAlarm(genesis, records).isRaised());
      }
    }
  }
}
