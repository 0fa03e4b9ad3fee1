package org.tallyway.watch.audit;

import org.tallyway.archive.Archive;
import org.tallyway.runtime.store.DamagedException;

/** Where one lane's mirror is kept. It is used on the lane's loop. */
public interface ArchiveStore {
  /** Opens the mirror, or an empty one if there is none. Throws {@link DamagedException}. */
  Archive open();

  /** Gives up a damaged mirror, closing it if it is open, so that the next one starts empty. */
  void discard();
}
