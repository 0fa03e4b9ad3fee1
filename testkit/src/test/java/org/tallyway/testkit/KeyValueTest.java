package org.tallyway.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;
import org.tallyway.runtime.store.WriteBehind;

class KeyValueTest {
  private static final byte[] KEY = {1};

  @Test
  void theStoreInMemoryAnswersAsTheRealOneDoes(@TempDir Path directory) {
    assertSameAnswers(directory, new MemoryKeyValue(), new Random(1));
  }

  @Test
  void soDoesOneOfSeveralLayers(@TempDir Path directory) throws IOException {
    var memory = new MemoryKeyValue();
    var random = new Random(3);
    Path top = directory;
    for (int layer = 0; layer < 3; layer++) {
      assertSameAnswers(directory, memory, random);
      top = Files.createDirectory(top.resolve("newer"));
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStoreWhoseCompactionMetDamageTakesWritesOnceThatIsSetAside(@TempDir Path directory)
      throws IOException {
    Path live = directory.resolve("live");
    byte[] sound = {2};
    try (KeyValue store = RocksKeyValue.open(live)) {
      store.write(new Batch().put(KEY, new byte[10_000]).put(sound, KEY));
    }
    flipBitInTable(live);
    KeyValue refusing = RocksKeyValue.open(live);
    assertThatThrownBy(() -> flushOverlappingTables(refusing, Integer.MAX_VALUE))
        .isInstanceOf(DamagedException.class);

    refusing.setDamageAside();
    refusing.close();

    try (KeyValue store = RocksKeyValue.open(live)) {
      flushOverlappingTables(store, 50);
      store.checkpoint(directory.resolve("copy"));
    }
    try (KeyValue copy = RocksKeyValue.open(directory.resolve("copy"))) {
      assertThat(copy.hasDamageAside()).isTrue();
      assertThat(copy.get(sound)).isEqualTo(KEY);
      assertThat(copy.get(new byte[] {3})).containsExactly(49);
      assertThatThrownBy(() -> copy.get(KEY)).isInstanceOf(DamagedException.class);
      assertThatThrownBy(() -> copy.scan(KEY, sound, (_, _) -> true))
          .isInstanceOf(DamagedException.class);
      assertThatThrownBy(copy::verify).isInstanceOf(DamagedException.class);
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLoggedStoreKeepsWhatWasFlushedAndReportsDamageToIt(@TempDir Path directory)
      throws IOException {
    Path live = directory.resolve("live");
    try (KeyValue store = RocksKeyValue.openLogged(live)) {
      for (byte value = 0; value < 3; value++) {
        store.write(new Batch().put(KEY, new byte[] {value}));
        store.flush();
      }

      try (KeyValue crashed = RocksKeyValue.openLogged(copy(live, -1))) {
        assertThat(crashed.get(KEY)).containsExactly(2);
      }
      for (int checksumTypeOrContent : new int[] {0, 6, 20}) {
        Path damaged = copy(live, checksumTypeOrContent);
        assertThatThrownBy(() -> RocksKeyValue.openLogged(damaged))
            .isInstanceOf(DamagedException.class);
      }
    }
  }

  /** The files of an open store, with a bit of its log flipped unless the offset is negative. */
  private static Path copy(Path store, int offset) throws IOException {
    Path copy = Files.createDirectory(store.resolveSibling("copy" + offset));
    try (var files = Files.list(store)) {
      for (Path file : files.toList()) {
        byte[] bytes = Files.readAllBytes(file);
        if (offset >= 0 && file.toString().endsWith(".log")) {
          bytes[offset] ^= 4;
        }
        Files.write(copy.resolve(file.getFileName()), bytes);
      }
    }
    return copy;
  }

  private static void flipBitInTable(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      Path table = files.filter(file -> file.toString().endsWith(".sst")).findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(table);
      bytes[500] ^= 1;
      Files.write(table, bytes);
    }
  }

  private static void flushOverlappingTables(KeyValue store, int count) {
    for (int i = 0; i < count; i++) {
      store.write(new Batch().put(new byte[] {0}, KEY).put(new byte[] {3}, new byte[] {(byte) i}));
      store.flush();
    }
  }

  private static void assertSameAnswers(Path directory, KeyValue memory, Random random) {
    try (KeyValue real = RocksKeyValue.open(directory)) {
      for (int step = 0; step < 500; step++) {
        int first = random.nextInt(250);
        byte[] from = {(byte) first};
        byte[] to = {(byte) (first + 1 + random.nextInt(5))};
        var batch =
            new Batch()
                .put(key(random), key(random))
                .put(key(random), new byte[0])
                .delete(key(random));
        if (step % 20 == 0) {
          real.flush();
          batch.deleteRange(from, to);
        }
        real.write(batch);
        memory.write(batch);

        List<byte[]> keys = List.of(key(random), key(random));
        assertThat(real.getAll(keys).toArray()).isEqualTo(memory.getAll(keys).toArray());
        assertThat(scans(real, from, to)).isEqualTo(scans(memory, from, to));
      }
    }
  }

  @Test
  void aWriteThatIsStillWaitingIsReadAndFlushedAllTheSame() {
    var behind = new MemoryKeyValue();
    var writer = new ArrayList<Runnable>();
    var store = new WriteBehind(behind, writer::add);

    store.write(new Batch().put(KEY, new byte[] {1}));
    store.write(new Batch().put(KEY, new byte[] {2}));
    assertThat(behind.get(KEY)).isNull();
    assertThat(store.get(KEY)).containsExactly(2);

    store.write(new Batch().put(KEY, new byte[] {3}));
    store.flush();
    assertThat(behind.get(KEY)).containsExactly(3);
    store.write(new Batch().delete(KEY));
    writer.forEach(Runnable::run);
    assertThat(behind.get(KEY)).isNull();
  }

  @Test
  void aLookUpSeesTheWaitingWritesInOrderWithoutMakingThem() {
    var random = new Random(2);
    var behind = new MemoryKeyValue();
    var writer = new ArrayList<Runnable>();
    var store = new WriteBehind(behind, writer::add);
    var direct = new MemoryKeyValue();
    for (int step = 0; step < 500; step++) {
      int first = random.nextInt(250);
      var batch =
          new Batch()
              .put(new byte[] {(byte) (first + random.nextInt(6))}, key(random))
              .deleteRange(new byte[] {(byte) first}, new byte[] {(byte) (first + 2)})
              .put(new byte[] {(byte) (first + random.nextInt(6))}, key(random))
              .delete(new byte[] {(byte) random.nextInt(256)});
      store.write(batch);
      direct.write(batch);
      for (int key = 0; key < 256; key++) {
        assertThat(store.get(new byte[] {(byte) key}))
            .isEqualTo(direct.get(new byte[] {(byte) key}));
      }
    }

    writer.forEach(Runnable::run);
    byte[] unused = {1, 2, 3};
    store.write(new Batch().put(unused, KEY));
    assertThat(store.get(unused)).isEqualTo(KEY);
    assertThat(behind.get(unused)).isNull();
  }

  @Test
  void aScanSeesTheWaitingWritesInOrderWithoutMakingThem() {
    var random = new Random(4);
    var behind = new MemoryKeyValue();
    var writer = new ArrayList<Runnable>();
    var store = new WriteBehind(behind, writer::add);
    var direct = new MemoryKeyValue();
    for (int step = 0; step < 2000; step++) {
      var batch = new Batch();
      for (int change = 0; change < 6; change++) {
        int first = random.nextInt(30);
        byte[] key = {(byte) first};
        byte[] value = key(random);
        switch (random.nextInt(8)) {
          case 0 -> batch.deleteRange(key, new byte[] {(byte) (first + random.nextInt(6))});
          case 1 -> batch.delete(key);
          case 2, 3 -> batch.putLater(key, () -> value);
          default -> batch.put(key, value);
        }
      }
      store.write(batch);
      direct.write(batch);
      if (random.nextInt(4) == 0) {
        // As when the writer gets there first.
        store.flush();
      }
      byte[] from = {(byte) random.nextInt(20)};
      byte[] to = {(byte) (from[0] + random.nextInt(20))};
      int most = 1 + random.nextInt(12);
      var written = firstOf(behind, new byte[0], new byte[] {-1}, 100);

      assertThat(firstOf(store, from, to, most)).isEqualTo(firstOf(direct, from, to, most));
      assertThat(firstOf(behind, new byte[0], new byte[] {-1}, 100)).isEqualTo(written);
    }
  }

  /** What a scan in each direction sees, if it stops after so many. */
  private static List<List<String>> firstOf(KeyValue store, byte[] from, byte[] to, int most) {
    Function<List<String>, KeyValue.Visitor> into =
        seen ->
            (key, value) ->
                seen.add(Arrays.toString(key) + Arrays.toString(value)) && seen.size() < most;
    List<List<String>> both = List.of(new ArrayList<>(), new ArrayList<>());
    store.scan(from, to, into.apply(both.getFirst()));
    store.scanBackward(from, to, into.apply(both.getLast()));
    return both;
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aScanDoesNotWaitForAWriteThatIsUnderWay(@TempDir Path directory) {
    var begun = new Semaphore(0);
    var mayEnd = new Semaphore(0);
    Supplier<byte[]> slowValue =
        () -> {
          begun.release();
          mayEnd.acquireUninterruptibly();
          return KEY;
        };
    try (KeyValue behind = RocksKeyValue.open(directory);
        var writer = Executors.newSingleThreadExecutor()) {
      var store = new WriteBehind(behind, writer);
      store.write(new Batch().put(KEY, KEY).putLater(new byte[] {9}, slowValue));
      begun.acquireUninterruptibly();

      var seen = firstOf(store, KEY, new byte[] {2}, 10);
      mayEnd.release();

      assertThat(seen).containsExactly(List.of("[1][1]"), List.of("[1][1]"));
    }
  }

  @Test
  void aCheckpointHoldsWhatWasWrittenBeforeItAndNothingLater(@TempDir Path directory) {
    try (KeyValue store = RocksKeyValue.open(directory.resolve("live"))) {
      store.write(new Batch().put(KEY, new byte[] {1}));
      store.checkpoint(directory.resolve("copy"));
      store.write(new Batch().put(KEY, new byte[] {2}));
    }
    try (KeyValue copy = RocksKeyValue.open(directory.resolve("copy"));
        KeyValue reopened = RocksKeyValue.open(directory.resolve("live"))) {
      assertThat(copy.get(KEY)).containsExactly(1);
      assertThat(reopened.get(KEY)).containsExactly(2);
    }
  }

  @Test
  void aFlippedBitIsReportedAndNeverServed(@TempDir Path directory) throws IOException {
    try (KeyValue store = RocksKeyValue.open(directory)) {
      store.write(new Batch().put(KEY, new byte[1000]));
    }
    flipBitInTable(directory);
    try (KeyValue store = RocksKeyValue.open(directory)) {
      assertThatThrownBy(() -> store.get(KEY)).isInstanceOf(DamagedException.class);
      assertThatThrownBy(() -> store.getAll(List.of(new byte[] {0}, KEY)))
          .isInstanceOf(DamagedException.class);
      assertThatThrownBy(store::verify).isInstanceOf(DamagedException.class);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aManifestRecordOfTheWrongTypeIsDamageAndNotAHang(@TempDir Path directory)
      throws IOException {
    RocksKeyValue.open(directory).close();
    Path manifest = directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
    byte[] bytes = Files.readAllBytes(manifest);
    int firstLength = Byte.toUnsignedInt(bytes[4]);
    int secondType = 7 + firstLength + 6;
    bytes[secondType] ^= 4;
    Files.write(manifest, bytes);

    assertThatThrownBy(() -> RocksKeyValue.open(directory)).isInstanceOf(DamagedException.class);
  }

  @Test
  void aSimulatedCrashLosesWhatWasNotFlushed() {
    var store = new MemoryKeyValue();
    store.write(new Batch().put(KEY, new byte[] {1}));
    store.flush();
    store.write(new Batch().put(KEY, new byte[] {2}));

    assertThat(store.afterCrash().get(KEY)).containsExactly(1);
  }

  private static byte[] key(Random random) {
    byte[] key = new byte[1 + random.nextInt(2)];
    random.nextBytes(key);
    return key;
  }

  private static List<String> scans(KeyValue store, byte[] from, byte[] to) {
    var seen = new ArrayList<String>();
    KeyValue.Visitor note =
        (key, value) ->
            seen.add(HexFormat.of().formatHex(key) + "=" + HexFormat.of().formatHex(value));
    store.scan(from, to, note);
    store.scanBackward(from, to, (key, value) -> note.visit(key, value) && seen.size() % 3 != 0);
    return seen;
  }
}
