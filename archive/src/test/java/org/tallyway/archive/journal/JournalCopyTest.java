package org.tallyway.archive.journal;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.archive.serve.HistoryApi;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryFolders;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedStore;

class JournalCopyTest {
  private static final SigningKey KEY = new SigningKey(new Hash(1, 2, 3, 4));
  private static final int HELD = 200;
  private static final List<JournalPiece> JOURNAL =
      IntStream.range(0, 260).mapToObj(number -> piece(number, number % 17)).toList();

  private final SimulatedClock clock = new SimulatedClock();
  private final MemoryDirectory directory = new MemoryDirectory();
  private List<JournalPiece> offered = JOURNAL.subList(0, HELD);
  private final LocalFolder folder = LocalFolder.withoutSyncs(MemoryFolders.create());
  private PackedPieces.Home home = new PackedPieces.Home(StoredObjects.localOnly(folder));
  private JournalCopy copy = open();

  @BeforeEach
  void runForSomeMinutes() {
    clock.runFor(Duration.ofMinutes(5));
  }

  @Test
  void oneBadPieceCostsNoOtherThoughARestoredNodeOffersTheFirst() {
    damagePiece(100);
    offered = JOURNAL.subList(0, 30);
    assertThat(missing()).contains(100);

    runForSomeMinutes();

    assertThat(missing()).containsExactly(100);
    assertThat(copy.pieces(JOURNAL.get(100).name(), 5)).isEmpty();
    assertThat(copy.pieces(JOURNAL.get(98).name(), 5)).contains(JOURNAL.subList(98, 100));
  }

  @Test
  void damageThatNobodyReadsIsMendedWhileALogNodeStillHasThePiece() {
    damagePiece(100);

    runForSomeMinutes();
    offered = List.of();

    assertThat(missing()).isEmpty();
  }

  @Test
  void aPieceThatNobodyHasStopsNeitherCopyingNorOtherRepairs() {
    damagePiece(10);
    damagePiece(100);
    offered = JOURNAL.subList(50, JOURNAL.size());

    runForSomeMinutes();

    assertThat(missing()).containsExactly(10);
    assertThat(holds(JOURNAL.getLast())).isTrue();
  }

  @Test
  void aRestartMakesLostRowsAgainFromThePieces() {
    offered = List.of();
    copy.close();
    directory.open("pieces").truncate(rowAt(150) + 3);
    directory.open("pieces").damage(rowAt(140));

    copy = open();

    assertThat(missing()).isEmpty();
  }

  @Test
  void aLongerPieceOfAnotherHistoryIsNotWrittenOverItsNeighbour() {
    damagePiece(100);
    directory.open("pieces").damage(rowAt(100));
    offered = List.of(piece(100, 40));
    runForSomeMinutes();

    offered = JOURNAL.subList(0, 101);
    runForSomeMinutes();

    assertThat(missing()).isEmpty();
  }

  @Test
  void anUnsealedWindowWithABadEndFollowsTheLanesNewAccountOfIt() {
    damagePiece(HELD - 1);
    offered = new ArrayList<>(JOURNAL);
    offered.set(HELD - 2, piece(HELD - 2, 40));

    runForSomeMinutes();

    assertThat(offered).allMatch(this::holds);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void anyMixOfBadRowsBadPiecesAndALostEndIsMended(long seed) {
    var random = new SplittableRandom(seed);
    copy.close();
    random.ints(0, HELD).distinct().limit(60).forEach(this::damagePiece);
    random
        .ints(0, HELD)
        .distinct()
        .limit(60)
        .forEach(n -> directory.open("pieces").damage(rowAt(n)));
    directory.open("journal-0000000000000000.seg").truncate(random.nextLong(pieceAt(HELD)));

    copy = open();
    runForSomeMinutes();

    assertThat(missing()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oldWindowsMoveIntoObjectsAndAreServedFromThere(boolean rowsAreLost) {
    packSome(StoredObjects.localOnly(folder));
    copy.close();
    if (rowsAreLost) {
      directory.delete("pieces");
    }

    copy = open();
    offered = JOURNAL.subList(HELD, JOURNAL.size());
    runForSomeMinutes();

    assertThat(directory.names()).doesNotContain("journal-0000000000000000.seg");
    assertThat(JOURNAL).allMatch(this::holds);
  }

  @Test
  void aPieceWhoseStoreIsDownIsUnavailableAndNotDenied() throws IOException {
    var loop = clock.newLoop();
    var store = new SimulatedStore("store", loop);
    var objects = new StoredObjects(folder, loop, loop);
    objects.useStores(List.of(store));
    packSome(objects);
    ObjectId first = new PackedPieces(0, directory, home).at(0).orElseThrow();
    store.plant(first, Files.readAllBytes(folder.file(first)));
    folder.delete(first);

    for (var condition : List.of(SimulatedStore.Condition.DOWN, SimulatedStore.Condition.WELL)) {
      store.set(condition);
      assertThat(copy.pieces(JOURNAL.getFirst().name(), 1)).isEmpty();
      runForSomeMinutes();
    }

    assertThat(holds(JOURNAL.getFirst())).isTrue();
  }

  @Test
  void aBackupOfARunningCopyHasEveryPieceThoughTheCopyGoesOnPacking(@TempDir Path disk) {
    copy.close();
    home = new PackedPieces.Home(StoredObjects.localOnly(folder), 2 << 10);
    copy = open(new DiskDirectory(disk.resolve("live")));
    runForSomeMinutes();

    assertThat(copy.export(disk.resolve("backup"))).isTrue();
    offered = JOURNAL;
    runForSomeMinutes();
    copy.close();
    offered = List.of();
    copy = open(new DiskDirectory(disk.resolve("backup")));

    assertThat(missing()).isEmpty();
    copy.close();
  }

  private void packSome(StoredObjects objects) {
    copy.close();
    home = new PackedPieces.Home(objects, 1 << 10);
    copy = open();
    for (int held = HELD; held < 250; held++) {
      offered = JOURNAL.subList(0, held);
      clock.runFor(Duration.ofSeconds(1));
    }
  }

  private List<Integer> missing() {
    return IntStream.range(0, HELD).filter(number -> !holds(JOURNAL.get(number))).boxed().toList();
  }

  private boolean holds(JournalPiece piece) {
    return copy.pieces(piece.name(), 1).equals(Optional.of(List.of(piece)));
  }

  private void damagePiece(int number) {
    directory.open("journal-0000000000000000.seg").damage(pieceAt(number) + 20);
  }

  private static long pieceAt(int number) {
    return JOURNAL.stream()
        .limit(number)
        .mapToLong(p -> SegmentedFile.span(p.toBytes().length))
        .sum();
  }

  private static long rowAt(long number) {
    return number * SegmentedFile.span(PieceRow.BYTES);
  }

  private static JournalPiece piece(int number, int textBytes) {
    var name = new JournalPiece.Name(number / 3, number % 3);
    return JournalPiece.encrypt(name, number % 3 == 2, new byte[1 + textBytes], KEY, Hash.ZERO);
  }

  private JournalCopy open() {
    return open(directory);
  }

  private JournalCopy open(Directory files) {
    var loop = clock.newLoop();
    return new JournalCopy(
        new JournalCopy.World(
            0, loop, loop, files, home, () -> List.of(new LogNode()), () -> 1000));
  }

  private final class LogNode implements HistoryApi {
    @Override
    public CompletableFuture<Optional<List<JournalPiece>>> pieces(
        int lane, JournalPiece.Name from, int limit) {
      return completedFuture(
          Optional.of(
              offered.stream().filter(p -> p.name().compareTo(from) >= 0).limit(limit).toList()));
    }

    @Override
    public CompletableFuture<Optional<List<Bytes>>> records(int lane, long slot) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Optional<List<Hash>>> path(WindowRecord window, int index) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Optional<List<RawEntry>>> entries(
        WindowRecord window, int firstIndex, int limit) {
      throw new UnsupportedOperationException();
    }
  }
}
