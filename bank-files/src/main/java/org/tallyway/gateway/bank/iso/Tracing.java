package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;

/**
 * Follows attempts to their files and the reports on those. One serves one enquiry, and reads each
 * file's reports once, though a thousand parts may share them. Calls block.
 */
final class Tracing {
  /**
   * What the directory knows of one attempt.
   *
   * @param files the file that it was drafted in, and then each released one that took it on
   * @param unlessReported how far it has come
   */
  record Trace(Attempt attempt, List<FileReports> files, BankAnswer unlessReported) {
    BankAnswer answer() {
      TransferReports said =
          files.stream()
              .map(file -> file.on(attempt))
              .reduce(new TransferReports(Set.of()), TransferReports::and);
      if (files.stream().anyMatch(file -> !file.damaged().isEmpty())) {
        return BankAnswer.DISPUTED;
      }
      if (said.isUnfunded()) {
        return BankAnswer.UNFUNDED;
      }
      return said.outcome()
          .orElse(
              said.hasRejection() || said.hasSettlement() ? BankAnswer.DISPUTED : unlessReported);
    }

    /** The file that has all reports on it, if none is damaged. */
    Optional<FileReports> soleFileWithReports() {
      List<FileReports> reported =
          files.stream().filter(file -> !file.reports().isEmpty()).toList();
      return reported.size() == 1 && files.stream().allMatch(file -> file.damaged().isEmpty())
          ? Optional.of(reported.getFirst())
          : Optional.empty();
    }

    /** Whether it went in a file of which the bank has said nothing at all. */
    boolean isUnheardOf() {
      return unlessReported != BankAnswer.NOT_SEEN
          && files.stream().allMatch(file -> file.reports().isEmpty());
    }

    boolean wasAccepted() {
      return files.stream().map(file -> file.on(attempt)).anyMatch(said -> said.isAcceptance(said));
    }

    Optional<Reasons> fault() {
      return files.stream()
          .flatMap(file -> file.reports().stream())
          .flatMap(report -> report.faultOf(attempt).stream())
          .findFirst();
    }
  }

  /** How far a drafted file has come. */
  private record Progress(FileReports reports, BankAnswer unlessReported) {}

  private final Share share;
  private final Records records;
  private final Inbox inbox;
  private final Disputes disputes;
  private final StuckFiles stuck;
  private final Map<String, Progress> files = new HashMap<>();

  Tracing(Share share, Records records, Inbox inbox, Disputes disputes, StuckFiles stuck) {
    this.share = share;
    this.records = records;
    this.inbox = inbox;
    this.disputes = disputes;
    this.stuck = stuck;
  }

  /**
   * @param fence whether to withdraw its file, unless that is released
   */
  Trace of(Attempt attempt, boolean fence) throws IOException {
    String drafted = records.fileOf(attempt).orElse(Records.NO_FILE);
    if (drafted.equals(Records.NO_FILE)) {
      return new Trace(attempt, List.of(), BankAnswer.NOT_SEEN);
    }
    Progress own = progressOf(drafted, fence);
    var way = new ArrayList<>(List.of(own.reports()));
    BankAnswer unlessReported = own.unlessReported();
    while (true) {
      String joined = records.joinedInto(way.getLast().messageId()).orElse(null);
      if (Records.NO_FILE.equals(joined)) {
        return new Trace(attempt, way, BankAnswer.NOT_SEEN);
      }
      if (joined == null || !records.isReleased(joined)) {
        return new Trace(attempt, way, unlessReported);
      }
      Progress whole = progressOf(joined, false);
      if (!whole.reports().mayHold(attempt)) {
        return new Trace(attempt, way, BankAnswer.NOT_SEEN);
      }
      way.add(whole.reports());
      unlessReported = whole.unlessReported();
    }
  }

  private Progress progressOf(String messageId, boolean fence) throws IOException {
    Progress known = files.get(messageId);
    if (known == null) {
      boolean released =
          records.isReleased(messageId) || (fence && records.release(messageId, false));
      FileReports reports = inbox.reportsOn(messageId);
      disputes.noteDamage(reports);
      known = new Progress(reports, standingOf(reports, released));
      files.put(messageId, known);
    }
    return known;
  }

  /**
   * No other gateway finishes the move of a released draft: a power cut can undo one that the bank
   * has already seen.
   */
  private BankAnswer standingOf(FileReports file, boolean released) throws IOException {
    if (!released) {
      return BankAnswer.NOT_SEEN;
    }
    String messageId = file.messageId();
    Path draft = records.draftOf(messageId);
    if (Folders.has(draft)
        && Gathering.hasPassed(
            Gathering.ABANDONED, records.touchedAt(messageId), share.clock().instant())) {
      stuck.add(messageId, draft, "was released and has not reached the outbox. " + Joining.ADVICE);
    }
    return stuck.has(messageId) || (file.reports().isEmpty() && stuck.hasVanished(messageId))
        ? BankAnswer.DISPUTED
        : BankAnswer.PENDING;
  }
}
