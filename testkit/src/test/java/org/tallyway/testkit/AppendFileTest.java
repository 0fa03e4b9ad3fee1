package org.tallyway.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.DiskAppendFile;

class AppendFileTest {
  private static final List<byte[]> RECORDS =
      List.of(new byte[] {1, 2, 3}, new byte[0], new byte[] {4});

  @Test
  void recordsSurviveReopeningAndATailOfZerosDoesNotCount(@TempDir Path directory)
      throws IOException {
    Path path = directory.resolve("records");
    byte[] large = new byte[3 << 20];
    new Random(1).nextBytes(large);
    long position;
    long end;
    try (AppendFile file = DiskAppendFile.open(path)) {
      file.appendAll(RECORDS);
      position = file.append(large);
      end = file.size();
    }
    Files.write(path, new byte[64], StandardOpenOption.APPEND);

    try (AppendFile file = DiskAppendFile.open(path)) {
      assertThat(file.soundSize(0)).isEqualTo(end);
      assertThat(file.read(position)).isEqualTo(large);
      file.truncate(position);
      assertThat(file.readAll(0, file.size())).containsExactlyElementsOf(RECORDS);
      assertThatThrownBy(() -> file.truncate(end)).isInstanceOf(DamagedException.class);
    }
  }

  @Test
  void damageToAnyByteIsNoticed() {
    var sound = new MemoryAppendFile();
    sound.appendAll(RECORDS);
    for (int position = 0; position < sound.size(); position++) {
      MemoryAppendFile file = sound.copy();
      file.damage(position);

      assertThatThrownBy(() -> file.readAll(0, file.size())).isInstanceOf(DamagedException.class);
      assertThat(file.soundSize(0)).isLessThanOrEqualTo(position);
    }
  }

  @Test
  void aTornTailNeverCostsASyncedRecord() {
    var file = new MemoryAppendFile();
    file.append(RECORDS.getFirst());
    file.sync();
    file.appendAll(RECORDS.subList(1, 3));
    var random = new Random(1);
    for (int crash = 0; crash < 100; crash++) {
      MemoryAppendFile survivor = file.afterCrash(random);
      List<byte[]> kept = survivor.readAll(0, survivor.soundSize(0));

      assertThat(kept).isNotEmpty().containsExactlyElementsOf(RECORDS.subList(0, kept.size()));
    }
  }
}
