package org.tallyway.cli.doubts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.store.DiskAppendFile;

/**
 * Where a bank's files lie between their fetch and their upload. One that outlasts its run is a
 * <em>leftover</em>: it may have reached the bank, so nothing offers it again.
 */
record SendingFolder(Path folder) {
  private static final String LOCK = ".lock";
  private static final String PART = ".fetching";
  private static final String XML = ".xml";
  private static final String MAYBE_SENT = ".maybe-sent";
  private static final Pattern FILE = Pattern.compile("TW[0-9A-Z-]+\\.xml");

  SendingLock lock() throws IOException {
    return SendingLock.take(Files.createDirectories(folder).resolve(LOCK));
  }

  /** Makes no lock's file, which a transport that empties the folder would give the bank. */
  @Nullable SendingLock lockIfSentFrom() throws IOException {
    return Files.exists(folder.resolve(LOCK)) ? lock() : null;
  }

  /** Gives the leftovers' message ids. Each gets a name that a loop over *.xml passes by. */
  List<String> setLeftoversAside() throws IOException {
    for (String name : names()) {
      if (FILE.matcher(name).matches()) {
        Files.move(
            folder.resolve(name),
            folder.resolve(name + MAYBE_SENT),
            StandardCopyOption.ATOMIC_MOVE);
        DiskAppendFile.syncDirectory(folder);
      }
    }
    return names().stream()
        .filter(name -> name.endsWith(XML + MAYBE_SENT))
        .map(name -> name.substring(0, name.length() - (XML + MAYBE_SENT).length()))
        .toList();
  }

  Path fileOf(String messageId) {
    return folder.resolve(messageId + XML);
  }

  Path leftover(String messageId) {
    return folder.resolve(messageId + XML + MAYBE_SENT);
  }

  boolean isEmpty() throws IOException {
    return names().stream().allMatch(LOCK::equals);
  }

  /** A file that cannot be saved is lost, so this must pass before any is fetched. */
  void requireWritable() throws IOException {
    Files.delete(Files.write(folder.resolve(PART), new byte[0]));
  }

  Path save(String messageId, String xml) throws IOException {
    Path part = folder.resolve(PART);
    Path file = fileOf(messageId);
    Files.write(part, xml.getBytes(UTF_8), StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
    DiskAppendFile.syncDirectory(folder);
    return file;
  }

  /** The program may have moved it away itself. */
  void delete(Path file) throws IOException {
    Files.deleteIfExists(file);
    DiskAppendFile.syncDirectory(folder);
  }

  private List<String> names() throws IOException {
    try (Stream<Path> there = Files.list(Files.createDirectories(folder))) {
      return there.map(file -> String.valueOf(file.getFileName())).sorted().toList();
    }
  }
}
