package org.tallyway.archive;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.tallyway.archive.counts.CountsMap;
import org.tallyway.archive.counts.Latest;
import org.tallyway.archive.counts.UndoLog;
import org.tallyway.archive.pack.BlockRow;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.window.WindowStore;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.Seal;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.RocksKeyValue;

/**
 * Lays down an archive whose windows are all in objects, for a program that builds a long history
 * on many cores. One thread may add objects while another adds accounts. Nothing is checked but the
 * last counts root.
 */
public final class OfflineArchive implements AutoCloseable {
  private final KeyValue index;
  private final Manifest empty;
  private final WindowStore windows;
  private final CountsMap counts;
  private WindowStore.Mark mark = WindowStore.Mark.EMPTY;

  /** {@link Archive#openOnDisk} opens the result. */
  public OfflineArchive(int lane, Path path) {
    var directory = new DiskDirectory(path);
    index = RocksKeyValue.open(path.resolve(Archive.INDEX));
    empty = Manifest.load(lane, index, directory);
    windows = new WindowStore(directory, SegmentedFile.LARGE_SEGMENT_BYTES, mark);
    counts = CountsFiles.open(directory, empty.counts(), windows, UndoLog.none(index));
  }

  /** See {@link WindowStore#adopt}. */
  public void addObject(ObjectId object, List<BlockRow> blocks, List<Seal> seals, long entriesEnd) {
    mark = windows.adopt(object, blocks, seals, entriesEnd);
  }

  /** Adds accounts as they stand after the last object. Runs of neighbouring tags are quickest. */
  public void addAccounts(Map<Hash, Latest> accounts, Batch anchors) {
    counts.fill(accounts);
    index.write(anchors);
  }

  public void finish() {
    Halt.check(
        mark.sealedWindows() == 0
            || counts.root().equals(windows.sealed(mark.sealedWindows() - 1).countsRoot()),
        "the accounts give the last window's counts root");
    var manifest =
        new Manifest(empty.lane(), mark, counts.save(true), empty.mirror(), empty.marker());
    windows.sync();
    counts.sync();
    manifest.save(index);
  }

  @Override
  public void close() {
    counts.close();
    windows.close();
    index.close();
  }
}
