package org.tallyway.archive;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.tallyway.archive.store.Excerpt;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.window.WindowStore;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/**
 * Opens a log's archive despite damage, with no peer's help: every replica may have met the same,
 * and the open windows must still be sealed. The counts and the index come back later, by {@link
 * CountsRepair}, the mirror follows from the board, and the rest is in the {@link Spare}. Older
 * entries that its files lack stay gaps, for a peer or a watch to fill.
 */
public final class Salvage {
  private static final System.Logger LOG = System.getLogger(Salvage.class.getName());

  /** Where an archive's index is kept. */
  public interface IndexPlace {
    /** Opens the index, or a new one. It may throw {@link DamagedException}. */
    KeyValue open();

    /** Deletes the index, which is closed. */
    void clear();

    /** A RocksDB store. It is moved aside first, so that a crash leaves no part of it in place. */
    static IndexPlace onDisk(Path index, RocksKeyValue.Memory memory) {
      Path aside = index.resolveSibling(index.getFileName() + ".damaged");
      FileWork.orHalt("delete a damaged index", () -> FileTrees.delete(aside));
      return new IndexPlace() {
        @Override
        public KeyValue open() {
          return RocksKeyValue.open(index, memory);
        }

        @Override
        public void clear() {
          FileWork.orHalt(
              "delete a damaged index",
              () -> {
                if (Files.exists(index)) {
                  Files.move(index, aside);
                  FileTrees.delete(aside);
                }
              });
        }
      };
    }
  }

  private final int lane;
  private final Directory directory;
  private final IndexPlace place;
  private final Executor background;
  private final Optional<Spare> spare;

  private Salvage(int lane, Directory directory, IndexPlace place, Executor background) {
    this.lane = lane;
    this.directory = directory;
    this.place = place;
    this.background = background;
    spare = Spare.in(directory);
  }

  /**
   * Opens or creates an archive that keeps a spare.
   *
   * @throws DamagedException if history that it needs is lost
   */
  public static Archive open(int lane, Directory directory, IndexPlace place, Executor background) {
    return new Salvage(lane, directory, place, background).open();
  }

  /** The same, for what {@link Archive#openOnDisk} opens. */
  public static Archive openOnDisk(int lane, Path path, Executor background) {
    var place = IndexPlace.onDisk(path.resolve(Archive.INDEX), RocksKeyValue.Memory.SMALL);
    return open(lane, DiskDirectory.mendingHeaders(path), place, background);
  }

  private Archive open() {
    try {
      return openAsItIs(Optional.empty());
    } catch (DamagedException damage) {
      LOG.log(Level.WARNING, "The archive is damaged, and will be mended if it can be", damage);
      return mend(Optional.of(String.valueOf(damage.getMessage())));
    }
  }

  private Archive mend(Optional<String> damage) {
    Spare point = lastPoint();
    List<Excerpt> excerpts = mendWindows(point);
    Manifest manifest = withUsableMirror(point.manifest());
    manifest = manifest.with(CountsFiles.usable(directory, manifest.counts()));
    try {
      try (KeyValue index = currentIndex()) {
        manifest.save(index);
      }
      return openAsItIs(damage);
    } catch (DamagedException inTheIndex) {
      replaceIndex(new Spare(point.number() + 1, manifest, excerpts));
      return openAsItIs(damage);
    }
  }

  private Archive openAsItIs(Optional<String> mended) {
    return Archive.open(lane, directory, currentIndex(), background, true, mended);
  }

  /** RocksDB opens without complaint at an earlier flush if the end of its manifest is lost. */
  private KeyValue currentIndex() {
    KeyValue index = place.open();
    try {
      if (Manifest.numberIn(index) < spare.map(Spare::number).orElse(0L)) {
        throw new DamagedException("The archive's index is older than its spare.");
      }
      return index;
    } catch (DamagedException damage) {
      index.close();
      throw damage;
    }
  }

  /** A crash between the two writes of a save leaves the spare one behind, which is still good. */
  private Spare lastPoint() {
    try (KeyValue index = currentIndex()) {
      long number = Manifest.numberIn(index);
      Manifest manifest = Manifest.load(lane, index, directory);
      return new Spare(number, manifest, spare.map(Spare::excerpts).orElse(List.of()));
    } catch (DamagedException damage) {
      return spare.orElseThrow(() -> damage);
    }
  }

  /** It throws before anything is given up, if nothing else would help. */
  private List<Excerpt> mendWindows(Spare point) {
    WindowStore.Mark mark = point.manifest().windows();
    try (var windows = new WindowStore(directory, SegmentedFile.LARGE_SEGMENT_BYTES, mark)) {
      point.excerpts().forEach(excerpt -> excerpt.mend(windows.files()));
      windows.spareEntries.mendFrom(mark.openAt());
      windows.checkNeededToOpen(mark);
      return windows.neededToOpen(mark);
    }
  }

  private Manifest withUsableMirror(Manifest manifest) {
    try {
      new Mirror(lane, directory, manifest.mirror()).close();
      return manifest;
    } catch (DamagedException damage) {
      return manifest.with(Mirror.Mark.EMPTY);
    }
  }

  /** The spare goes first, so that a crash in here leads to another new index. */
  private void replaceIndex(Spare point) {
    point.save(directory);
    place.clear();
    try (KeyValue index = place.open()) {
      Recount.owe(index, point.manifest().windows().sealedWindows());
      point.manifest().save(index, point.number());
    }
  }
}
