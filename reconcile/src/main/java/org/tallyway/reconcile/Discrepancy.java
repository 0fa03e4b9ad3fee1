package org.tallyway.reconcile;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.payment.Fate;

/** Holds all that the statements show of one payment against its decision and the ledger. */
final class Discrepancy {
  private final Decision payment;
  private final List<Tally.Booked> bookings;

  Discrepancy(Decision payment, Tally tally, Profile profile) {
    this.payment = payment;
    bookings =
        tally.all().stream()
            .filter(its -> !its.isWithdrawn() && !profile.isFeeFor(payment, its.booking()))
            .toList();
  }

  /** The worst that is still wrong. Money that came back has put right what it undoes. */
  Optional<Finding.Type> against(HandOvers.Item claim) {
    if (claim.fate().equals(Optional.of(Fate.REJECTED))) {
      return Optional.of(Finding.Type.UNBACKED).filter(_ -> moved(_ -> true).signum() > 0);
    }
    var paid = BigInteger.valueOf(payment.amountMinor());
    BigInteger due =
        claim.returned()
            ? BigInteger.ZERO
            : paid.subtract(BigInteger.valueOf(claim.returnedMinor()));
    long sent = count(this::goesAsDecided);
    // Its own debit may be on a statement that is not read yet.
    int excess = moved(_ -> true).add(sent == 0 ? paid : BigInteger.ZERO).compareTo(due);
    if (excess < 0
        || (due.signum() > 0 && count(this::wentAstray) > 0 && count(this::isRight) == 0)) {
      return Optional.of(Finding.Type.ALTERED);
    }
    if (excess == 0) {
      // A kept credit has no account, so it may be the payee's money and not the stranger's.
      return Optional.of(Finding.Type.ALTERED)
          .filter(
              _ ->
                  due.signum() > 0
                      && count(its -> its.booking().flow() == Booking.Flow.ELSEWHERE) > 0);
    }
    Predicate<Tally.Booked> isOdd = its -> !its.booking().cameBack() && !isRight(its);
    if (count(this::isRight) > 1 && moved(isOdd.negate()).compareTo(paid) > 0) {
      return Optional.of(
          count(its -> isRight(its) && its.isSure()) > 1
              ? Finding.Type.REPEATED
              : Finding.Type.POSSIBLE_REPEAT);
    }
    if (count(isOdd) == 0) {
      return Optional.of(Finding.Type.UNCONFIRMED_RETURN).filter(_ -> sent > 0);
    }
    boolean mayBeFees =
        count(this::isRight) > 0
            && count(isOdd.and(its -> !its.booking().mayBeFeeFor(payment))) == 0;
    return Optional.of(mayBeFees ? Finding.Type.POSSIBLE_FEE : Finding.Type.ALTERED);
  }

  private boolean goesAsDecided(Tally.Booked booked) {
    Booking booking = booked.booking();
    return booking.movement().fits(payment.kind())
        || (payment.kind().paysWorker() && booking.flow() == Booking.Flow.OUT);
  }

  private boolean wentAstray(Tally.Booked booked) {
    return booked.booking().flow() == Booking.Flow.ELSEWHERE
        || !booked.booking().currency().equals(payment.currency());
  }

  private boolean isRight(Tally.Booked booked) {
    return booked.booking().isTransferOf(payment) && !wentAstray(booked);
  }

  private long count(Predicate<Tally.Booked> wanted) {
    return bookings.stream().filter(wanted).count();
  }

  /** What went as decided, less what came back, and without stated fees. */
  private BigInteger moved(Predicate<Tally.Booked> wanted) {
    long paid = payment.amountMinor();
    return bookings.stream()
        .filter(wanted)
        .filter(its -> its.isSure() || goesAsDecided(its))
        .map(
            its -> {
              long minor = its.booking().isFor(paid) ? paid : its.booking().amountMinor();
              return BigInteger.valueOf(goesAsDecided(its) ? minor : -minor);
            })
        .reduce(BigInteger.ZERO, BigInteger::add);
  }
}
