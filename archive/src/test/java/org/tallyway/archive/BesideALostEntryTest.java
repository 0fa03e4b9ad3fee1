package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.archive.TestLane.tag;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.testkit.SimulatedClock;

/** A log loses some entries of an account that has one in each window, among 60 others. */
class BesideALostEntryTest {
  enum Place {
    RECENT,
    PACKED,
    COLD
  }

  private static final Hash VICTIM = tag(99);
  private static final int WINDOWS = 20;

  private final PackedLane packed = new PackedLane(new SimulatedClock(), 1);
  private final TestLane lane = packed.lane;

  @ParameterizedTest
  @CsvSource({
    "RECENT, 20, 19",
    "RECENT, 16, 4",
    "RECENT, 7, 8",
    "PACKED, 20, 1",
    "PACKED, 16, 15",
    "COLD, 9, 12"
  })
  void everyOtherEntryOfItsAccountIsAnswered(Place place, int one, int another) {
    lose(place, one, another);

    for (int ordinal = 1; ordinal <= WINDOWS; ordinal++) {
      var demand = new Demand.NthEntry(0, VICTIM, ordinal, WINDOWS);
      Optional<Answer> answer = answer(demand).or(() -> answer(demand)).or(() -> answer(demand));
      assertThat(answer.map(its -> ((Answer.Entries) its).entries()))
          .as("entry %s", ordinal)
          .isEqualTo(
              ordinal == one || ordinal == another
                  ? Optional.empty()
                  : Optional.of(List.of(entry(ordinal))));
    }
  }

  @ParameterizedTest
  @EnumSource
  void itsShownLeafIsServedAndItsChainMendedAfterARestartToo(Place place) {
    lose(place, 9);
    long slot = entry(9).leaf().slot();

    assertThat(answer(new Demand.Inclusion(TestBoard.receipt(entry(9).leaf())))).isPresent();
    lane.archive.persist(new byte[0]).join();
    lane.archive = packed.open();

    int index = Windows.indexOf(slot);
    var proven = packed.prove(prover -> prover.leaves(Windows.windowOf(slot), List.of(index)));
    assertThat(proven.orElseThrow().proof().at(index).orElseThrow().leaf())
        .isEqualTo(entry(9).leaf().bytes());
    assertThat(answer(new Demand.NthEntry(0, VICTIM, 8, WINDOWS))).isPresent();
  }

  /** Expected to fail: the search for it waits for a store once for each window between. */
  @Test
  void anEntryLongBeforeTheLostOneIsAnsweredAtOnce() {
    lane.append(List.of(VICTIM));
    for (int window = 0; window < 300; window++) {
      lane.fill(8, 30);
      lane.seal();
    }
    lane.append(List.of(VICTIM));
    lane.fill(200, 30);
    lane.seal();
    damage(entry(2));
    settle(Place.COLD);
    var demand = new Demand.NthEntry(0, VICTIM, 1, 301);

    Optional<Answer> soon = answer(demand).or(() -> answer(demand));

    assertThatThrownBy(() -> assertThat(soon).isPresent()).isInstanceOf(AssertionError.class);
    packed.clock.runFor(Duration.ofMinutes(1));
    assertThat(answer(demand)).isPresent();
  }

  /** Expected to fail: an object is never changed, and its block does not take a shown hash. */
  @Test
  void theNeighboursOfALostHashAreProvenOnceItsLeafIsShown() {
    lane.fill(300, 30);
    lane.seal();
    packed.directory.open("entries-0000000000000000.seg").damage(40);
    packed.directory.open("tiles-0000000000000000.seg").damage(40);
    for (int window = 1; window < WINDOWS; window++) {
      lane.fill(60, 30);
      lane.seal();
    }
    settle(Place.PACKED);

    var _ = answer(new Demand.Inclusion(TestBoard.receipt(lane.entries.getFirst().leaf())));

    assertThat(packed.prove(prover -> prover.slot(32))).isPresent();
    var beside = packed.prove(prover -> prover.slot(1));
    assertThatThrownBy(() -> assertThat(beside).isPresent()).isInstanceOf(AssertionError.class);
  }

  @Test
  void theOthersOfItsTileAreReadBySlot() {
    lose(Place.RECENT, 3);

    for (Entry entry : lane.entriesIn(2)) {
      long slot = entry.leaf().slot();
      if (entry.equals(entry(3))) {
        assertThatThrownBy(() -> lane.archive.entries(slot - 1, 3))
            .isInstanceOf(DamagedException.class);
      } else {
        assertThat(lane.archive.entries(slot, 1)).containsExactly(RawEntry.of(entry));
        assertThat(packed.prove(prover -> prover.slot(slot))).isPresent();
      }
    }
    assertThat(lane.archive.flaws()).hasSize(1);
  }

  private void lose(Place place, int... ordinals) {
    for (int window = 0; window < WINDOWS; window++) {
      lane.fill(40, 30);
      lane.append(List.of(VICTIM));
      lane.fill(20, 30);
      lane.seal();
    }
    for (long position :
        IntStream.of(ordinals).mapToLong(each -> middleOf(entry(each))).toArray()) {
      packed.directory.open("entries-0000000000000000.seg").damage(position);
    }
    settle(place);
  }

  private void damage(Entry entry) {
    packed.directory.open("entries-0000000000000000.seg").damage(middleOf(entry));
  }

  private long middleOf(Entry entry) {
    long position = 100;
    for (Entry before : lane.entries.subList(0, lane.entries.indexOf(entry))) {
      Bytes record = lane.archive.refill().recordsFrom(before.leaf().slot(), 1).getFirst();
      position += StoredEntry.parse(record.array()).span();
    }
    return position;
  }

  private void settle(Place place) {
    if (place != Place.RECENT) {
      lane.archive.giveUpEntriesBefore(Long.MAX_VALUE);
      for (int window = 0; window < 3; window++) {
        lane.fill(200, 30);
        lane.seal();
        packed.pack();
      }
      assertThat(lane.archive.packed().saved().windows()).isGreaterThanOrEqualTo(WINDOWS);
    }
    if (place == Place.COLD) {
      packed.dropLocalCopies();
      lane.archive = packed.open();
    }
  }

  private Entry entry(int ordinal) {
    return lane.entriesOf(VICTIM).get(ordinal - 1);
  }

  /** One of the responder's passes. */
  private Optional<Answer> answer(Demand demand) {
    var open = new OpenDemand(demand, 1, lane.archive.sealedWindows(), 0, 0);
    Supplier<Optional<Answer>> read =
        () -> {
          try {
            return new Answerer(lane.archive).answer(open);
          } catch (DamagedException reported) {
            return Optional.empty();
          }
        };
    Optional<Answer> answer = packed.clock.await(ColdRead.OWN.run(read, packed.loop));
    answer.ifPresent(its -> its.check(lane.board.record(its.window())));
    packed.clock.runFor(Duration.ofMillis(500));
    return answer;
  }
}
