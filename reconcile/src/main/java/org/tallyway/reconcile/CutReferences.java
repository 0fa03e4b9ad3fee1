package org.tallyway.reconcile;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Entry;

/**
 * Gives each line whose reference a bank has cut short to its own payment. What is left of such a
 * reference reads as that of an earlier slot, so only the account and the amount can tell.
 */
final class CutReferences {
  private static final int MAX_NAMED = 10;

  /** Whether a payment has a debit, and if so whether a line shows that one. The best is first. */
  private enum Fit {
    SHOWN_THAT_DAY,
    SHOWN,
    FREE,
    TAKEN
  }

  private record Payment(SlotId slot, Decision decision) {}

  private final Genesis genesis;
  private final Books books;
  private final Opener opener;
  private final History history;
  private final Consumer<Finding> findings;
  private final SortedBookings resolved;

  /** The lines that name one slot, and are credits or do not agree with it. */
  private final List<Booking> lines = new ArrayList<>();

  private SlotId named = SlotId.FIRST;

  CutReferences(
      Genesis genesis,
      Opener opener,
      History history,
      Consumer<Finding> findings,
      SortedBookings resolved) {
    this.history = history;
    this.genesis = genesis;
    books = opener.books();
    this.opener = opener;
    this.findings = findings;
    this.resolved = resolved;
  }

  /** Whether the log has come to a slot whose number starts with this one's. */
  static boolean mayBeCut(SlotId slot, Books books) {
    return slot.slot() > 0 && slot.slot() * 10 < books.endSlot(slot.lane());
  }

  /** Takes lines in the order of the slots that they name. */
  void add(SlotId slot, Booking line) {
    if (!slot.equals(named)) {
      finish();
      named = slot;
    }
    if (!line.cameBack() && opener.agrees(slot, line)) {
      resolved.add(slot, line);
    } else {
      lines.add(line);
    }
  }

  /** Call it after the last line. */
  void finish() {
    if (lines.isEmpty()) {
      return;
    }
    Map<String, List<Payment>> longer = longerOnes();
    var given = new HashMap<SlotId, List<Booking>>();
    for (Booking line : lines) {
      List<Payment> possible =
          longer.getOrDefault(PayeeAccounts.withoutBic(line.account()), List.of()).stream()
              .filter(
                  its ->
                      line.account().isEmpty()
                          || PayeeAccounts.isAccountOf(its.decision(), line.account()))
              .toList();
      List<Payment> equal =
          possible.stream().filter(its -> line.isFor(its.decision().amountMinor())).toList();
      if (equal.isEmpty()
          && !possible.isEmpty()
          && !line.account().isEmpty()
          && !opener.opens(named, line)) {
        trace(line, possible.getFirst(), possible);
      } else if (equal.isEmpty() || opener.agrees(named, line)) {
        keepAsNamed(line, possible);
      } else {
        Payment payment = line.cameBack() ? equal.getFirst() : choose(line, equal, given);
        given.computeIfAbsent(payment.slot(), _ -> new ArrayList<>()).add(line);
        trace(line, payment, equal);
      }
    }
    lines.clear();
  }

  private void trace(Booking line, Payment payment, List<Payment> fitting) {
    report(Finding.Type.CUT_REFERENCE, payment, line, "its reference is cut to ");
    resolved.add(payment.slot(), line.doubted());
    if (fitting.size() > 1) {

      history.strays().add(line.doubted());
    }
  }

  /** A credit proves nothing if it may as well be that of a payment with a longer reference. */
  private void keepAsNamed(Booking line, List<Payment> possible) {
    List<Payment> others =
        possible.stream()
            .filter(
                its ->
                    line.cameBack()
                        && its.decision().kind().paysWorker()
                        && line.amountMinor() <= its.decision().amountMinor()
                        && wasSealedBy(line, its.slot()))
            .toList();
    if (others.isEmpty()) {
      resolved.add(named, line);
      return;
    }
    resolved.add(named, line.doubted());
    history.strays().add(line.doubted());
    if (books.handOver(named).filter(HandOvers.Item::returned).isEmpty()) {
      others.stream()
          .filter(its -> line.isFor(its.decision().amountMinor()))
          .limit(MAX_NAMED)
          .forEach(
              its ->
                  report(
                      Finding.Type.UNCHECKED,
                      its,
                      line,
                      "this credit may be its return, with the reference cut to "));
    }
  }

  private boolean wasSealedBy(Booking line, SlotId slot) {
    return !(books.logged(slot) instanceof Books.Logged.Sealed(var _, Instant at))
        || line.day()
            .filter(day -> day.plusDays(1).isBefore(history.profile().dayOf(at)))
            .isEmpty();
  }

  /**
   * Equal transfers take equal payments in turn, so only one too many is a repeat. A booking that
   * is shown again goes where it went before.
   */
  private Payment choose(Booking line, List<Payment> equal, Map<SlotId, List<Booking>> given) {
    var firstByFit = new TreeMap<Fit, Payment>(Map.of(Fit.TAKEN, equal.getLast()));
    equal.forEach(
        its ->
            firstByFit.putIfAbsent(
                fit(line, its.slot(), given.getOrDefault(its.slot(), List.of())), its));
    return firstByFit.firstEntry().getValue();
  }

  private Fit fit(Booking line, SlotId slot, List<Booking> given) {
    List<Booking> before = debits(slot, given);
    if (before.isEmpty()) {
      return resolved.has(slot) ? Fit.TAKEN : Fit.FREE;
    }
    if (debits(slot, Stream.concat(given.stream(), Stream.of(line)).toList()).size()
        > before.size()) {
      return Fit.TAKEN;
    }
    return before.stream().anyMatch(its -> its.day().equals(line.day()))
        ? Fit.SHOWN_THAT_DAY
        : Fit.SHOWN;
  }

  private List<Booking> debits(SlotId slot, List<Booking> inHand) {
    return history
        .tally(inHand, slot)
        .counted()
        .map(Tally.Booked::booking)
        .filter(its -> !its.cameBack())
        .toList();
  }

  private void report(Finding.Type type, Payment payment, Booking line, String words) {
    findings.accept(
        new Finding(
            type,
            payment.slot().reference(genesis),
            line.line(),
            payment.decision().id(),
            words + named.reference(genesis)));
  }

  /**
   * The payments at this bank whose references start with the named one, by each spelling of their
   * accounts. The empty account has them all.
   */
  private Map<String, List<Payment>> longerOnes() {
    var accounts = new HashMap<Hash, String>();
    lines.stream()
        .flatMap(line -> Stream.of(line.account(), PayeeAccounts.withoutBic(line.account())))
        .filter(account -> !account.isEmpty())
        .forEach(account -> accounts.put(opener.tagOf(account), account));
    // Only a number may be written otherwise than its decision has it.
    boolean needsKeys =
        lines.stream()
            .map(line -> PayeeAccounts.withoutBic(line.account()))
            .anyMatch(its -> its.isEmpty() || Character.isDigit(its.charAt(0)));
    var payments = new HashMap<String, List<Payment>>();
    Consumer<HandOvers.Item> visitor =
        item -> {
          var slot = new SlotId(named.lane(), item.slot());
          Entry entry = opener.entry(slot).orElse(null);
          String account = entry == null ? null : accounts.get(entry.leaf().tag());
          Optional<Decision> decision =
              entry != null && account != null
                  ? opener.byAccount(account, entry)
                  : needsKeys ? opener.byLoggedKey(slot) : Optional.empty();
          decision.ifPresent(
              opened ->
                  Stream.concat(PayeeAccounts.spellingsOf(opened).stream(), Stream.of(""))
                      .map(its -> payments.computeIfAbsent(its, _ -> new ArrayList<>()))
                      .forEach(same -> same.add(new Payment(slot, opened))));
        };
    long end = books.endSlot(named.lane());
    for (long first = named.slot() * 10, count = 10; first < end; first *= 10, count *= 10) {
      books.forEachHandOver(new SlotId(named.lane(), first), Math.min(first + count, end), visitor);
    }
    return payments;
  }
}
