package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.testkit.MemoryAppendFile;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;

/** A watch that has gone past a lost entry keeps all later ones at other positions than the log. */
class ShiftedRefillTest {
  private final MemoryDirectory directory = new MemoryDirectory();
  private final TestLane log =
      new TestLane(Archive.open(0, directory, new MemoryKeyValue(), Runnable::run), 1);
  private final Archive watch = TestLane.inMemory();

  /** Where each entry ends in the log's file. */
  private final List<Long> ends = new ArrayList<>();

  /** The first entry is lost for good. */
  ShiftedRefillTest() {
    for (List<Integer> accounts : List.of(List.of(0, 1, 1), List.of(2, 0, 1))) {
      for (int account : accounts) {
        log.append(List.of(TestLane.tag(account)));
        ends.add(entries().size());
      }
      log.seal();
      for (Entry entry : log.entriesIn(watch.sealedWindows())) {
        if (entry.leaf().slot() == 0) {
          var _ = watch.append(List.of(new RawEntry(Windows.VOID_LEAF, Optional.empty())));
          watch.countLost(entry.leaf().tag(), 0, 1);
        } else {
          var _ = watch.append(List.of(RawEntry.of(entry)));
        }
      }
      var _ = watch.closeWindow().join();
    }
    damage(0);
  }

  /** Entry 1 is in the slot after the lost one, and entry 4 is its account's next. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 5})
  void aLaterEntryIsRefilledWithItsOwnLink(int number) {
    byte[] sound = entries().read(ends.get(number - 1));
    damage(number);

    refill();

    assertThat(entries().read(ends.get(number - 1))).isEqualTo(sound);
  }

  @Test
  void allLaterEntriesAreRefilledThoughNoneIsLeft() {
    List<byte[]> sound = entries().readAll(ends.getFirst(), ends.getLast());
    IntStream.range(1, 6).forEach(this::damage);

    IntStream.range(0, 3).forEach(_ -> refill());

    assertThat(entries().readAll(ends.getFirst(), ends.getLast())).containsExactlyElementsOf(sound);
  }

  @Test
  void noLinkIsTakenWhileEitherOfTwoLostEntriesMayBeTheOneBefore() {
    damage(3);
    damage(4);
    long tile = Windows.firstSlot(1);
    var records = new ArrayList<>(watch.refill().recordsFrom(tile, 32));
    records.set(0, watch.refill().recordsFrom(0, 1).getFirst());

    assertThat(log.archive.refill().take(tile, records)).isFalse();

    assertThatThrownBy(() -> entries().read(ends.get(3))).isInstanceOf(DamagedException.class);
  }

  private void refill() {
    for (long window = 0; window < 2; window++) {
      long first = Windows.firstSlot(window);
      var _ = catchThrowable(() -> log.archive.entries(first, 3));
    }
    for (long slot : log.archive.refill().wantedSlots()) {
      var _ = log.archive.refill().take(slot, watch.refill().recordsFrom(slot, 32));
    }
  }

  private void damage(int number) {
    entries().damage(ends.get(number) - 3);
  }

  private MemoryAppendFile entries() {
    return directory.open("entries-0000000000000000.seg");
  }
}
