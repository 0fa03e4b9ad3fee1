package org.tallyway.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadAheadTest {
  private final List<Integer> announced = new ArrayList<>();
  private long now;

  @Test
  void warmReadsAnnounceNothing() {
    assertThat(waitsAmong(1000, _ -> false)).isZero();
    assertThat(announced).isEmpty();
  }

  @Test
  void coldReadsWaitOnceForEachRunThatIsAnnounced() {
    assertThat(waitsAmong(1000, read -> !announced.contains(read)))
        .isEqualTo(Math.ceilDiv(1000, ReadAhead.AT_ONCE + 1));
    assertThat(announced).doesNotHaveDuplicates().allMatch(read -> read < 1000);
  }

  @Test
  void onePauseAnnouncesOneRun() {
    assertThat(waitsAmong(1000, read -> read == 7)).isOne();
    assertThat(announced).isEqualTo(IntStream.range(8, 8 + ReadAhead.AT_ONCE).boxed().toList());
  }

  @Test
  void aFileTakesAnyAdviceEvenOnceItIsClosed(@TempDir Path folder) {
    AppendFile file = DiskAppendFile.open(folder.resolve("file"));
    long position = file.append(new byte[] {1, 2, 3});
    file.willRead(position, 11);
    file.willRead(1L << 40, 11);

    byte[] into = new byte[AppendFile.OVERHEAD + 3];
    file.readInto(position, 3, into);
    file.close();
    file.willRead(position, 11);

    assertThat(into).endsWith(1, 2, 3);
  }

  private int waitsAmong(int reads, IntPredicate isCold) {
    var ahead = new ReadAhead(reads, announced::add, () -> now);
    int waits = 0;
    for (int read = 0; read < reads; read++) {
      boolean cold = isCold.test(read);
      waits += cold ? 1 : 0;
      ahead.read(read, () -> now += cold ? ReadAhead.COLD_NANOS : 1000);
    }
    return waits;
  }
}
