package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallyway.gateway.bank.Attempt;

/**
 * Notes in {@code unfunded} on the transfers that were refused for a fault of the payer, in the
 * rows that {@code doubts settle --list} reads. The bank is paused while there is one. Deleting a
 * note frees no payment, so losing one is safe. Calls block.
 */
final class Shortages {
  private static final System.Logger LOG = System.getLogger(Shortages.class.getName());

  /** Each of these serves for a limit on one payment, and for a limit on the account. */
  private static final Set<String> LIMITS = Set.of("AM14", "AM21", "AM23");

  private final Path folder;
  private final Path overLimit;
  private final Records records;

  Shortages(Path directory, Records records) {
    folder = directory.resolve("unfunded");
    overLimit = directory.resolve("records/over-limit");
    this.records = records;
  }

  /**
   * Adds to the file's note the transfers that its newest report is the first to refuse, and takes
   * out those that can no longer be freed.
   *
   * @param all includes the newest
   */
  void look(StatusReport newest, FileReports before, FileReports all) throws IOException {
    var refused = new ArrayList<Attempt>();
    for (Attempt attempt : all.transfers()) {
      if (all.in(newest, attempt).blamesThePayer()
          && (newest.payerSeemsBlocked()
              || !newest.rejectsAloneAndUnclearly(attempt, all.contents().size()))
          && !before.on(attempt).blamesThePayer()
          && !all.on(attempt).hasSettlement()
          && (all.contents().isEmpty() || !isOverLimitAgain(attempt, newest.codeOf(attempt)))) {
        refused.add(attempt);
      }
    }
    String name = all.messageId() + ".txt";
    Optional<String> noted = Folders.read(folder.resolve(name));
    if (refused.isEmpty() && noted.isEmpty()) {
      return;
    }
    var wanted = new HashSet<>(noted.orElse("").lines().toList());
    refused.forEach(attempt -> wanted.add(rowOf(attempt)));
    String rows =
        all.contents().stream()
            .filter(attempt -> wanted.contains(rowOf(attempt)) && all.on(attempt).isUnfunded())
            .map(attempt -> rowOf(attempt) + "\n")
            .collect(Collectors.joining());
    if (!noted.equals(Optional.of(rows))) {
      Folders.write(folder, name, rows);
    }
    if (!refused.isEmpty()) {
      LOG.log(
          Level.WARNING,
          "The bank has refused transfers in %s for a fault of the payer (%s), so its payments wait. Its reports are in %s."
              .formatted(
                  all.messageId(),
                  newest.codeOf(refused.getFirst()),
                  records.folderOf(all.messageId())));
    }
  }

  /**
   * Notes a file of one transfer whose refusal has only later turned out to be the payer's fault.
   */
  void addLone(FileReports file) throws IOException {
    if (file.contents().size() == 1) {
      Attempt only = file.contents().getFirst();
      if (file.on(only).isUnfunded() && records.rulingOn(only).isEmpty()) {
        Folders.write(folder, file.messageId() + ".txt", rowOf(only) + "\n");
      }
    }
  }

  boolean areNoted() throws IOException {
    return !Folders.names(folder, "TW*.txt").isEmpty();
  }

  /**
   * A payment that meets a limit again, after a person has seen to the account, is itself too
   * large. If the account is still at its limit, the next payment shows that.
   */
  private boolean isOverLimitAgain(Attempt attempt, String code) throws IOException {
    if (!LIMITS.contains(code)) {
      return false;
    }
    Path first = Folders.made(overLimit).resolve(attempt.reference());
    boolean again = !records.setOnce(first, attempt::numberInHex).equals(attempt.numberInHex());
    if (again) {
      LOG.log(
          Level.WARNING,
          "The bank has twice refused %s as over a limit (%s). It stays in doubt, and other payments go on."
              .formatted(attempt.reference(), code));
    }
    return again;
  }

  private static String rowOf(Attempt attempt) {
    return attempt.reference() + " " + attempt.numberInHex();
  }
}
