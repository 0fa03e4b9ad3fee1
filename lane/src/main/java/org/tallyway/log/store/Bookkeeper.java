package org.tallyway.log.store;

import java.util.List;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.Halt;

/** Numbers entries and writes them into one archive. Every replica's must do the same. */
public interface Bookkeeper {
  /** The ordinal of the entry with this tag and commitment. Called on the replica's loop. */
  long ordinal(long window, Hash tag, Hash commitment);

  /** Called on the archive's writing thread. */
  void append(List<RawEntry> entries);

  /**
   * Counts each tag's entries, and halts rather than seal one that the archive counts otherwise.
   */
  static Bookkeeper of(Archive archive) {
    return new Bookkeeper() {
      @Override
      public long ordinal(long window, Hash tag, Hash commitment) {
        return archive.ordinals().next(window, tag);
      }

      @Override
      public void append(List<RawEntry> entries) {
        Halt.check(archive.append(entries).isEmpty(), "an entry carries its tag's next ordinal");
      }
    };
  }
}
