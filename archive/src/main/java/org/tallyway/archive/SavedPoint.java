package org.tallyway.archive;

import java.nio.file.Path;
import org.tallyway.archive.pack.PackedMark;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/**
 * Where an archive that is not open would open.
 *
 * @param marker see {@link Archive#marker}
 */
public record SavedPoint(PackedMark packed, Bytes marker) {
  /** It changes no file, and may throw {@link DamagedException}. */
  public static SavedPoint onDisk(Path archive) {
    var none = new SavedPoint(PackedMark.NONE, Bytes.wrap(new byte[0]));
    String[] names = archive.toFile().list();
    if (names == null || names.length == 0) {
      return none;
    }
    try (KeyValue index = RocksKeyValue.openToRead(archive.resolve(Archive.INDEX))) {
      Manifest manifest =
          Manifest.in(index)
              .orElseThrow(() -> new DamagedException("The archive's index is empty."));
      return new SavedPoint(manifest.windows().packed(), manifest.marker());
    }
  }
}
