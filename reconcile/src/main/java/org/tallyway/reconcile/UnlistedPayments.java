package org.tallyway.reconcile;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;

/**
 * Finds the payments that a bank has and its statements lack. One is awaited until unbroken
 * statements cover the days on which the bank may book it, and is missing from then on.
 */
final class UnlistedPayments {
  /**
   * Every run scans these days, since a doubt or a rejection there is worth naming at once. Any
   * other day is scanned when a payment of it is executed.
   */
  private static final Duration LOOK_BACK = Duration.ofDays(14);

  private final Genesis genesis;
  private final Books books;
  private final Opener opener;
  private final History history;
  private final Predicate<SlotId> isListed;

  private final Consumer<Finding> findings;

  UnlistedPayments(
      Genesis genesis,
      Opener opener,
      History history,
      Predicate<SlotId> isListed,
      Consumer<Finding> findings) {
    this.genesis = genesis;
    books = opener.books();
    this.opener = opener;
    this.history = history;
    this.isListed = isListed;

    this.findings = findings;
  }

  /** Checks the payments that were sealed in a period, and earlier ones that are open or new. */
  void check(Period period) {
    history.memory().forEachOpen(slot -> checkOpen(slot, period));
    var before = new Period(period.from().minus(LOOK_BACK), period.from());
    boolean looksBack = history.daysBefore().haveBegunBy(history.profile().dayOf(period.from()));
    for (int lane = 0; lane < books.lanes(); lane++) {
      int ofLane = lane;
      // The cursor is read first, so that the scans see all that it has passed.
      Set<LocalDate> days = new TreeSet<>();
      String cursor = findDaysWithNews(lane, days);
      var scanned = new Period(looksBack ? before.from() : period.from(), period.to());
      if (looksBack) {
        checkLate(lane, before);
      }
      days.forEach(day -> partsOutside(day, scanned).forEach(part -> checkLate(ofLane, part)));
      if (keepsOpenPayments()) {
        history.memory().keepExecutionsCursor(lane, cursor);
      }
      books.forEachHandOver(lane, period, item -> check(new SlotId(ofLane, item.slot()), item));
      books.forEachRuling(lane, period, item -> checkRuling(new SlotId(ofLane, item.slot()), item));
    }
  }

  /** Adds the days that were covered before a payment of theirs was executed. Gives the cursor. */
  private String findDaysWithNews(int lane, Set<LocalDate> days) {
    String cursor =
        books.forEachExecution(
            lane,
            history.memory().executionsCursorOf(lane),
            sealedAt -> days.add(history.profile().dayOf(sealedAt)));
    days.removeIf(day -> !history.daysBefore().include(day));
    return cursor;
  }

  private Stream<Period> partsOutside(LocalDate day, Period scanned) {
    Instant from = day.atStartOfDay(history.profile().zone()).toInstant();
    Instant to = day.plusDays(1).atStartOfDay(history.profile().zone()).toInstant();
    var parts = Stream.<Period>builder();
    if (from.isBefore(scanned.from())) {
      parts.add(new Period(from, to.isBefore(scanned.from()) ? to : scanned.from()));
    }
    if (to.isAfter(scanned.to())) {
      parts.add(new Period(from.isAfter(scanned.to()) ? from : scanned.to(), to));
    }
    return parts.build();
  }

  private void checkLate(int lane, Period sealedIn) {
    books.forEachHandOver(lane, sealedIn, item -> checkLate(new SlotId(lane, item.slot()), item));
    books.forEachRuling(
        lane,
        sealedIn,
        item -> {
          var slot = new SlotId(lane, item.slot());
          if (!item.returned() && cameLate(slot)) {
            checkRuling(slot, item);
          }
        });
  }

  private void checkOpen(SlotId slot, Period period) {
    if (isListed.test(slot) && isRemembered(slot)) {
      history.memory().close(slot);
    } else if (books.logged(slot) instanceof Books.Logged.Sealed(var _, Instant at)
        && at.isBefore(period.from())) {
      HandOvers.Item item =
          books.handOver(slot).or(() -> books.executedAtAnyBank(slot)).orElse(null);
      if (item != null && item.returned()) {
        history.memory().close(slot);
      } else if (item != null) {
        check(slot, item);
      }
    }
  }

  private void checkLate(SlotId slot, HandOvers.Item item) {
    List<Booking> lines = transfers(slot);
    if (lines.isEmpty()
        ? !item.returned() && cameLate(slot)
        : lines.stream().allMatch(its -> history.statements().of(its).isAdvice())) {
      check(slot, item);
    } else {
      review(slot, item, lines);
    }
  }

  /** A return, a rejection or an undo may reach the ledger after the statements were read. */
  private void review(SlotId slot, HandOvers.Item item, List<Booking> lines) {
    if (!lines.isEmpty()
        && (item.returned()
            || item.returnedMinor() > 0
            || item.fate().equals(Optional.of(Fate.REJECTED))
            || lines.stream().anyMatch(Booking::cameBack))) {
      history.standing().review(slot, history);
    }
  }

  /** Whether the run that covered the day of its seal did not know of it. */
  private boolean cameLate(SlotId slot) {
    if (!transfers(slot).isEmpty()
        || history.memory().openSince(slot).isPresent()
        || !(books.logged(slot) instanceof Books.Logged.Sealed(var _, Instant at))) {
      return false;
    }
    LocalDate sealed = history.profile().dayOf(at);
    return history.daysBefore().include(sealed);
  }

  /** Only its own bank's key opens a decision. */
  private void checkRuling(SlotId slot, HandOvers.Item item) {
    if (item.fate().equals(Optional.of(Fate.EXECUTED))
        && !isListed.test(slot)
        && opener.byLoggedKey(slot).isPresent()) {
      check(slot, item);
    }
  }

  private void check(SlotId slot, HandOvers.Item item) {
    if (isListed.test(slot)) {
      return;
    }
    boolean paid = item.fate().isPresent();
    Tally tally = history.tally(List.of(), slot);
    List<Tally.Booked> remembered = tally.all();
    List<Tally.Booked> debits =
        remembered.stream().filter(its -> !its.booking().cameBack()).toList();
    Optional<LocalDate> leftOut =
        debits.stream()
            .flatMap(its -> its.booking().day().stream())
            .findFirst()
            .filter(
                day ->
                    debits.stream().allMatch(Tally.Booked::isWithdrawn)
                        || (tally.isOnlyAdvised()
                            && !item.returned()
                            && history
                                .days()
                                .firstLacking(day, history.profile().lastBookingDay(day))
                                .isEmpty()));
    review(slot, item, remembered.stream().map(Tally.Booked::booking).toList());
    if (item.fate().equals(Optional.of(Fate.REJECTED))
        || (!remembered.isEmpty() && leftOut.isEmpty())) {
      history.memory().close(slot);
      return;
    }
    Optional<Decision> decision = opener.byLoggedKey(slot);
    // A hold moves no money, so a statement need not list it.
    if (paid && decision.filter(opened -> opened.kind() == Kind.HOLD).isPresent()) {
      history.memory().close(slot);
      return;
    }
    Optional<String> awaited = keepOpen(slot, paid);
    String detail =
        (paid ? "the bank said that it executed this" : "the bank has not said what became of this")
            + ", and it is not on the statement"
            + leftOut.map(", though another lists it on %s"::formatted).orElse("")
            + awaited.filter(_ -> paid).map("; "::concat).orElse("");
    Finding.Type lacking = awaited.isPresent() ? Finding.Type.AWAITED : Finding.Type.MISSING;
    findings.accept(
        new Finding(
            paid ? lacking : Finding.Type.IN_DOUBT,
            slot.reference(genesis),
            null,
            decision.map(Decision::id).orElse(null),
            detail));
  }

  /** Has later runs look for the payment too. Gives why it may still be booked, if it may. */
  private Optional<String> keepOpen(SlotId slot, boolean paid) {
    if (!(books.logged(slot) instanceof Books.Logged.Sealed(var _, Instant at))) {
      return Optional.of("its window is not sealed yet");
    }
    CoveredDays days = history.days();
    LocalDate sealed = history.profile().dayOf(at);
    // The booking days of a payment that was in doubt, or not sent, count from when it last was.
    LocalDate since =
        Stream.of(
                Optional.of(sealed),
                history.memory().openSince(slot),
                days.lastCurrentDay().filter(_ -> !paid),
                days.lastDay().filter(_ -> cameLate(slot)))
            .flatMap(Optional::stream)
            .max(LocalDate::compareTo)
            .orElseThrow();
    // What is older than the first statement would be awaited for ever.
    if (days.haveBegunBy(sealed) && keepsOpenPayments()) {
      history.memory().open(slot, since);
    }
    LocalDate last = history.profile().lastBookingDay(since);
    return days.firstLacking(sealed, last)
        .map(day -> "it may be booked until %s, and no statement covers %s".formatted(last, day));
  }

  private boolean keepsOpenPayments() {
    return history.days().lastCurrentDay().isPresent() && history.isKept();
  }

  private boolean isRemembered(SlotId slot) {
    return history.isKept() || !transfers(slot).isEmpty();
  }

  private List<Booking> transfers(SlotId slot) {
    return history.memory().bookingsOf(slot).stream()
        .filter(its -> its.movement() != Booking.Movement.FEE)
        .toList();
  }
}
