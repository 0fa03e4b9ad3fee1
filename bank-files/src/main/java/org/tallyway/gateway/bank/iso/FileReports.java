package org.tallyway.gateway.bank.iso;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.iso.StatusReport.Word;

/**
 * The reports on one file, read together. The order of filing counts only where their own times do
 * not tell.
 */
final class FileReports {
  private final String messageId;
  private final List<Attempt> contents;
  private final Set<Attempt> members;
  private final List<StatusReport> reports;
  private final List<StatusReport> distinct = new ArrayList<>();
  private final List<Path> damaged;
  private final boolean refusesUnnamed;
  private @Nullable Boolean payerInOrder;

  /**
   * @param contents empty for a file that an older release drafted
   * @param reports oldest first
   * @param damaged the kept reports that can no longer be read
   */
  FileReports(
      String messageId, List<Attempt> contents, List<StatusReport> reports, List<Path> damaged) {
    this.messageId = messageId;
    this.contents = contents;
    members = new HashSet<>(contents);
    this.reports = reports;
    for (StatusReport report : reports) {
      if (distinct.stream().noneMatch(report::isCopyOf)) {
        distinct.add(report);
      }
    }
    this.damaged = damaged;
    int refused =
        reports.stream().mapToInt(report -> report.refusals(contents.size())).max().orElse(0);
    refusesUnnamed =
        refused > 0
            && refused
                > transfers().stream()
                    .filter(attempt -> wordsOn(attempt).contains(Word.SINGLED_OUT))
                    .count();
  }

  String messageId() {
    return messageId;
  }

  List<Attempt> contents() {
    return contents;
  }

  boolean mayHold(Attempt attempt) {
    return contents.isEmpty() || members.contains(attempt);
  }

  /** Without a list of the file's transfers: those that reports name, and the file for the rest. */
  List<Attempt> transfers() {
    return contents.isEmpty()
        ? Stream.concat(
                Stream.of(messageId), reports.stream().flatMap(report -> report.names().stream()))
            .distinct()
            .map(name -> new Attempt(name, 0))
            .toList()
        : contents;
  }

  List<StatusReport> reports() {
    return reports;
  }

  /** The same without copies. */
  List<StatusReport> distinct() {
    return distinct;
  }

  List<Path> damaged() {
    return damaged;
  }

  FileReports with(StatusReport further) {
    return new FileReports(
        messageId, contents, Stream.concat(reports.stream(), Stream.of(further)).toList(), damaged);
  }

  /** If the bank has refused transfers without naming them, any may be one of those. */
  TransferReports on(Attempt attempt) {
    Set<Word> words = wordsOn(attempt);
    if (refusesUnnamed) {
      words.add(Word.SINGLED_OUT);
      if (!words.contains(Word.SETTLED)) {
        words.add(Word.DROPPED);
      }
    }
    if (isAcceptedAfterRejection(attempt, new TransferReports(words))) {
      words.add(Word.TAKEN_BACK);
    }
    if (new TransferReports(words).hasFault()
        && mayBeEitherSides(attempt)
        && !showsPayerInOrder()) {
      words.add(Word.MAY_BE_THE_PAYERS);
    }
    return new TransferReports(words);
  }

  /**
   * Reports can come out of order, or twice, so the order of filing counts only if no time tells.
   */
  private boolean isAcceptedAfterRejection(Attempt attempt, TransferReports all) {
    Predicate<TransferReports> rejects =
        all.hasFault() ? TransferReports::hasFault : TransferReports::blamesThePayer;
    if (!rejects.test(all)) {
      return false;
    }
    List<StatusReport> rejections =
        distinct.stream().filter(report -> rejects.test(in(report, attempt))).toList();
    return distinct.stream()
        .filter(report -> in(report, attempt).isAcceptance(all))
        .anyMatch(
            acceptance ->
                rejections.stream().allMatch(rejection -> follows(acceptance, rejection)));
  }

  private boolean mayBeEitherSides(Attempt attempt) {
    return reports.stream()
        .filter(report -> in(report, attempt).hasFault())
        .allMatch(report -> rejectsForEitherSide(report, attempt));
  }

  private boolean rejectsForEitherSide(StatusReport report, Attempt attempt) {
    return report.rejectsFor(Reasons::nameEitherSide, attempt, contents.size());
  }

  private boolean showsPayerInOrder() {
    if (payerInOrder == null) {
      payerInOrder = reports.stream().anyMatch(this::letsSomeThrough);
    }
    return payerInOrder;
  }

  /** An acceptance by itself may come before the bank has looked at the account. */
  boolean letsSomeThrough(StatusReport report) {
    List<Attempt> all = transfers();
    boolean refusesSome = all.stream().anyMatch(each -> rejectsForEitherSide(report, each));
    return all.stream()
        .map(each -> in(report, each))
        .anyMatch(
            said -> said.hasSettlement() || (refusesSome && said.words().contains(Word.ACCEPTED)));
  }

  private boolean follows(StatusReport one, StatusReport other) {
    return other.isOlderThan(one)
        || (!one.isOlderThan(other) && distinct.indexOf(one) > distinct.indexOf(other));
  }

  /** What one report on this file says by itself. */
  TransferReports in(StatusReport report, Attempt attempt) {
    return new TransferReports(report.on(attempt, contents.size()));
  }

  /** What the latest report that calls a transfer paid or unpaid says of it. */
  Optional<TransferReports> lastWordOn(Attempt attempt) {
    return lastReportOn(attempt).map(report -> in(report, attempt));
  }

  /** Whether the bank's own times show that a further report came after that one. */
  boolean precede(StatusReport further, Attempt attempt) {
    return lastReportOn(attempt).filter(last -> last.isOlderThan(further)).isPresent();
  }

  private Optional<StatusReport> lastReportOn(Attempt attempt) {
    return reports.stream()
        .filter(report -> in(report, attempt).hasSettlement() || in(report, attempt).callsUnpaid())
        .reduce((last, next) -> next.isOlderThan(last) ? last : next);
  }

  /** The reports that settle a transfer or its file, each once. */
  List<StatusReport> settlementsOf(Attempt attempt) {
    return distinct.stream().filter(report -> in(report, attempt).hasSettlement()).toList();
  }

  /**
   * How a transfer ended that these reports both settle and reject, if the bank's own times leave
   * no doubt. One that was settled and then sent back counts as executed.
   */
  Optional<BankAnswer> outcomeByTimes(Attempt attempt, Turn last) {
    if (!last.isReturn()) {
      return Optional.of(BankAnswer.EXECUTED)
          .filter(
              _ ->
                  distinct.stream()
                      .filter(report -> in(report, attempt).callsUnpaid())
                      .allMatch(last::outlasts));
    }
    boolean namedSettlementsAreOlder =
        distinct.stream()
            .filter(report -> in(report, attempt).words().contains(Word.SETTLED))
            .allMatch(last::outlasts);
    if (!namedSettlementsAreOlder || on(attempt).isTakenBack()) {
      return Optional.empty();
    }
    List<StatusReport> settlements = settlementsOf(attempt);
    if (settlements.stream().anyMatch(last::outlasts)) {
      return Optional.of(BankAnswer.EXECUTED);
    }
    // A later word on the whole file is about the rest of it.
    return Optional.of(BankAnswer.REJECTED)
        .filter(_ -> settlements.stream().allMatch(last.reports().getLast()::isOlderThan));
  }

  private Set<Word> wordsOn(Attempt attempt) {
    var words = EnumSet.noneOf(Word.class);
    reports.forEach(report -> words.addAll(report.on(attempt, contents.size())));
    return words;
  }
}
