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
 * gateway calls their payments in doubt, until a person has moved them on. Whether a deleted one
 * was sent by hand, only its bank can say. Calls block.
 */
final class StuckFiles {
  private final Path directory;
  private final Path folder;
  private final Path vanished;
  private final Consumer<String> warnings;

  StuckFiles(Path directory, Consumer<String> warnings) {
    this.directory = directory;
    folder = directory.resolve("records/stuck");
    vanished = directory.resolve("records/vanished");
    this.warnings = warnings;
  }

  /**
   * @param why follows the file's path in a sentence
   */
  void add(String messageId, Path file, String why) throws IOException {
    warnings.accept(file + " " + why);
    String place = directory.relativize(file).toString();
    if (!Folders.read(folder.resolve(messageId)).equals(Optional.of(place))) {
      Folders.write(folder, messageId, place);
    }
  }

  void delete(Path file, String why) throws IOException {
    Files.deleteIfExists(file);
    warnings.accept(file + " " + why);
  }

  boolean has(String messageId) throws IOException {
    return Folders.has(folder.resolve(messageId));
  }

  /** Whether it was stuck, and then went with no sign that it left for the bank. */
  boolean hasVanished(String messageId) throws IOException {
    return Folders.has(vanished.resolve(messageId));
  }

  /** It is on its way again. */
  void remove(String messageId) throws IOException {
    Files.deleteIfExists(folder.resolve(messageId));
    Files.deleteIfExists(vanished.resolve(messageId));
  }

  /** Gives those that are still there, and takes the others off the list. */
  List<Path> review() throws IOException {
    var files = new ArrayList<Path>();
    for (String messageId : Folders.names(folder, "TW*")) {
      Optional<Path> file =
          Folders.read(folder.resolve(messageId))
              .filter(path -> path.endsWith(messageId + ".xml"))
              .map(directory::resolve);
      if (file.isPresent() && Folders.has(file.get())) {
        files.add(file.get());
      } else if (liesIn(Share.READY, messageId) || liesIn(Share.OUTBOX, messageId)) {
        remove(messageId);
      } else if (has(messageId)) {
        Folders.write(vanished, messageId, "");
        Files.deleteIfExists(folder.resolve(messageId));
      }
    }
    return files;
  }

  /** A person may have renamed it. */
  private boolean liesIn(String name, String messageId) throws IOException {
    for (Path file : Folders.files(directory.resolve(name), "*.xml")) {
      if (Folders.read(file).filter(text -> text.contains(">" + messageId + "<")).isPresent()) {
        return true;
      }
    }
    return false;
  }
}
