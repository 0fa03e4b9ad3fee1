package org.tallyway.reconcile;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tallyway.csv.UnusableFileException;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.text.Money;
import org.tallyway.runtime.text.Terminal;

/**
 * The payments that a statement alone shows to be paid: those whose sole line is a clear debit of
 * just what was decided.
 */
public final class BookedSlots {
  private final Genesis genesis;
  private final Mentions mentions;
  private final List<Opener> openers;
  private final SortedMap<SlotId, Booking> debits = new TreeMap<>();
  private final SortedMap<SlotId, String> unclear = new TreeMap<>();

  private final Strays strays;

  private BookedSlots(Genesis genesis, Books books, List<BankKey> keys) {
    this.genesis = genesis;
    strays = new Strays(books);
    mentions = new Mentions(genesis);
    openers = keys.stream().map(key -> new Opener(key, books)).toList();
  }

  /**
   * A reading that rests on a guess settles nothing.
   *
   * @param keys of the banks whose statement it may be
   */
  public static BookedSlots in(
      BankStatement statement, Genesis genesis, Books books, List<BankKey> keys)
      throws IOException {
    if (!statement.guesses().isEmpty()) {
      throw new UnusableFileException(
          "the table has no confirmed profile, and "
              + Terminal.printable(statement.guesses().getFirst()),
          "Confirm one with `tallyway profile`, and give --bank here.");
    }
    var slots = new BookedSlots(genesis, books, keys);
    var _ = statement.read(Set.of(), slots::add);

    slots.debits.forEach(slots::compare);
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
    if (named.isEmpty()) {
      if (booking.cameBack()) {
        strays.add(booking);
      }
    } else if (booking.movement() != Booking.Movement.FEE) {
      Optional<String> doubt = doubtAbout(booking, named);
      if (doubt.isPresent()) {
        // A second reading of the reference is another payment, which must not settle either.
        named.forEach(
            slot -> unclear.putIfAbsent(slot, "line " + booking.line() + ": " + doubt.get()));
      } else {
        debits.put(named.getFirst(), booking);
      }
    }
  }

  private Optional<String> doubtAbout(Booking booking, List<SlotId> named) {
    Booking earlier = debits.get(named.getFirst());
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
    return Optional.empty();
  }

  private void compare(SlotId slot, Booking debit) {
    Decision decided = decision(slot, debit).orElse(null);
    String line = "line " + debit.line() + ": ";
    if (decided == null) {
      unclear.putIfAbsent(
          slot,
          line
              + (debit.account().isEmpty()
                  ? "it has no account, and no key opens the decision"
                  : "the decision is for another account, or no key opens it"));
    } else if (!debit.isTransferOf(decided)) {
      unclear.putIfAbsent(
          slot,
          line
              + "it is a debit of %s, and the decision is a %s of %s"
                  .formatted(
                      debit.describe(),
                      decided.kind().code(),
                      Money.words(decided.amountMinor(), decided.currency())));
    } else {
      var payment =
          new Strays.Payment(
              slot.reference(genesis),
              decided.account(),
              decided.amountMinor(),
              debit.day().orElse(Span.UNDATED),
              List.of(debit));
      strays
          .thatMayBeOf(payment)
          .ifPresent(
              credit ->
                  unclear.putIfAbsent(
                      slot, "line " + credit.line() + ": the money may have come back"));
    }
  }

  private Optional<Decision> decision(SlotId slot, Booking line) {
    return openers.stream().flatMap(opener -> opener.byLine(line, slot).stream()).findFirst();
  }
}
