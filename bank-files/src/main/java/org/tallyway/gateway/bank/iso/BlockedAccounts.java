package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Refusals;

/**
 * The payments that the bank has refused in a row for an account, or each in a file of its own,
 * without saying whose fault it is. A bank may tell of each in a report of its own, so no one
 * report shows that the account is the payer's. Calls block.
 */
record BlockedAccounts(Path folder) {
  /** A bank that never reports a settlement would otherwise keep a row going for ever. */
  private static final Duration LONGEST_ROW = Duration.ofDays(1);

  /** Takes a new report, and says whether the accounts that it blames are probably the payer's. */
  boolean showPayers(StatusReport report, FileReports before) throws IOException {
    if (before.reports().stream().anyMatch(report::isCopyOf)) {
      return before.reports().stream()
          .anyMatch(old -> old.isCopyOf(report) && old.payerSeemsBlocked());
    }
    List<Attempt> all = before.contents();
    List<Attempt> refused =
        all.stream()
            .filter(
                each ->
                    report.rejectsFor(Reasons::nameEitherAccount, each, all.size())
                        || report.rejectsAloneAndUnclearly(each, all.size()))
            .toList();
    if (before.letsSomeThrough(report)) {
      forgetBefore(Instant.MAX);
      return false;
    }
    if (refused.isEmpty()) {
      return false;
    }
    // A report counts once, since one that lists several is judged by itself.
    Path newest = Folders.write(folder, refused.getFirst().reference(), report.messageId());
    forgetBefore(Files.getLastModifiedTime(newest).toInstant().minus(LONGEST_ROW));
    return Folders.names(folder, "TW*").size() >= Refusals.PAYEES_TO_DOUBT;
  }

  /** The files of the present row. An older release named none, which gives empty text. */
  List<String> files() throws IOException {
    List<String> files = new ArrayList<>();
    for (String name : Folders.names(folder, "TW*")) {
      Folders.read(folder.resolve(name)).ifPresent(files::add);
    }
    return files;
  }

  private void forgetBefore(Instant time) throws IOException {
    for (String name : Folders.names(folder, "TW*")) {
      Path entry = folder.resolve(name);
      // One that another gateway has just deleted has the time zero.
      if (Instant.ofEpochMilli(entry.toFile().lastModified()).isBefore(time)) {
        Files.deleteIfExists(entry);
      }
    }
  }
}
