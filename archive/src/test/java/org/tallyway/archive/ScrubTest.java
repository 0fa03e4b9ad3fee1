package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.store.Scrubber;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.testkit.MemoryDirectory;

/** One pass finds every run of bad records, though none of them is ever mended. */
class ScrubTest {
  private static final int SEGMENT_BYTES = 100_000;

  private final MemoryDirectory directory = new MemoryDirectory();
  private final List<Long> positions = new ArrayList<>();

  @Test
  void damageBehindDamageIsFound() {
    for (int seed = 0; seed < 40; seed++) {
      var test = new ScrubTest();
      var random = new Random(seed);
      SegmentedFile stream = test.fill(random);
      var bad = new TreeSet<Integer>();
      random.ints(1 + random.nextInt(30), 0, test.positions.size() - 1).forEach(bad::add);
      for (int record : bad) {
        // A quarter of the flips are in the length, so that it does not say where the next begins.
        long start = test.positions.get(record);
        long end = random.nextInt(4) == 0 ? start + 4 : test.positions.get(record + 1);
        test.damage(random.nextLong(start, end));
      }

      scrubOnce(stream, 1 + random.nextInt(1 << 20));

      assertThat(stream.flaws())
          .as("seed %s", seed)
          .isEqualTo(
              bad.stream().filter(at -> !bad.contains(at - 1)).map(test.positions::get).toList());
    }
  }

  @Test
  void soIsDamageBehindALostFile() {
    long size = fill(new Random(1)).size();
    String second = files().get(1);
    directory.delete(second);
    damage(positions.getLast());
    var stream = SegmentedFile.withGaps(directory, "s", SEGMENT_BYTES, size);

    scrubOnce(stream, 1 << 20);

    assertThat(stream.flaws()).containsExactly(startOf(second), positions.getLast());
  }

  private SegmentedFile fill(Random random) {
    var stream = new SegmentedFile(directory, "s", SEGMENT_BYTES, 0);
    for (int i = 0; i < 300; i++) {
      byte[] record = new byte[random.nextInt(i % 20 == 0 ? 40_000 : 600)];
      if (random.nextBoolean()) {
        random.nextBytes(record);
      }
      positions.add(stream.append(List.of(record)));
    }
    return stream;
  }

  private void damage(long position) {
    String file = files().stream().filter(name -> startOf(name) <= position).toList().getLast();
    directory.open(file).damage(position - startOf(file));
  }

  private List<String> files() {
    return directory.names().stream().sorted().toList();
  }

  private static long startOf(String file) {
    return Long.parseLong(file.substring(2, 18), 16);
  }

  private static void scrubOnce(SegmentedFile stream, int stepBytes) {
    var scrubber = new Scrubber(List.of(stream));
    for (boolean ended = false; !ended; ) {
      try {
        ended = scrubber.check(stepBytes);
      } catch (DamagedException nowAmongTheFlaws) {
        // The next step goes on.
      }
    }
  }
}
