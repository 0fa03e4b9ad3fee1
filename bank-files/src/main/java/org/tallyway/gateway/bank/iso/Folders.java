package org.tallyway.gateway.bank.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The gateways' own folders, each of which is made when it is first needed. Calls block. */
final class Folders {
  private Folders() {}

  /** The names in a folder that fit a glob, in order. Only for names that gateways have given. */
  static List<String> names(Path folder, String glob) throws IOException {
    return files(folder, glob).stream().map(file -> String.valueOf(file.getFileName())).toList();
  }

  /** The same as paths, which unlike text keep a name's bytes that are not UTF-8. */
  static List<Path> files(Path folder, String glob) throws IOException {
    var found = new ArrayList<Path>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
      files.forEach(found::add);
    } catch (NoSuchFileException neverUsed) {
      return List.of();
    } catch (DirectoryIteratorException failure) {
      throw new IOException(failure);
    }
    found.sort(null);
    return found;
  }

  /** False only if it is certainly not there. */
  static boolean has(Path file) throws IOException {
    try {
      Files.readAttributes(file, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException absent) {
      return false;
    }
  }

  static Optional<String> read(Path file) throws IOException {
    try {
      return Optional.of(new String(Files.readAllBytes(file), UTF_8));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }

  /** Durably writes a file afresh. */
  static Path write(Path folder, String name, String text) throws IOException {
    Path file =
        Files.writeString(
            made(folder).resolve(name),
            text,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.SYNC);
    Marks.sync(folder);
    return file;
  }

  /** Never creates the parent: if that is gone, it is out of sight, not empty. */
  static Path made(Path folder) throws IOException {
    try {
      Files.createDirectory(folder);
      Marks.sync(folder.resolve(".."));
    } catch (FileAlreadyExistsException madeEarlier) {
      // It is made once.
    }
    return folder;
  }
}
