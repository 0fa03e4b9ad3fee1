package org.tallyway.archive;

import java.nio.file.Path;
import java.util.List;
import org.tallyway.archive.store.Scrubber;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.store.Stored;
import org.tallyway.archive.window.WindowStore;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/** Reads every record of an archive that is not open. */
public final class ArchiveCheck {
  private ArchiveCheck() {}

  /**
   * @return the marker of its durable point
   * @throws DamagedException at the first bad record
   */
  public static byte[] verifyOnDisk(int lane, Path path) {
    try (KeyValue index = RocksKeyValue.open(path.resolve(Archive.INDEX))) {
      return verify(lane, new DiskDirectory(path), index);
    }
  }

  /**
   * @return the marker of its durable point
   * @throws DamagedException at the first bad record
   */
  public static byte[] verify(int lane, Directory directory, KeyValue index) {
    Manifest manifest = Manifest.load(lane, index, directory);
    try (var windows =
            new WindowStore(directory, SegmentedFile.LARGE_SEGMENT_BYTES, manifest.windows());
        var mirror = new Mirror(lane, directory, manifest.mirror())) {
      new Scrubber(Stored.filesOf(List.of(windows, mirror))).check(Long.MAX_VALUE);
      CountsFiles.verify(directory, manifest.counts(), windows, index);
    }
    return manifest.marker().array();
  }
}
