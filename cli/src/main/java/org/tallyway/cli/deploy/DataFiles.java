package org.tallyway.cli.deploy;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.replication.GroupMarker;

/** Lists a node's files for a backup, wherever links put them. The node may be deleting some. */
final class DataFiles extends SimpleFileVisitor<Path> {
  private final Path root;
  private final Set<String> skipped;
  private final Path backup;
  private final List<String> names = new ArrayList<>();

  private DataFiles(Path root, Set<String> skipped, Path backup) {
    this.root = root;
    this.skipped = skipped;
    this.backup = backup;
  }

  /** Their paths from the root, sorted. It refuses a backup that would lie among them. */
  static List<String> in(Path root, Set<String> skipped, Path backup) throws IOException {
    var files = new DataFiles(root, skipped, backup.toRealPath());
    Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, files);
    return files.names.stream().sorted().toList();
  }

  /** Whether it belongs to the file system, at the root of a volume, and not to a node. */
  static boolean isForeign(Path path) {
    return path.endsWith("lost+found");
  }

  @Override
  public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes)
      throws IOException {
    if (backup.startsWith(directory.toRealPath())) {
      throw new Failure(
          Exit.USAGE, backup + " is inside the node's data", "Give a directory on another disk.");
    }
    return skipped.contains(nameOf(directory)) || isForeign(directory)
        ? FileVisitResult.SKIP_SUBTREE
        : FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
    if (!attributes.isRegularFile()) {
      throw new Failure(
          Exit.REFUSED,
          file + " leads to no file or directory",
          "Mount the disk that it links to, or remove it.");
    }
    // A restored node must never take itself for the founder of a new group.
    if (!file.equals(GroupMarker.in(root)) && !skipped.contains(nameOf(file))) {
      names.add(nameOf(file));
    }
    return FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
    if (isForeign(file) || (failure instanceof NoSuchFileException && !file.equals(root))) {
      return FileVisitResult.CONTINUE;
    }
    throw failure;
  }

  private String nameOf(Path path) {
    return root.relativize(path).toString();
  }
}
