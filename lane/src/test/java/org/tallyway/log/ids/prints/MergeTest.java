package org.tallyway.log.ids.prints;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.testkit.MemoryDirectory;

class MergeTest {
  private record Entry(long print, int block) {}

  /** Crowds of equal or close fingerprints spill over many pages, and leave others empty. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
  void aFileGivesBackExactlyItsEntriesHoweverTheyAreSpread(long seed) {
    var random = new SplittableRandom(seed);
    Set<Entry> all = new HashSet<>(List.of(new Entry(0, 0), new Entry(Range.ALL.to() - 1, 1)));
    for (long crowd = 0; crowd < seed; crowd++) {
      long width = crowd == 0 ? Range.ALL.to() : 1L << (random.nextInt(8) * 8);
      long from = random.nextLong(Range.ALL.to() - width + 1);
      for (int i = random.nextInt(3000); i > 0; i--) {
        all.add(new Entry(from + random.nextLong(width), random.nextInt(-5_000_000, 5_000_000)));
      }
    }
    var directory = new MemoryDirectory();
    PrintFile half =
        Merge.of(
            inputOf(all.stream().filter(_ -> random.nextBoolean())),
            inputOf(all.stream().limit(1)),
            Range.ALL,
            directory,
            0,
            0,
            () -> true);

    PrintFile whole =
        Merge.of(
            half.read(Range.ALL, _ -> {}),
            inputOf(all.stream()),
            Range.ALL,
            directory,
            1,
            8,
            () -> true);

    assertThat(whole.listing.count()).isEqualTo(all.size());
    Map<Long, Set<Integer>> blocks =
        all.stream()
            .collect(
                Collectors.groupingBy(
                    Entry::print, Collectors.mapping(Entry::block, Collectors.toSet())));
    for (long print : blocks.keySet()) {
      assertThat(whole.mayHold(print)).isTrue();
      for (long asked : new long[] {print, print ^ 1, random.nextLong(Range.ALL.to())}) {
        Set<Integer> found = new HashSet<>();
        whole.search(asked, found::add);
        assertThat(found).isEqualTo(blocks.getOrDefault(asked, Set.of()));
      }
    }
  }

  private static Input inputOf(Stream<Entry> entries) {
    List<Entry> sorted =
        entries
            .sorted(Comparator.comparingLong(Entry::print).thenComparingInt(Entry::block))
            .toList();
    return Input.of(
        sorted.stream().mapToLong(Entry::print).toArray(),
        sorted.stream().mapToInt(Entry::block).toArray());
  }
}
