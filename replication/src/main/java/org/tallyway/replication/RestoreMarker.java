package org.tallyway.replication;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.tallyway.runtime.store.FileWork;

/**
 * The file that {@code restore} leaves in a lane's data directory, until the replica has caught up.
 * A disk that is known to be old stands in for no absent voter. Used on the loop.
 */
public final class RestoreMarker {
  public static final String FILE = "RESTORED";

  private final Path file;
  private final Executor disk;
  private boolean there;

  public RestoreMarker(Path dataDir, Executor disk) {
    this.disk = disk;
    file = dataDir.resolve(FILE);
    there = Files.exists(file);
  }

  public boolean isThere() {
    return there;
  }

  /** For when the disk holds all that this node may ever have confirmed. */
  public void clear() {
    if (there) {
      there = false;
      disk.execute(() -> FileWork.orHalt("delete " + file, () -> Files.deleteIfExists(file)));
    }
  }
}
