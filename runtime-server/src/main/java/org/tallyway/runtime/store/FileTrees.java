package org.tallyway.runtime.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Work on a directory with everything in it. */
public final class FileTrees {
  private FileTrees() {}

  /** Deletes the tree, if there is one. Links are removed, never followed. */
  public static void delete(Path root) throws IOException {
    if (Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
      for (Path path : list(root).reversed()) {
        Files.delete(path);
      }
    }
  }

  /**
   * A directory and everything below it, each parent before its children. Links are followed, and
   * one that leads nowhere is listed as it is.
   */
  public static List<Path> walk(Path root) throws IOException {
    return list(root, FileVisitOption.FOLLOW_LINKS);
  }

  private static List<Path> list(Path root, FileVisitOption... options) throws IOException {
    try (Stream<Path> paths = Files.walk(root, options)) {
      return paths.sorted().toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
