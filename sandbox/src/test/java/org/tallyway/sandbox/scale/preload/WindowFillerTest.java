package org.tallyway.sandbox.scale.preload;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.archive.Archive;
import org.tallyway.archive.OfflineArchive;
import org.tallyway.archive.pack.BlockRow;
import org.tallyway.archive.pack.PackedMark;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.window.Seal;

class WindowFillerTest {
  private static final Accounts ACCOUNTS =
      new Accounts(List.of("bank"), Map.of("bank", new BankKey(Hash.ZERO)));

  @ParameterizedTest
  @ValueSource(ints = {1, 700, 15_000, 40_960})
  void itBuildsWhatAnArchiveDoesThatTakesEveryEntry(int subjects, @TempDir Path folder)
      throws IOException {
    var history = new History(40_960, subjects);
    var tags = new Tags(Arena.ofAuto().allocate((long) subjects * Hash.BYTES, Long.BYTES));
    var log =
        new SeededLog(
            history,
            ACCOUNTS,
            AccountOrder.create(folder, ACCOUNTS, tags),
            new SeededIds(0, 1, _ -> 0));
    Hash longServing = ACCOUNTS.passbook(history.longServingAccount()).tag();
    var positions = Positions.of(history, log.window(0).getFirst());
    var counts = new SeededCounts(history, tags, longServing);
    var made = new MadeObjects(LocalFolder.withoutSyncs(folder.resolve("built-objects")), true);
    List<Seal> seals = new ArrayList<>();
    var filler = new WindowFiller(history, log, positions, made, seals::addAll);
    try (var offline = new OfflineArchive(0, Files.createDirectory(folder.resolve("built")))) {
      counts.fill(offline, filler.packedDecisions(), positions);
      filler.beginRoots(counts, Runnable::run);
      filler.beginObjects(Runnable::run);
      filler.addPacked(offline, _ -> {});
      offline.finish();
    }

    try (Archive built = open(folder, "built");
        Archive real = open(folder, "real")) {
      filler.addRecent(built);
      for (int window = 0; window < history.windows(); window++) {
        assertThat(real.append(log.window(window))).isEmpty();
        assertThat(real.closeWindow().join()).isEqualTo(seals.get(window));
        assertThat(built.sealed(window)).isEqualTo(real.sealed(window));
      }
      assertThat(counts.roots(37, 38)).containsExactly(seals.get(37).countsRoot());
      real.pack();
      real.persist(new byte[0]).join();

      PackedMark mark = real.packed().saved();
      assertThat(built.packed().saved()).isEqualTo(mark);
      assertThat(mark.objects()).isGreaterThan(5);
      for (long number = 0; number < mark.blocks(); number++) {
        BlockRow row = real.packed().block(number);
        assertThat(built.packed().block(number)).isEqualTo(row);
        assertThat(built.packed().object(row.object()))
            .isEqualTo(real.packed().object(row.object()));
      }
      assertThat(history.subjectsWithEntries()).isEqualTo(real.subjects());
      for (Hash tag : List.of(longServing, tags.get(0), tags.get(subjects / 2))) {
        assertThat(built.entry(tag, 1)).isPresent();
        for (int ordinal = 1; ordinal < 70; ordinal++) {
          assertThat(built.entry(tag, ordinal)).isEqualTo(real.entry(tag, ordinal));
        }
      }
    }
  }

  private static Archive open(Path folder, String name) throws IOException {
    return Archive.openOnDisk(0, Files.createDirectories(folder.resolve(name)), Runnable::run)
        .keepHistoryIn(
            StoredObjects.localOnly(LocalFolder.withoutSyncs(folder.resolve(name + "-objects"))),
            Runnable::run);
  }
}
