package org.tallyway.cli.deploy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallyway.archive.SavedPoint;
import org.tallyway.archive.journal.PackedPieces;
import org.tallyway.archive.pack.PackedWindows;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.log.store.LaneObjects;
import org.tallyway.log.store.LaneStore;
import org.tallyway.objects.CopiedFolder;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.S3Store;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.ObjectId;

/** Checks that a backup has, or leaves to the node's stores, each object that its state names. */
final class BackupObjects {
  private static final Pattern WATCH_FOLDER = Pattern.compile("(lane|journal)-(\\d+)");

  private final Path data;
  private final Path scratch;

  private BackupObjects(Path data) {
    this.data = data;
    scratch = data.resolveSibling("lists");
  }

  /**
   * @param data the backup's copy of the data directory, which stays as it is
   */
  static void requireAll(NodeConfig config, Path data) throws IOException {
    List<String> silent = new ArrayList<>();
    List<ObjectId> lacking =
        new CopiedFolder(data.resolve(LocalFolder.NAME))
            .lacking(new BackupObjects(data).named(config), S3Store::new, silent::add);
    if (!lacking.isEmpty()) {
      throw new Failure(
          Exit.REFUSED,
          "%s lacks %s objects that no store confirms, such as %s"
              .formatted(config.name(), lacking.size(), lacking.getFirst().name()),
          silent.isEmpty()
              ? "Let the node run until it has fetched them, or back up another node."
              : "Give this command the node's credentials, and try again. "
                  + String.join("; ", silent));
    }
  }

  private List<ObjectId> named(NodeConfig config) throws IOException {
    try {
      return switch (config.role()) {
        case LOG -> ofReplica(config.group());
        case WATCH -> ofWatch();
        default -> List.of();
      };
    } catch (DamagedException | InvalidException damage) {
      throw new Failure(
          Exit.REFUSED,
          config.name() + " has a damaged list of objects: " + damage.getMessage(),
          "Let the node run until it has mended itself, or back up another node.");
    } finally {
      FileTrees.delete(scratch);
    }
  }

  private List<ObjectId> ofReplica(int lane) throws IOException {
    Path state = new StateDirectories(data).live();
    Path archive = state.resolve(LaneStore.ARCHIVE);
    SavedPoint point = SavedPoint.onDisk(archive);
    List<ObjectId> named =
        new ArrayList<>(
            PackedWindows.listedIn(lane, new DiskDirectory(listIn(archive)), point.packed()));
    named.addAll(LaneObjects.ofIndex(state, point));
    return named;
  }

  private List<ObjectId> ofWatch() throws IOException {
    List<ObjectId> named = new ArrayList<>();
    for (String name : namesIn(data)) {
      Matcher folder = WATCH_FOLDER.matcher(name);
      if (folder.matches()) {
        int lane = Integer.parseInt(folder.group(2));
        Path list = listIn(data.resolve(name));
        named.addAll(
            folder.group(1).equals("journal")
                ? PackedPieces.listedIn(lane, list)
                : PackedWindows.listedIn(
                    lane, new DiskDirectory(list), SavedPoint.onDisk(data.resolve(name)).packed()));
      }
    }
    return named;
  }

  /** A copy of a folder's list of objects, since opening a list may cut it short. */
  private Path listIn(Path folder) throws IOException {
    Path copy = Files.createDirectories(scratch.resolve(folder.getFileName()));
    for (String name : namesIn(folder)) {
      if (name.startsWith(PackedWindows.LIST)) {
        Files.copy(folder.resolve(name), copy.resolve(name));
      }
    }
    return copy;
  }

  private static List<String> namesIn(Path folder) {
    return List.of(Objects.requireNonNullElse(folder.toFile().list(), new String[0]));
  }
}
