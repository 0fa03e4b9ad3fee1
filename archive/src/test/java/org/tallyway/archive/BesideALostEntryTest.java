package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.archive.TestLane.tag;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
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

  /** No leaf is known, the store is slow, and the archive has lost what its own searches found. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEntryLongBeforeTheLostOneIsAnsweredAtOnce(boolean lostOneIsNewest) {
    lane.append(List.of(VICTIM));
    for (int window = 0; window < 300; window++) {
      lane.fill(8, 30);
      lane.seal();
    }
    lane.append(List.of(VICTIM));
    lane.fill(200, 30);
    lane.append(lostOneIsNewest ? List.of(tag(1)) : List.of(VICTIM));
    lane.seal();
    damage(entry(2));
    settle(Place.COLD);
    packed.writeOffs.search(packed);
    packed.index.write(new Batch().delete(bridgeKey(1)));
    lane.archive.persist(new byte[0]).join();
    lane.archive = packed.open();

    assertThat(answer(new Demand.NthEntry(0, VICTIM, 1, 301))).isPresent();
  }

  private static byte[] bridgeKey(long ordinal) {
    return new Encoder().u8('b').put(VICTIM).i64(ordinal).toArray();
  }

  @Test
  void theNeighboursOfALostHashAreProvenOnceItsLeafIsShown() {
    loseTheFirstWithItsTile();
    settle(Place.PACKED);
    var _ = answer(new Demand.Inclusion(TestBoard.receipt(lane.entries.getFirst().leaf())));
    assertThat(packed.prove(prover -> prover.slot(1))).isEmpty();

    packed.writeOff();

    assertThat(packed.prove(prover -> prover.slot(32))).isPresent();
    assertThat(answer(new Demand.Range(0, 1, 31))).isPresent();
    assertThat(answer(new Demand.Inclusion(TestBoard.receipt(lane.entries.getFirst().leaf()))))
        .isPresent();
  }

  @Test
  void aFalseLeafProvesNothingAndHidesNothing() {
    loseTheFirstWithItsTile();
    settle(Place.COLD);
    Leaf leaf = lane.entries.getFirst().leaf();

    packed.writeOffs.supply(lane.archive, new Leaf(0, VICTIM, 1, leaf.commitment()));
    packed.writeOffs.search(packed);

    assertThat(packed.prove(prover -> prover.slot(1))).isEmpty();
    assertThat(packed.prove(_ -> Optional.of(lane.archive.entries(1, 31)))).isPresent();
    packed.writeOffs.supply(lane.archive, leaf);
    assertThat(answer(new Demand.Range(0, 1, 31))).isPresent();
  }

  /** The lane is stopped, so the loss is in its last window, and no object would fill. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void withEveryLeafAllThatIsNotLostIsAnsweredWhateverTilesAreLost(int seed) {
    var random = new Random(seed);
    for (int window = random.nextInt(4); window >= 0; window--) {
      lane.fill(1 + random.nextInt(seed % 2 == 0 ? 90 : 1500), 30);
      lane.seal();
    }
    lane.archive.persist(new byte[0]).join();
    lane.fill(1 + random.nextInt(300), 30);
    lane.seal();
    var entries = packed.directory.open("entries-0000000000000000.seg");
    var tiles = packed.directory.open("tiles-0000000000000000.seg");
    entries.damage(entries.size() - 3);
    random.longs(5, entries.size() / 2, entries.size() - 4).distinct().forEach(entries::damage);
    random.longs(8, tiles.size() / 2, tiles.size()).distinct().forEach(tiles::damage);

    packed.writeOff();
    WrittenOff lost = lane.archive.writtenOff();
    lane.entries.stream()
        .map(Entry::leaf)
        .filter(leaf -> lost.has(leaf.slot()))
        .forEach(leaf -> packed.writeOffs.supply(lane.archive, leaf));
    packed.writeOffs.search(packed);

    assertThat(lost.runs().stream().mapToInt(Loss.Slots::count).sum()).isBetween(1, 6);
    assertThat(lane.archive.flaws()).isEmpty();
    for (Entry entry : lane.entries) {
      Leaf leaf = entry.leaf();
      Demand demand =
          lost.has(leaf.slot())
              ? new Demand.Inclusion(TestBoard.receipt(leaf))
              : new Demand.NthEntry(0, leaf.tag(), leaf.ordinal(), lane.archive.sealedWindows());
      assertThat(answer(demand)).as("slot %s", leaf.slot()).isPresent();
    }
  }

  @Test
  void anEntryThatIsDamagedAfterTheWriteOffIsNotLeftOut() {
    lane.fill(300, 30);
    lane.seal();
    packed.directory.open("entries-0000000000000000.seg").damage(40);
    packed.writeOff();
    packed.directory.open("entries-0000000000000000.seg").damage(1000);

    packed.pack();

    assertThat(lane.archive.packed().added().objects()).isZero();
  }

  @Test
  void whatAnEarlierReleaseGaveUpIsFoundInItsObject() {
    lose(Place.PACKED, 9);
    List<Loss.Slots> runs = lane.archive.writtenOff().runs();
    packed.writeOffs.lines.clear();
    lane.archive = packed.open();

    packed.writeOff();
    assertThat(lane.archive.writtenOff().runs()).isEmpty();
    packed.writeOffs.record(lane.archive, 8);

    assertThat(lane.archive.writtenOff().runs()).isEqualTo(runs);
  }

  private void loseTheFirstWithItsTile() {
    lane.fill(300, 30);
    lane.seal();
    packed.directory.open("entries-0000000000000000.seg").damage(40);
    packed.directory.open("tiles-0000000000000000.seg").damage(40);
    for (int window = 1; window < WINDOWS; window++) {
      lane.fill(60, 30);
      lane.seal();
    }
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
      packed.writeOff();
      for (int window = 0; window < 3; window++) {
        lane.fill(200, 30);
        lane.seal();
        packed.pack();
      }
      assertThat(lane.archive.packed().saved().windows())
          .isGreaterThanOrEqualTo(lane.archive.writtenOff().runs().getLast().window() + 1);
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
