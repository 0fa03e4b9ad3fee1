package org.tallyway.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The file by which {@code init} lets a node begin a brand-new group's log. Without it, an empty
 * directory is a lost disk, and the node waits to be filled by its group.
 */
public final class GroupMarker {
  private static final String FILE = "NEW_GROUP";

  private GroupMarker() {}

  /** Marks a founder's data directory, creating it if need be. Only ever call this at init. */
  public static void write(Path dataDir) {
    try {
      Files.write(Files.createDirectories(dataDir).resolve(FILE), new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Path in(Path dataDir) {
    return dataDir.resolve(FILE);
  }
}
