package org.tallyway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.archive.Archive;
import org.tallyway.archive.Salvage;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.IdSizes;
import org.tallyway.log.ids.IdWorld;
import org.tallyway.log.ids.Placement;
import org.tallyway.log.store.Bookkeeper;
import org.tallyway.log.store.LaneStore;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.RocksKeyValue;

/** On a real disk, since a window is a million decisions. */
class FullWindowTest {
  private static final int COMMAND = 4096;
  private static final Body BODY =
      new Body(Hash.ZERO, Bytes.wrap(new byte[Body.SALT_BYTES]), Bytes.wrap(new byte[1]));

  private final SplittableRandom random = new SplittableRandom(1);
  private long index;

  @Test
  void aCommandThatFillsItsWindowGoesOnInTheNextAndSurvivesAnExport(@TempDir Path directory)
      throws IOException {
    LaneMachine machine = open(directory.resolve("first"));
    machine.apply(++index, new Command.BeginJournal(Hash.ZERO).toBytes());
    machine.apply(
        ++index, new Command.Steer(List.of(window(0), window(1)), 0, Grant.NONE).toBytes());
    issue(machine, drafts(COMMAND - 3));
    for (int i = 1; i < Windows.SIZE / COMMAND; i++) {
      issue(machine, drafts(COMMAND));
    }
    List<Draft> straddling = drafts(5);

    assertThat(issue(machine, straddling).stream().map(FullWindowTest::slot))
        .containsExactly(
            Windows.SIZE - 3L,
            Windows.SIZE - 2L,
            Windows.SIZE - 1L,
            1L * Windows.SIZE,
            Windows.SIZE + 1L);
    machine.export(Files.createDirectory(directory.resolve("copy"))).join();
    machine.close();

    LaneMachine copy = open(directory.resolve("copy"));
    assertThat(copy.appliedIndex()).isEqualTo(index);
    assertThat(copy.schedule().closed()).isEqualTo(1);
    assertThat(copy.store().seals(0).getFirst().used()).isEqualTo(Windows.SIZE);
    assertThat(
            copy.store().ids().statesOf(List.of(straddling.getLast().id()), Long.MAX_VALUE).join())
        .contains(List.of(new Placement(Windows.SIZE, 2, 1)));
    assertThat(copy.apply(++index, new Command.Issue(0, 0, straddling).toBytes()))
        .containsOnly(Fate.Passed.OVER);
    assertThat(slot(issue(copy, drafts(1)).getFirst())).isEqualTo(Windows.SIZE + 2);
    copy.close();
  }

  @Test
  void anIdIndexThatIsOlderThanItsArchiveOrMissingIsDamage(@TempDir Path directory)
      throws IOException {
    LaneMachine machine = open(directory.resolve("live"));
    machine.apply(++index, new Command.BeginJournal(Hash.ZERO).toBytes());
    machine.apply(++index, new Command.Steer(List.of(window(0)), 0, Grant.NONE).toBytes());
    for (String copy : List.of("early", "late")) {
      issue(machine, drafts(1));
      machine.export(Files.createDirectory(directory.resolve(copy))).join();
    }
    machine.close();
    Path late = directory.resolve("late");

    FileTrees.delete(late.resolve(LaneStore.IDS));
    assertThatItsIdsAreNotUsed(open(late));

    FileTrees.delete(late.resolve(LaneStore.IDS));
    Files.move(directory.resolve("early").resolve(LaneStore.IDS), late.resolve(LaneStore.IDS));
    assertThatItsIdsAreNotUsed(open(late));
  }

  private static void assertThatItsIdsAreNotUsed(LaneMachine machine) {
    assertThat(machine.store().isImpaired()).isTrue();
    assertThat(machine.store().ids().statesOf(List.of(new IdKey(1, 2)), Long.MAX_VALUE).join())
        .isEmpty();
    assertThat(
            machine
                .store()
                .ids()
                .sift(List.of(new IdKey(1, 2)), Runnable::run)
                .join()
                .suspects()
                .get(0))
        .isTrue();
    machine.store().giveUpIfImpaired();
    assertThat(machine.persist()).isCompletedExceptionally();
    machine.close();
  }

  private static LaneMachine open(Path directory) {
    var store =
        new LaneStore(
            Salvage.IndexPlace.onDisk(directory.resolve(LaneStore.IDS), RocksKeyValue.Memory.SMALL),
            new IdWorld(
                0,
                IdSizes.USUAL,
                new DiskDirectory(directory.resolve(LaneStore.FINGERPRINTS)),
                StoredObjects.localOnly(
                    LocalFolder.open(directory.resolveSibling(LocalFolder.NAME))),
                Runnable::run),
            new DiskDirectory(directory.resolve(LaneStore.JOURNAL)),
            sealers -> Archive.openOnDisk(0, directory.resolve(LaneStore.ARCHIVE), sealers),
            Bookkeeper::of,
            new LaneStore.Writers(
                Runnable::run, Runnable::run, Runnable::run, Runnable::run, Runnable::run));
    return new LaneMachine(store, COMMAND, 1, List::of);
  }

  private List<Fate> issue(LaneMachine machine, List<Draft> fresh) {
    long lookedBelow = machine.store().ids().completeBelow();
    return machine.apply(++index, new Command.Issue(0, lookedBelow, fresh).toBytes());
  }

  private List<Draft> drafts(int count) {
    return Stream.generate(
            () -> new Draft(IdKey.of(Hash.random(random)), Hash.ZERO, Hash.ZERO, BODY))
        .limit(count)
        .toList();
  }

  private ReservedWindow window(long number) {
    return new ReservedWindow(
        0, number, Hash.ZERO, SigningKey.generate(random).publicKey(), 1, 0, 0);
  }

  private static long slot(Fate fate) {
    var placed = (Fate.Placed) fate;
    return placed.batch().leaf(placed.position()).slot();
  }
}
