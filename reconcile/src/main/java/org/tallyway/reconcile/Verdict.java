package org.tallyway.reconcile;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.Decision;

/**
 * What all the statements together prove of one payment. Nothing else lets a statement change the
 * ledger.
 */
final class Verdict {
  private final Decision payment;
  private final Instant sealedAt;
  private final History history;
  private final Tally tally;
  private final MoneyBack back;
  private final Strays.Payment forStrays;

  Verdict(String reference, Decision payment, Instant sealedAt, Tally tally, History history) {
    this.payment = payment;
    this.sealedAt = sealedAt;
    this.history = history;
    this.tally = tally;
    back = new MoneyBack(payment.amountMinor());
    // In doubt, debits count high and credits low.
    tally
        .counted()
        .filter(
            its ->
                its.isSure()
                    || !its.booking().cameBack()
                    || its.booking().flow() == Booking.Flow.OUT)
        .forEach(its -> back.add(its.booking(), payment.currency()));
    // A payment may be booked before its seal, and in a zone that is a day behind.
    LocalDate since = history.profile().dayOf(sealedAt).minusDays(1);
    List<Booking> debits =
        tally.all().stream()
            .flatMap(its -> its.lines().stream())
            .filter(line -> !line.cameBack())
            .toList();
    forStrays =
        new Strays.Payment(reference, payment.account(), payment.amountMinor(), since, debits);
  }

  /** The bookings of just what was decided. */
  List<Tally.Booked> transfers() {
    return tally.counted().filter(its -> its.booking().isTransferOf(payment)).toList();
  }

  /** See {@link MoneyBack#amountMinor}. */
  OptionalLong returnedMinor(boolean debitedElsewhere) {
    return back.amountMinor(debitedElsewhere);
  }

  /** See {@link Discrepancy#against}. */
  Optional<Finding.Type> faultAgainst(HandOvers.Item claim) {
    return new Discrepancy(payment, tally, history.profile()).against(claim);
  }

  /** What has surely come back, if the ledger has less. */
  Optional<Return.Extent> returnBeyond(HandOvers.Item claim) {
    long shown = returnedMinor(false).orElse(0);
    return payment.kind().paysWorker()
            && !claim.returned()
            && shown > claim.returnedMinor()
            && provesReturn()
        ? Optional.of(extentOf(shown))
        : Optional.empty();
  }

  /** Parts are one running total under one id, so that the ledger counts nothing twice. */
  Return.Extent extentOf(long minor) {
    return minor == payment.amountMinor()
        ? Return.WHOLE
        : new Return.Part(Return.Source.STATEMENT, "total", minor, payment.amountMinor());
  }

  /** A day whose statement must be read again, since too little of it is remembered. */
  Optional<LocalDate> dayToReadAgain() {
    Stream<LocalDate> withNoOrigin =
        bookings()
            .filter(its -> its.origin().equals(Origin.UNKNOWN))
            .flatMap(its -> its.day().stream());
    return Stream.concat(withNoOrigin, history.daysWithForgottenStrays(forStrays.since()))
        .min(LocalDate::compareTo);
  }

  /** Whether the payee surely lacks what came back. Ask once all stray lines are known. */
  boolean provesReturn() {
    List<Booking> credits = bookings().filter(Booking::cameBack).toList();
    boolean seesAll = history.seesAllSince(sealedAt, tally.all());
    return isClear()
        && back.isBanksWord(seesAll)
        && (seesAll || credits.stream().noneMatch(this::mayPrecedeASecondTry))
        && credits.stream().noneMatch(history::hasGapAfter)
        && credits.stream().noneMatch(this::isFollowedByADebit)
        && credits.stream().noneMatch(credit -> history.strays().castDoubtOn(credit, forStrays));
  }

  /**
   * The payment, if its sole booking is a clear debit. It is paid unless a stray line may be its.
   */
  Optional<Strays.Payment> debitedOnce() {
    return Optional.of(forStrays)
        .filter(_ -> isClear() && tally.all().size() == 1)
        .filter(_ -> bookings().allMatch(its -> its.isClearDebit() && its.isTransferOf(payment)));
  }

  private boolean isClear() {
    return tally.all().stream().allMatch(Tally.Booked::isSure) && dayToReadAgain().isEmpty();
  }

  /** That is a new transfer, whatever the credit's reason was. */
  private boolean isFollowedByADebit(Booking credit) {
    return bookings().anyMatch(its -> !its.cameBack() && credit.isBefore(its))
        || tally.mayYetBeBooked().anyMatch(its -> !its.cameBack() && !its.isBefore(credit));
  }

  /** A day's entries may stand in any order, and the first debit on a statement not yet read. */
  private boolean mayPrecedeASecondTry(Booking credit) {
    return bookings().anyMatch(its -> !its.cameBack() && !its.isBefore(credit));
  }

  private Stream<Booking> bookings() {
    return tally.all().stream().map(Tally.Booked::booking);
  }
}
