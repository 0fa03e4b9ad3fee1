package org.tallyway.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedStore;
import org.tallyway.testkit.SimulatedStore.Condition;

class ReadTest {
  private static final ObjectRead<String> SOUND = new ObjectRead.Found<>("sound");

  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedStore first = new SimulatedStore("first", clock.newLoop());
  private final SimulatedStore second = new SimulatedStore("second", clock.newLoop());
  private final byte[] bytes = new byte[3_000_000];
  private final Path folder;
  private final StoredObjects objects;
  private final ObjectId id;

  ReadTest(@TempDir Path folder) {
    this.folder = folder;
    Loop loop = clock.newLoop();
    objects = new StoredObjects(LocalFolder.open(folder), loop, loop);
    objects.useStores(List.of(first, second));
    new Random(1).nextBytes(bytes);
    id = objects.add("lane-0/history/7", bytes);
    first.plant(id, bytes);
    second.plant(id, bytes);
  }

  @Test
  void aSoundLocalCopyAnswersAtOnceAndNoStoreIsAsked() {
    assertThat(begin()).isCompletedWithValue(SOUND);
    assertThat(first.gets() + second.gets()).isZero();
  }

  @Test
  void aDamagedLocalCopyAndAChangedStoreAreBothPassedOver() throws IOException {
    Files.write(objects.local().file(id), new byte[bytes.length]);
    first.damage(id.key(), 150);
    assertThat(readWithin(Duration.ofMillis(15))).isEqualTo(SOUND);
  }

  @Test
  void aSilentStoreDelaysAReadOnlyUntilTheOtherIsAskedAndIsThenAskedLast() {
    objects.local().delete(id);
    first.set(Condition.SILENT);
    assertThat(readWithin(Duration.ofMillis(200))).isEqualTo(SOUND);
    clock.runFor(Duration.ofSeconds(10));
    assertThat(readWithin(Duration.ofMillis(6))).isEqualTo(SOUND);
    assertThat(first.gets()).isOne();
  }

  @Test
  void anObjectIsUnavailableAndNotDamagedWhileAStoreThatMayHoldItIsSilent() {
    objects.local().delete(id);
    first.damage(id.key(), 150);
    second.set(Condition.SILENT);
    assertThat(readWithin(Duration.ofSeconds(6))).isInstanceOf(ObjectRead.Unavailable.class);
  }

  @Test
  void anObjectIsDamagedOrMissingOnlyOnceEveryPlaceHasAnswered() {
    objects.local().delete(id);
    first.lose(id.key());
    second.damage(id.key(), 150);
    assertThat(readWithin(Duration.ofSeconds(1))).isInstanceOf(ObjectRead.Damaged.class);
    second.lose(id.key());
    assertThat(readWithin(Duration.ofSeconds(1))).isInstanceOf(ObjectRead.Missing.class);
  }

  @Test
  void aFetchedCopyIsKeptOnlyIfItHasTheHash() {
    objects.local().delete(id);
    first.damage(id.key(), 2_500_000);
    second.damage(id.key(), 2_500_000);
    CompletableFuture<Boolean> fetched = objects.fetch(id);
    clock.runFor(Duration.ofSeconds(1));
    assertThat(fetched).isCompletedWithValue(false);
    assertThat(objects.local().has(id)).isFalse();

    first.plant(id, bytes);
    second.plant(id, bytes);
    fetched = objects.fetch(id);
    clock.runFor(Duration.ofSeconds(1));
    assertThat(fetched).isCompletedWithValue(true);
    assertThat(objects.local().file(id)).hasBinaryContent(bytes);
  }

  @Test
  void anObjectThatACrashLeftUnfinishedIsDroppedAtTheNextStart() {
    objects.local().create().write(bytes);
    LocalFolder reopened = LocalFolder.open(folder);
    assertThat(folder.resolve(LocalFolder.UNFINISHED)).doesNotExist();
    assertThat(reopened.has(id)).isTrue();
  }

  @Test
  void aNameCannotLeadOutOfTheFolder() {
    for (String name : List.of("../x", "/x", "a//b", "", "a/", "_unfinished/1")) {
      assertThatThrownBy(() -> objects.add(name, new byte[1])).hasMessageContaining("bad name");
    }
  }

  private ObjectRead<String> readWithin(Duration time) {
    CompletableFuture<ObjectRead<String>> read = begin();
    clock.runFor(time);
    return read.resultNow();
  }

  private CompletableFuture<ObjectRead<String>> begin() {
    return objects.read(
        id,
        100,
        100,
        read -> {
          if (!Arrays.equals(read, Arrays.copyOfRange(bytes, 100, 200))) {
            throw new DamagedException("other bytes");
          }
          return "sound";
        });
  }
}
