package org.tallyway.reconcile;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;

/**
 * The payments that a statement alone shows to be paid: those whose sole line is a clear debit. It
 * needs no key and no currency, and so compares no amount with a decision.
 */
public final class BookedSlots {
  private record Transfer(String account, long amountMinor) {}

  private record Debit(long line, Transfer transfer) {}

  private final Mentions mentions;
  private final SortedMap<SlotId, Debit> debits = new TreeMap<>();
  private final SortedMap<SlotId, String> unclear = new TreeMap<>();

  /** The lines of money that came in with no reference. */
  private final Map<Transfer, Long> credits = new HashMap<>();

  private BookedSlots(Genesis genesis) {
    mentions = new Mentions(genesis);
  }

  public static BookedSlots in(Path file, Genesis genesis) throws IOException {
    var slots = new BookedSlots(genesis);
    var terms = new StatementTable.Terms(Set.of(), StatementTable.NO_CURRENCY, Optional.empty());
    BankStatement.read(file, terms, slots::add);
    slots.debits.forEach(slots::lookForReturn);
    slots.debits.keySet().removeAll(slots.unclear.keySet());
    return slots;
  }

  public List<SlotId> paid() {
    return List.copyOf(debits.keySet());
  }

  /** The other payments that the statement mentions, each with why it does not settle them. */
  public Map<SlotId, String> unclear() {
    return new TreeMap<>(unclear);
  }

  private void add(Booking booking) {
    List<SlotId> named = mentions.in(booking.text());
    var transfer = new Transfer(booking.account(), booking.amountMinor());
    if (named.isEmpty()) {
      if (booking.cameBack() && !booking.account().isEmpty()) {
        credits.putIfAbsent(transfer, booking.line());
      }
    } else if (booking.movement() != Booking.Movement.FEE) {
      Optional<String> doubt = doubtAbout(booking, named);
      if (doubt.isPresent()) {
        // A second reading of the reference is another payment, which must not settle either.
        named.forEach(
            slot -> unclear.putIfAbsent(slot, "line " + booking.line() + ": " + doubt.get()));
      } else {
        debits.put(named.getFirst(), new Debit(booking.line(), transfer));
      }
    }
  }

  private Optional<String> doubtAbout(Booking booking, List<SlotId> named) {
    Debit earlier = debits.get(named.getFirst());
    if (!booking.fault().isEmpty()) {
      return Optional.of(booking.fault());
    } else if (named.size() > 1) {
      return Optional.of("the digits after the reference may be part of it");
    } else if (booking.cameBack()) {
      return Optional.of("the money may have come back");
    } else if (!booking.isClearDebit() || booking.amountMinor() == 0) {
      return Optional.of("nothing shows that the money left the account");
    } else if (earlier != null) {
      return Optional.of("line " + earlier.line() + " has the same reference");
    }
    return BankWords.tellOfFee(booking.text())
        ? Optional.of("it may be only the bank's fee")
        : Optional.empty();
  }

  private void lookForReturn(SlotId slot, Debit debit) {
    Long credit = credits.get(debit.transfer());
    if (credit != null) {
      unclear.putIfAbsent(slot, "line " + credit + ": the money may have come back");
    }
  }
}
