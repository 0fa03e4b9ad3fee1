package org.tallyway.reconcile;

import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallyway.protocol.payment.SlotId;

/**
 * What is known beside one payment's lines in the file in hand.
 *
 * @param daysBefore what was covered before that file was read
 * @param bareSpans of the statements that only release 0.3.0 had read until then
 * @param period in which a payment must have been sealed to belong in that file
 * @param listed the time for which it surely lists every booking
 * @param isKept whether its lines have days, without which they cannot be remembered
 */
record History(
    Profile profile,
    StatementMemory memory,
    Statements statements,
    CoveredDays days,
    CoveredDays daysBefore,
    List<Span> bareSpans,
    Strays strays,
    UnexplainedLines unexplained,
    StandingFindings standing,
    Period period,
    Optional<Period> listed,
    boolean isKept) {

  /** All of a payment's lines, with these in place of any earlier reading of them. */
  List<Booking> linesWith(List<Booking> inHand, SlotId slot) {
    var lines = new ArrayList<>(memory.bookingsOf(slot));
    lines.removeIf(line -> statements.isInHand(statements.of(line)));
    for (Booking line : inHand) {
      lines.stream().filter(old -> isReadAgainAs(old, line)).findFirst().ifPresent(lines::remove);
    }
    lines.addAll(inHand);
    return lines;
  }

  Tally tally(List<Booking> inHand, SlotId slot) {
    return new Tally(linesWith(inHand, slot), statements);
  }

  /** Whether each debit from a seal's day to a line's is on a statement, with its reference. */
  boolean isUnbroken(Instant sealedAt, Booking line) {
    LocalDate sealed = profile.dayOf(sealedAt);
    return line.day()
        .filter(
            day -> !day.isBefore(sealed) && days.of(accountOf(line)).showEveryDebit(sealed, day))
        .isPresent();
  }

  /** Whether all that was booked from a seal to these bookings is in sight. */
  boolean seesAllSince(Instant sealedAt, List<Tally.Booked> bookings) {
    LocalDate sealed = profile.dayOf(sealedAt);
    boolean listsSeal = listed.filter(time -> time.contains(sealedAt)).isPresent();
    LocalDate last =
        bookings.stream()
            .flatMap(its -> its.booking().day().stream())
            .max(LocalDate::compareTo)
            .orElse(null);
    if (last == null) {
      return listsSeal && days.gaps().isEmpty();
    }
    // The bank's day may have begun after the seal.
    LocalDate first = days.isInCurrentFile(sealed) && !listsSeal ? sealed.minusDays(1) : sealed;
    if (last.isBefore(first)) {
      return listsSeal && days.gaps().isEmpty();
    }
    return !days.haveGapWithin(first, last)
        && bookings.stream().allMatch(its -> isInSight(accountOf(its.booking()), first, last));
  }

  /** Whether its account is known to lack a statement that may come after a line. */
  boolean hasGapAfter(Booking line) {
    return line.day().filter(days.of(accountOf(line))::haveGapAfter).isPresent();
  }

  /** A numbered statement that names no period may be its day's second, unless the eve joins it. */
  private boolean isInSight(String account, LocalDate first, LocalDate last) {
    List<Statement> ofThatDay =
        statements.covering(first).stream()
            .filter(its -> its.span().account().equals(account))
            .toList();
    boolean mayOpenLate =
        !ofThatDay.isEmpty()
            && ofThatDay.stream()
                .allMatch(
                    its ->
                        its.hours().isEmpty()
                            && its.span().number() > 1
                            && its.span().first().equals(first));
    return days.of(account).areProven(mayOpenLate ? first.minusDays(1) : first, last);
  }

  /** The first days of the statements whose stray debits release 0.3.0 noted, and did not keep. */
  Stream<LocalDate> daysWithForgottenStrays(LocalDate since) {
    return days.withStraysSince(since)
        .filter(
            span ->
                statements
                    .all()
                    .noneMatch(
                        its ->
                            its.form() != Statement.Form.NOTIFICATION
                                && its.span().sharesADayWith(span)
                                && its.span().own().mayBe(span.own())))
        .map(Span::first);
  }

  private String accountOf(Booking line) {
    return statements.of(line).span().account();
  }

  /** For a line with no origin. A statement that follows another of its day has new bookings. */
  private boolean isReadAgainAs(Booking old, Booking line) {
    return old.origin().equals(Origin.UNKNOWN)
        && old.movesSameMoneyAs(line)
        && old.day().equals(line.day())
        && !daysBefore.areContinuedBy(statements.of(line).span())
        && mayHaveBeenReadBare(line);
  }

  /** Not if all that release 0.3.0 read of its day was of other accounts. */
  private boolean mayHaveBeenReadBare(Booking line) {
    List<OwnAccount> read =
        bareSpans.stream()
            .filter(span -> line.day().filter(span::contains).isPresent())
            .map(Span::own)
            .toList();
    return read.isEmpty() || read.stream().anyMatch(statements.of(line).span().own()::mayBe);
  }
}
