package org.tallyway.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;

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

  /** Moves a founder's marker from where init and packs put it to the data directory in use. */
  public static void fetch(NodeConfig node) throws IOException {
    PartyDirectory files = node.files();
    for (Path base : List.of(files.root(), files.state())) {
      Path usual = in(base.resolve(PartyDirectory.usualDataDir(node.name())));
      if (Files.exists(usual)) {
        PrivateFiles.createDirectory(node.dataDir());
        move(usual, in(node.dataDir()));
      }
    }
  }

  /** Moving a file onto itself does nothing. */
  private static void move(Path marker, Path to) throws IOException {
    try {
      Files.move(marker, to, StandardCopyOption.REPLACE_EXISTING);
    } catch (FileSystemException readOnly) {
      throw new ConfigException(
          marker,
          "it cannot be moved, and left there it would let a lost disk begin the group again",
          "Move the pack's data folder into " + PartyDirectory.STATE_VARIABLE + ".");
    }
  }

  public static Path in(Path dataDir) {
    return dataDir.resolve(FILE);
  }
}
