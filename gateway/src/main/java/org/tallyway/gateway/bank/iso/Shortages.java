package org.tallyway.gateway.bank.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.gateway.bank.Attempt;

/**
 * Notes in {@code unfunded} on the transfers that were refused for a fault of the payer, in the
 * rows that {@code doubts settle --list} reads. The bank is paused while there is one. Deleting a
 * note frees no payment, so losing one is safe. Calls block.
 */
final class Shortages {
  private static final System.Logger LOG = System.getLogger(Shortages.class.getName());

  private final Path folder;
  private final Records records;

  Shortages(Path directory, Records records) {
    folder = directory.resolve("unfunded");
    this.records = records;
  }

  /** Writes the file's note afresh if its newest report refuses a transfer for such a fault. */
  void look(StatusReport newest, List<StatusReport> others) throws IOException {
    String messageId = newest.messageId();
    List<StatusReport> all = Stream.concat(others.stream(), Stream.of(newest)).toList();
    Optional<Attempt> refused =
        records.transfersOf(messageId, all).stream()
            .filter(attempt -> newest.on(attempt).contains(StatusReport.Word.UNFUNDED))
            .findFirst();
    if (refused.isEmpty()) {
      return;
    }
    LOG.log(
        Level.WARNING,
        "The bank has refused transfers in %s for a fault of the payer (%s), so its payments wait. Its reports are in %s."
            .formatted(messageId, newest.codeOf(refused.get()), records.folderOf(messageId)));
    String rows =
        records.contentsOf(messageId).stream()
            .filter(attempt -> TransferReports.of(all, attempt).isUnfunded())
            .map(Shortages::rowOf)
            .collect(Collectors.joining());
    Files.write(
        Files.createDirectories(folder).resolve(messageId + ".txt"),
        rows.getBytes(UTF_8),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Marks.sync(folder);
  }

  boolean areNoted() throws IOException {
    try (Stream<Path> notes = Files.list(folder)) {
      return notes.findAny().isPresent();
    } catch (NoSuchFileException neverUsed) {
      return false;
    }
  }

  private static String rowOf(Attempt attempt) {
    return attempt.reference() + " " + attempt.numberInHex() + "\n";
  }
}
