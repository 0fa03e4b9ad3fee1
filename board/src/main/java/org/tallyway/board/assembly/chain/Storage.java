package org.tallyway.board.assembly.chain;

import java.nio.file.Path;
import org.tallyway.replication.world.Disk;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.KeyValue;

/** Where a board node keeps things. */
public interface Storage {
  /** Opens or creates the store in a directory. */
  KeyValue open(Path directory);

  /** Fills an empty directory so that {@link #open} finds a copy of the store there. */
  void export(KeyValue store, Path directory);

  /** Opens or creates a directory of record files. */
  Directory files(Path directory);

  Disk disk();

  /** Whether more can be put there without taking the room that the board's own state needs. */
  default boolean hasRoomIn(Path directory) {
    return true;
  }
}
