package org.tallyway.reconcile;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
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
  private record Payment(SlotId slot, Decision decision) {}

  private final Genesis genesis;
  private final Books books;
  private final Opener opener;
  private final Consumer<Finding> findings;
  private final BiConsumer<SlotId, Booking> resolved;

  /** The lines that name one slot, and do not agree with it. */
  private final List<Booking> lines = new ArrayList<>();

  private SlotId named = SlotId.FIRST;

  CutReferences(
      Genesis genesis,
      Opener opener,
      Consumer<Finding> findings,
      BiConsumer<SlotId, Booking> resolved) {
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
    if (opener.agrees(slot, line)) {
      resolved.accept(slot, line);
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
    var taken = new HashSet<SlotId>();
    for (Booking line : lines) {
      Optional<Payment> payment = choose(line, longer, taken);
      if (payment.isPresent()) {
        SlotId slot = payment.get().slot();
        String detail = "its reference is cut to " + named.reference(genesis);
        findings.accept(
            new Finding(
                Finding.Type.CUT_REFERENCE,
                slot.reference(genesis),
                line.line(),
                payment.get().decision().id(),
                detail));
        resolved.accept(slot, line.withoutBanksCode());
      } else {
        resolved.accept(named, line);
      }
    }
    lines.clear();
  }

  /** Equal transfers take equal payments in turn, so only one too many is a repeat. */
  private Optional<Payment> choose(
      Booking line, Map<String, List<Payment>> longer, Set<SlotId> taken) {
    List<Payment> possible =
        longer.getOrDefault(clue(line.account(), line.amountMinor()), List.of());
    List<Payment> equal =
        possible.stream().filter(its -> line.isFor(its.decision().amountMinor())).toList();
    if (equal.isEmpty()) {
      return possible.stream().findFirst().filter(_ -> !opener.opens(named, line));
    }
    return equal.stream()
        .filter(its -> line.cameBack() || taken.add(its.slot()))
        .findFirst()
        .or(() -> Optional.of(equal.getLast()));
  }

  /** The payments at this bank whose references start with the named one, by their clues. */
  private Map<String, List<Payment>> longerOnes() {
    var accounts = new HashMap<Hash, String>();
    lines.stream()
        .map(Booking::account)
        .filter(account -> !account.isEmpty())
        .forEach(account -> accounts.put(opener.tagOf(account), account));
    boolean someHaveNone = lines.stream().anyMatch(line -> line.account().isEmpty());
    var payments = new HashMap<String, List<Payment>>();
    Consumer<HandOvers.Item> visitor =
        item -> {
          var slot = new SlotId(named.lane(), item.slot());
          Entry entry = opener.entry(slot).orElse(null);
          String account = entry == null ? null : accounts.get(entry.leaf().tag());
          Optional<Decision> decision =
              entry != null && account != null
                  ? opener.byAccount(account, entry)
                  : someHaveNone ? opener.byLoggedKey(slot) : Optional.empty();
          decision.ifPresent(
              opened ->
                  Stream.of(requireNonNullElse(account, ""), "")
                      .distinct()
                      .map(its -> clue(its, opened.amountMinor()))
                      .map(clue -> payments.computeIfAbsent(clue, _ -> new ArrayList<>()))
                      .forEach(same -> same.add(new Payment(slot, opened))));
        };
    long end = books.endSlot(named.lane());
    for (long first = named.slot() * 10, count = 10; first < end; first *= 10, count *= 10) {
      books.forEachHandOver(new SlotId(named.lane(), first), Math.min(first + count, end), visitor);
    }
    return payments;
  }

  private static String clue(String account, long amountMinor) {
    return account.isEmpty() ? " " + amountMinor : account;
  }
}
