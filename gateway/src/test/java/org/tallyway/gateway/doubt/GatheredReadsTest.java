package org.tallyway.gateway.doubt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.Windows;
import org.tallyway.testkit.SimulatedClock;

class GatheredReadsTest {
  private final SimulatedClock clock = new SimulatedClock();
  private final List<List<SlotId>> asked = new ArrayList<>();
  private final GatheredReads reads =
      new GatheredReads(
          clock.newLoop(),
          slots -> {
            asked.add(slots);
            return CompletableFuture.completedFuture(
                slots.stream()
                    .collect(Collectors.toMap(slot -> slot, GatheredReadsTest::decision)));
          });

  @Test
  void aPaydayTakesOneReadForEachPage() {
    List<SlotId> slots = slots(LongStream.range(0, 20_000).map(n -> Windows.SIZE + 9_999 - n));

    assertThat(read(slots))
        .isEqualTo(slots.stream().map(its -> Optional.of(decision(its))).toList());
    assertThat(asked)
        .hasSize(20)
        .allSatisfy(
            page -> {
              assertThat(page).isSorted();
              assertThat(Windows.windowOf(page.getFirst().slot()))
                  .isEqualTo(Windows.windowOf(page.getLast().slot()));
            });
  }

  @Test
  void scatteredSlotsSpareTheLog() {
    List<SlotId> slots = slots(LongStream.range(0, 2500).map(Windows::firstSlot));

    assertThat(read(slots)).filteredOn(Optional::isPresent).hasSize(GatheredReads.READS_A_SECOND);
    assertThat(asked).hasSize(GatheredReads.READS_A_SECOND);
    assertThat(read(slots.subList(2000, 2001))).allMatch(Optional::isPresent);
  }

  /** Expected to fail: each window takes a read of its own, and the reads are rationed. */
  @Test
  void payoutsInWindowsOfTheirOwnAreReadWithinAMinute() {
    List<SlotId> unread = slots(LongStream.range(0, 10_000).map(Windows::firstSlot));
    for (int second = 0; second < 60; second++) {
      var answers = read(unread).iterator();
      unread = unread.stream().filter(_ -> answers.next().isEmpty()).toList();
    }

    int left = unread.size();
    assertThatThrownBy(() -> assertThat(left).isZero()).isInstanceOf(AssertionError.class);
  }

  private List<Optional<Decision>> read(List<SlotId> slots) {
    var answers = slots.stream().map(reads::of).toList();
    clock.runFor(Duration.ofSeconds(1));
    return answers.stream().map(clock::await).toList();
  }

  private static List<SlotId> slots(LongStream numbers) {
    return numbers.mapToObj(slot -> new SlotId(0, slot)).toList();
  }

  private static Decision decision(SlotId slot) {
    return new Decision("p" + slot.slot(), "w", Kind.PAY, 1, "EUR", "b", "A1", null, null, null);
  }
}
