package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The released files that no gateway will send. They are listed in the directory, so that every
 * gateway calls their payments in doubt, until a person has moved or deleted them. Calls block.
 */
final class StuckFiles {
  private final Path directory;
  private final Path folder;
  private final Consumer<String> warnings;

  StuckFiles(Path directory, Consumer<String> warnings) {
    this.directory = directory;
    folder = directory.resolve("records/stuck");
    this.warnings = warnings;
  }

  /**
   * @param why follows the file's path in a sentence
   */
  void add(String messageId, Path file, String why) throws IOException {
    warnings.accept(file + " " + why);
    if (!has(messageId)) {
      Folders.write(folder, messageId, directory.relativize(file).toString());
    }
  }

  void delete(Path file, String why) throws IOException {
    Files.deleteIfExists(file);
    warnings.accept(file + " " + why);
  }

  boolean has(String messageId) throws IOException {
    return Folders.has(folder.resolve(messageId));
  }

  void remove(String messageId) throws IOException {
    Files.deleteIfExists(folder.resolve(messageId));
  }

  /** Gives those that are still there, and forgets the others. */
  List<Path> review() throws IOException {
    var files = new ArrayList<Path>();
    for (String messageId : Folders.names(folder, "TW*")) {
      Optional<Path> file =
          Folders.read(folder.resolve(messageId))
              .filter(path -> path.endsWith(messageId + ".xml"))
              .map(directory::resolve);
      if (file.isPresent() && Folders.has(file.get())) {
        files.add(file.get());
      } else {
        remove(messageId);
      }
    }
    return files;
  }
}
