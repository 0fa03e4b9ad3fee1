package org.tallyway.reconcile;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;

/**
 * Finds those of a statement's lines that it says to pass over, and that may matter all the same.
 */
public final class PassedRows {
  /**
   * A line that is no booking of this bank, by its statement's word.
   *
   * @param bank the other bank that it names; empty for one that is pending or has failed
   */
  public record Row(Booking line, String bank, boolean hasFailed) {}

  private final Genesis genesis;
  private final Opener opener;
  private final Function<Booking, List<SlotId>> slotsIn;
  private final Strays strays;
  private final Consumer<Finding> findings;
  private final List<Row> doubtful = new ArrayList<>();

  /** Without one of its payments, nothing shows that a bank is the payer's and not a payee's. */
  private final Set<String> banksWithPayments = new HashSet<>();

  PassedRows(
      Genesis genesis,
      Opener opener,
      Function<Booking, List<SlotId>> slotsIn,
      Strays strays,
      Consumer<Finding> findings) {
    this.genesis = genesis;
    this.opener = opener;
    this.slotsIn = slotsIn;
    this.strays = strays;
    this.findings = findings;
  }

  void add(Row row) {
    List<SlotId> slots = slotsIn.apply(row.line);
    if (!slots.isEmpty() && opener.books().handOver(slots.getFirst()).isEmpty()) {
      banksWithPayments.add(row.bank);
    } else if (!row.bank.isEmpty()) {
      if (!slots.isEmpty() || row.line.isClearDebit()) {
        doubtful.add(row);
      }
    } else if (!slots.isEmpty()) {
      addUnbooked(row, slots.getFirst());
    }
    if (row.bank.isEmpty() && (slots.isEmpty() || mayBeAnothers(slots.getFirst()))) {
      addUnreferenced(row, slots.isEmpty());
    }
  }

  /** Only its account and amount say whose it is. */
  private void addUnreferenced(Row row, boolean namesNone) {
    Booking line = row.line;
    if (line.isCredit() && namesNone) {
      strays.add(line);
    } else if (line.fault().isEmpty() && (row.hasFailed || line.isCredit())) {
      strays.add(
          line.as(Booking.Movement.CREDIT, Booking.Flow.DOUBTED).withAccount(line.account()));
    } else if (line.fault().isEmpty()) {
      strays.pending().addUnreferenced(line);
    }
  }

  private boolean mayBeAnothers(SlotId named) {
    Books books = opener.books();
    return books.handOver(named).isEmpty() || CutReferences.mayBeCut(named, books);
  }

  /** A failure or a pending credit may be the first news of a return, so it stops a ruling. */
  private void addUnbooked(Row row, SlotId slot) {
    if (!row.hasFailed && !row.line.isCredit()) {
      strays.pending().add(slot.reference(genesis), row.line);
    } else if (opener.books().handOver(slot).flatMap(HandOvers.Item::fate).isEmpty()) {
      strays.add(
          opener
              .byLine(row.line, slot)
              .map(payment -> row.line.asReturnOf(payment))
              .orElseGet(() -> row.line.as(Booking.Movement.CREDIT, Booking.Flow.DOUBTED)));
    }
    if (row.hasFailed) {
      doubtful.add(row);
    }
  }

  void check(History history, Predicate<SlotId> isListed) {
    for (Row row : doubtful) {
      SlotId slot = slotsIn.apply(row.line).stream().findFirst().orElse(null);
      String detail;
      if (!row.bank.isEmpty() && (slot != null || !banksWithPayments.contains(row.bank))) {
        strays.add(row.line);
        detail =
            "the row names %s, which may be the payee's bank; delete it if it is from that bank's statement, or else give `tallyway profile` that column as text"
                .formatted(row.bank);
      } else if (slot != null && row.line.day().isPresent()) {
        history.standing().addFailure(slot, row.line.day().orElseThrow());
        continue;
      } else if (slot != null
          && !isListed.test(slot)
          && history.tally(List.of(), slot).counted().count() == 1) {
        detail = "a row with no date says that it failed, and another statement has it as booked";
      } else {
        continue;
      }
      String reference = slot == null ? null : slot.reference(genesis);
      findings.accept(
          new Finding(Finding.Type.UNCHECKED, reference, row.line.line(), null, detail));
    }
  }
}
