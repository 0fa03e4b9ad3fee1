package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.gateway.bank.Attempt;

/**
 * Notes in {@code attention} on transfers that the bank has called both settled and rejected. The
 * ledger keeps the first outcome, so nothing else would show the second. A note stays until a
 * person deletes it. Calls block.
 */
final class Disputes {
  private static final System.Logger LOG = System.getLogger(Disputes.class.getName());
  private static final int RETURNS_AT_ONCE = 200;

  private final Path folder;
  private final Path returns;
  private final Records records;

  Disputes(Path directory, Records records) {
    folder = directory.resolve("attention");
    returns = directory.resolve("records/returns");
    this.records = records;
  }

  /** Writes a note if the newest report on a file takes part in a contradiction. */
  void look(StatusReport newest, List<StatusReport> others) throws IOException {
    if (others.isEmpty()) {
      return;
    }
    String messageId = newest.messageId();
    List<StatusReport> all = Stream.concat(others.stream(), Stream.of(newest)).toList();
    List<String> disputed =
        records.transfersOf(messageId, all).stream()
            .filter(attempt -> TransferReports.of(all, attempt).isContradictory())
            .map(Attempt::reference)
            .toList();
    if (disputed.isEmpty()) {
      return;
    }
    Path note = Files.createDirectories(folder).resolve(messageId + ".txt");
    String text =
        """
        The bank has reported these transfers both as settled and as rejected. Its reports are in
        %s
        Ask the bank where the money is. Issue none of them anew until it says. Then delete this note.

        %s
        """
            .formatted(records.folderOf(messageId), String.join("\n", disputed));
    Files.writeString(
        note,
        text,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Marks.sync(folder);
    keepReturns(
        newest,
        records.contentsOf(messageId).stream()
            .filter(
                attempt ->
                    TransferReports.of(others, attempt)
                        .isUndoneBy(TransferReports.of(List.of(newest), attempt)))
            .toList());
    LOG.log(
        Level.WARNING,
        "The bank has both settled and rejected %s of the transfers in %s, first %s. Read %s."
            .formatted(disputed.size(), messageId, disputed.getFirst(), note));
  }

  /** How many notes no person has dealt with. */
  int count() throws IOException {
    try (Stream<Path> notes = Files.list(folder)) {
      return (int) notes.count();
    } catch (NoSuchFileException neverUsed) {
      return 0;
    }
  }

  /** The references of payments that came back, until the ledger has heard of them. */
  List<String> returns() throws IOException {
    try (Stream<Path> files = Files.list(returns)) {
      return files.limit(RETURNS_AT_ONCE).map(file -> String.valueOf(file.getFileName())).toList();
    } catch (NoSuchFileException neverUsed) {
      return List.of();
    }
  }

  void forgetReturn(String reference) throws IOException {
    Files.deleteIfExists(returns.resolve(reference));
  }

  /** The bank's code for a return that is kept, or nothing. */
  String codeOfReturn(String reference) throws IOException {
    try {
      return Files.readString(returns.resolve(reference));
    } catch (NoSuchFileException toldByAnother) {
      return "";
    }
  }

  private void keepReturns(StatusReport report, List<Attempt> undone) throws IOException {
    Files.createDirectories(returns);
    for (Attempt attempt : undone) {
      Files.writeString(returns.resolve(attempt.reference()), report.codeOf(attempt));
    }
    Marks.sync(returns);
  }
}
