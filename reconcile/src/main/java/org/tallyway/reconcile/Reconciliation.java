package org.tallyway.reconcile;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.store.KeyValue;

/** Matches one bank's statement against the books, in both directions. */
public final class Reconciliation {
  private static final int MAX_CREDITS_KEPT = 10_000;

  private final Genesis genesis;
  private final Opener opener;
  private final Books books;
  private final Mentions mentions;
  private final SortedBookings bookings;
  private final Consumer<Finding> findings;

  /** The days on which the statement's payments were sealed. */
  private Optional<Period> days = Optional.empty();

  /** The same for payments that are on it only as money that came back. */
  private Optional<Period> daysOfReturns = Optional.empty();

  private final List<Return> returns = new ArrayList<>();
  private long matched;

  /** Credits with no reference, by amount and account, until they are seen to mirror no payment. */
  private final Map<String, Booking> credits = new LinkedHashMap<>();

  private final StrayDebits strays = new StrayDebits();

  private @Nullable PaymentLines current;

  public Reconciliation(
      Genesis genesis, BankKey key, Books books, KeyValue scratch, Consumer<Finding> findings) {
    this.genesis = genesis;
    opener = new Opener(key, books);
    this.books = books;
    this.findings = findings;
    mentions = new Mentions(genesis);
    bookings = new SortedBookings(scratch);
  }

  public void add(Booking booking) {
    List<SlotId> slots = mentions.in(booking.text()).stream().filter(this::isInALane).toList();
    if (slots.isEmpty() && booking.movement() != Booking.Movement.FEE) {
      strays.add(booking);
    }
    if (booking.movement() == Booking.Movement.FEE) {
      String reference = slots.isEmpty() ? null : slots.getFirst().reference(genesis);
      String detail = booking.describe() + " is the bank's fee";
      findings.accept(new Finding(Finding.Type.FEE, reference, booking.line(), null, detail));
    } else if (!slots.isEmpty()) {
      boolean runsOn =
          slots.size() > 1
              && !agrees(slots.getFirst(), booking)
              && agrees(slots.getLast(), booking);
      bookings.add(runsOn ? slots.getLast() : slots.getFirst(), booking);
    } else if (!booking.fault().isEmpty()) {
      findings.accept(
          new Finding(Finding.Type.UNREADABLE, null, booking.line(), null, booking.fault()));
    } else if (booking.movement() == Booking.Movement.RETURN) {
      unreferenced(Finding.Type.RETURNED, booking, "is a return, with");
    } else if (booking.movement() != Booking.Movement.CREDIT) {
      unreferenced(Finding.Type.UNBACKED, booking, "has");
    } else if (booking.account().isEmpty()
        || credits.size() == MAX_CREDITS_KEPT
        || credits.putIfAbsent(booking.describe(), booking) != null) {
      unreferenced(Finding.Type.CREDIT, booking, "has");
    }
  }

  private void unreferenced(Finding.Type type, Booking booking, String verb) {
    String detail =
        "%s %s no reference of this deployment: \"%s\""
            .formatted(booking.describe(), verb, Booking.shortened(booking.text()));
    findings.accept(new Finding(type, null, booking.line(), null, detail));
  }

  private void lookForReturnOf(Booking payment) {
    Booking credit = credits.isEmpty() ? null : credits.remove(payment.describe());
    if (credit != null) {
      unreferenced(
          Finding.Type.RETURNED,
          credit,
          "looks like a return of line " + payment.line() + ", with");
    }
  }

  /** Whether a slot went to this bank, and holds just what was booked. */
  private boolean agrees(SlotId slot, Booking booking) {
    Set<Finding.Type> found = EnumSet.noneOf(Finding.Type.class);
    var trial = linesOf(slot, Period.ALWAYS, finding -> found.add(finding.finding()));
    trial.add(booking);
    found.removeAll(Set.of(Finding.Type.IN_DOUBT, Finding.Type.FEE));
    return found.isEmpty() && trial.hasTransfer();
  }

  /**
   * Checks all that was added, and gives the days on which its payments were sealed.
   *
   * @param period as far as the statement or its reader has named one
   * @param listed as {@link Coverage#listed}
   */
  public Optional<Period> checkBookings(Period period, Optional<Period> listed) {
    bookings.forEach(
        (slot, booking) -> {
          if (current == null || !current.slot().equals(slot)) {
            finishPayment(listed);
            current = linesOf(slot, period, findings);
          }
          current.add(booking);
          if (booking.movement().fits(Kind.PAY) && booking.fault().isEmpty()) {
            lookForReturnOf(booking);
          }
        });
    finishPayment(listed);
    credits.values().forEach(credit -> unreferenced(Finding.Type.CREDIT, credit, "has"));
    return days.or(() -> daysOfReturns);
  }

  private PaymentLines linesOf(SlotId slot, Period period, Consumer<Finding> sink) {
    return new PaymentLines(slot, slot.reference(genesis), books, opener, period, sink);
  }

  private void finishPayment(Optional<Period> listed) {
    PaymentLines payment = current;
    if (payment == null) {
      return;
    }
    payment
        .finish(listed, strays)
        .ifPresent(back -> returns.add(new Return(payment.slot(), back, "")));
    matched += payment.matched();
    Optional<Period> day = payment.sealedAt().map(Period::dayOf);
    if (payment.hasTransfer()) {
      days = Period.spanning(days, day);
    } else {
      daysOfReturns = Period.spanning(daysOfReturns, day);
    }
  }

  /** Looks for payments of a period that the statement lacks. Call it last. */
  public void checkLedger(Period period) {
    checkLedger(period, period);
  }

  /**
   * @param due the part of the period whose payments cannot be on another statement
   */
  public void checkLedger(Period period, Period due) {
    for (int lane = 0; lane < books.lanes(); lane++) {
      int ofLane = lane;
      books.forEachHandOver(
          lane, period, item -> checkListed(new SlotId(ofLane, item.slot()), item, due));
      books.forEachRuling(
          lane, period, item -> checkRuling(new SlotId(ofLane, item.slot()), item, due));
    }
  }

  /** The money that has surely come back, where the ledger has less. */
  public List<Return> returns() {
    return List.copyOf(returns);
  }

  public long matched() {
    return matched;
  }

  /** Only its own bank's key opens a decision. */
  private void checkRuling(SlotId slot, HandOvers.Item item, Period due) {
    if (item.fate().equals(Optional.of(Fate.EXECUTED))
        && !bookings.has(slot)
        && books.logged(slot) instanceof Books.Logged.Sealed(var entry, var _)
        && entry.flatMap(found -> opener.byLoggedKey(slot, found)).isPresent()) {
      checkListed(slot, item, due);
    }
  }

  private void checkListed(SlotId slot, HandOvers.Item item, Period due) {
    if (item.fate().equals(Optional.of(Fate.REJECTED)) || bookings.has(slot)) {
      return;
    }
    boolean paid = item.fate().isPresent();
    Books.Logged logged = books.logged(slot);
    Optional<Decision> decision =
        logged instanceof Books.Logged.Sealed(var entry, var _)
            ? entry.flatMap(found -> opener.byLoggedKey(slot, found))
            : Optional.empty();
    // A hold moves no money, so a statement need not list it.
    if (paid && decision.filter(opened -> opened.kind() == Kind.HOLD).isPresent()) {
      return;
    }
    Finding.Type lacking =
        logged instanceof Books.Logged.Sealed(var _, var at) && !due.contains(at)
            ? Finding.Type.OTHER_STATEMENT
            : Finding.Type.MISSING;
    findings.accept(
        new Finding(
            paid ? lacking : Finding.Type.IN_DOUBT,
            slot.reference(genesis),
            null,
            decision.map(Decision::id).orElse(null),
            (paid
                    ? "the bank said that it executed this"
                    : "the bank has not said what became of this")
                + ", and it is not on the statement"));
  }

  private boolean isInALane(SlotId slot) {
    return slot.lane() < genesis.lanes() || slot.lane() < books.lanes();
  }
}
