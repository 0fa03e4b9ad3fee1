package org.tallyway.log.ids;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.testkit.MemoryAppendFile;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedStore;

class StoredIdsTest {
  static LongStream seeds() {
    return LongStream.range(0, 8);
  }

  /** After each crash the lane goes on with other ids, as it would after a forced recovery. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyIdOfTheDurablePointAndNoOtherIsFoundAfterACrashAtAnyStep(long seed) {
    var rig = new IdsRig(seed).begun();
    for (int round = 0; round < 60; round++) {
      rig.take(rig.random.nextInt(60));
      rig.merge(rig.random.nextInt(16));
      if (rig.random.nextInt(3) > 0) {
        rig.persist();
        rig.merge(rig.random.nextInt(8));
      }
      if (rig.random.nextInt(3) == 0) {
        List<IdKey> lost = rig.crashAndRestart();
        assertThat(rig.statesOf(lost).orElseThrow()).allMatch(IdState.Unplaced.FREE::equals);
      }
      rig.assertKnowsAll();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anEarlierReleasesIdsAreFoundThroughoutTheirMoveIntoVolumes(long seed) {
    var rig = new IdsRig(seed);
    rig.take(500);
    rig.persist();
    rig.begun().take(50);
    rig.settle();
    rig.crashAndRestart();
    rig.begun().persist();

    while (!rig.ids.isEmpty()) {
      rig.take(5);
      rig.merge(rig.random.nextInt(30));
      if (rig.random.nextBoolean()) {
        rig.persist();
      } else {
        rig.crashAndRestart();
      }
      rig.assertKnowsAll();
    }
    rig.settle();

    assertThat(listAll(rig)).containsExactlyInAnyOrderElementsOf(rig.model.keySet());
  }

  @Test
  void replicasMakeTheSameVolumesWheneverTheyMergeAndSave() {
    var eager = new IdsRig(1);
    var lazy = new IdsRig(1);
    for (IdsRig rig : List.of(eager, lazy)) {
      rig.take(100);
      rig.begun().persist();
    }
    for (int round = 0; round < 50; round++) {
      lazy.take(7);
      eager.take(7);
      eager.persist();
      eager.settle();
    }
    lazy.settle();

    assertThat(lazy.volumes()).hasSizeGreaterThan(20).isEqualTo(eager.volumes());
  }

  @Test
  void aVolumeShowsNoIdsHash() throws IOException {
    var rig = grown(1, 100);
    byte[] stored = Files.readAllBytes(rig.folder.file(rig.volumes().getFirst()));

    assertThat(HexFormat.of().formatHex(stored))
        .doesNotContain(HexFormat.of().toHexDigits(rig.model.firstEntry().getKey().high()));
  }

  @Test
  void aNewIdAsksNoStoreAndAnOldOneAsksOnce() throws IOException {
    var rig = grown(1, 1000);
    rig.moveVolumesToTheStore();

    assertThat(rig.statesOf(rig.fresh(1000)).orElseThrow()).containsOnly(IdState.Unplaced.FREE);
    assertThat(rig.store.gets()).isZero();
    var oldest = rig.model.firstEntry();
    assertThat(rig.statesOf(List.of(oldest.getKey()))).contains(List.of(oldest.getValue()));
    assertThat(rig.store.gets()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DOWN", "SILENT", "lost", "changed"})
  void aMatchThatTheStoreCannotConfirmIsNeverFree(String fault) throws IOException {
    var rig = grown(1, 300);
    rig.moveVolumesToTheStore();
    String first = rig.volumes().getFirst().key();
    switch (fault) {
      case "lost" -> rig.store.lose(first);
      case "changed" -> rig.store.damage(first, 40);
      default -> rig.store.set(SimulatedStore.Condition.valueOf(fault));
    }

    assertThat(rig.statesOf(List.of(rig.model.firstEntry().getKey()))).isEmpty();
    assertThat(rig.suspectsAmong(rig.fresh(100))).isZero();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noIdPassesForNewWhileDamagedFingerprintsAreMadeAgain(long seed) throws IOException {
    var rig = grown(seed, seed < 2 ? 9000 : 400);
    for (String name : rig.prints.names()) {
      MemoryAppendFile file = rig.prints.open(name);
      switch (rig.random.nextInt(4)) {
        case 0 -> rig.prints.delete(name);
        case 1 -> file.truncate(rig.random.nextLong(file.size()));
        case 2 -> file.damage(rig.random.nextLong(file.size()));
        default -> {}
      }
    }
    rig.moveVolumesToTheStore();

    for (int round = 0; round < 10; round++) {
      rig.crashAndRestart();
      rig.take(40);
      rig.merge(rig.random.nextInt(60));
      assertThat(rig.suspectsAmong(rig.model.keySet())).isEqualTo(rig.model.size());
    }
    rig.persist();
    rig.settle();

    assertThat(rig.ids.isFlawed()).isFalse();
    rig.assertKnowsAll();
  }

  @Test
  void theScrubFindsABadPageThatNoLookUpHasMet() {
    var rig = grown(1, 400);
    rig.prints.open(rig.prints.names().getFirst()).damage(100);

    assertThatThrownBy(
            () -> {
              for (int second = 0; second < 20; second++) {
                rig.ids.scrub();
                rig.settle();
              }
            })
        .isInstanceOf(DamagedException.class);

    assertThat(rig.ids.isFlawed()).isTrue();
    rig.settle();
    rig.assertKnowsAll();
  }

  @Test
  void anIndexThatLacksTheNewestIdsDoesNotOpen() {
    var rig = grown(1, 100);
    MemoryKeyValue older = rig.index.copy();
    rig.take(1);
    rig.persist();
    rig.index = older;

    assertThatThrownBy(rig::crashAndRestart).isInstanceOf(DamagedException.class);
  }

  @Test
  void replacedFilesAndClosedRecordsAreDeleted() {
    var rig = grown(1, 2000);
    var records = new AtomicInteger();
    rig.index.scan(new byte[] {'T'}, new byte[] {'U'}, (_, _) -> records.incrementAndGet() > 0);

    assertThat(rig.prints.names()).hasSizeLessThanOrEqualTo(1 + 2 + 4 + 8);
    assertThat(records).hasValueLessThanOrEqualTo(2 * IdSizes.TINY.blocks());
  }

  private static IdsRig grown(long seed, int ids) {
    var rig = new IdsRig(seed).begun();
    rig.take(ids);
    rig.settle();
    rig.persist();
    rig.settle();
    return rig;
  }

  private static List<IdKey> listAll(IdsRig rig) {
    List<IdKey> listed = new ArrayList<>();
    for (Optional<IdKey> place = Optional.of(IdKey.FIRST); place.isPresent(); ) {
      IdPage page = rig.ids.page(place.get()).join().orElseThrow();
      listed.addAll(page.ids());
      place = page.next();
    }
    return listed;
  }
}
