package org.tallyway.watch.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.Archive;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.watch.audit.ArchiveStore;
import org.tallyway.watch.audit.LaneWatch;

/** One lane's mirror, in a directory of its own. */
final class DiskStore implements ArchiveStore, AutoCloseable {
  final ForwardFolder forward;
  private final int lane;
  private final Path directory;
  private final Path discarded;
  private final Executor background;
  private final UnaryOperator<Archive> withObjects;
  private volatile @Nullable Archive archive;

  DiskStore(int lane, Path dataDir, Executor background, UnaryOperator<Archive> withObjects) {
    this.withObjects = withObjects;
    this.lane = lane;
    forward = new ForwardFolder(lane, dataDir);
    this.background = background;
    directory = directoryOf(lane, dataDir);
    discarded = dataDir.resolve("lane-" + lane + ".discarded");
  }

  /** See {@link org.tallyway.runtime.store.BackupSnapshot.Maker}. */
  static CompletableFuture<Boolean> export(List<LaneWatch> lanes, Path target) {
    return lanes.stream()
        .map(lane -> lane.export(directoryOf(lane.archive().lane(), target)))
        .reduce(completedFuture(true), (some, next) -> some.thenCombine(next, Boolean::logicalAnd));
  }

  private static Path directoryOf(int lane, Path dataDir) {
    Path directory = dataDir.resolve("lane-" + lane);
    FileWork.orHalt("create " + directory, () -> Files.createDirectories(directory));
    return directory;
  }

  @Override
  public Archive open() {
    FileWork.orHalt("delete a damaged mirror", () -> FileTrees.delete(discarded));
    Archive opened = withObjects.apply(Archive.openMirrorOnDisk(lane, directory, background));
    archive = opened;
    return opened;
  }

  /** One rename, so that a crash cannot leave half a mirror in place. */
  @Override
  public void discard() {
    closeMirror();
    FileWork.orHalt("set a damaged mirror aside", () -> Files.move(directory, discarded));
  }

  @Override
  public void close() {
    closeMirror();
    forward.close();
  }

  private void closeMirror() {
    Archive open = archive;
    archive = null;
    if (open != null) {
      open.close();
    }
  }
}
