package org.tallyway.cli.worker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.statement.AccountHistory;
import org.tallyway.client.statement.CertifiedCount;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementSink;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.text.Terminal;

/**
 * Looks for the references of pasted bank lines among the entries. Their other text decides
 * nothing, so a line agrees only with a {@link Booking} that the worker has entered.
 */
final class ReferenceSearch implements StatementSink {
  private record Finding(boolean agrees, String sentence) {}

  /**
   * What the statement has under a reference.
   *
   * @param became its outcome in words
   * @param byBank whether that is a bank's word
   */
  record Listed(
      Optional<Decision> decision, PaymentOutcome outcome, String became, boolean byBank) {
    String described() {
      return decision.map(Words::decision).orElse("it cannot be read") + ". It is " + became + ".";
    }
  }

  private final BankLines pasted;
  private final Optional<Booking> booking;
  private final Genesis genesis;
  private final Banks banks;
  private final Set<Reference> wanted;
  private final Map<Reference, Listed> found = new HashMap<>();
  private final Map<Integer, Long> lastCountedWindow = new HashMap<>();
  private final List<Finding> findings = new ArrayList<>();

  ReferenceSearch(String text, Optional<Booking> booking, Genesis genesis, Banks banks) {
    this.banks = banks;
    this.booking = booking;
    booking.ifPresent(Booking::requireWellFormed);
    this.genesis = genesis;
    pasted = new BankLines(text, genesis);
    wanted =
        pasted.mentions().stream()
            .flatMap(List::stream)
            .map(BankLines.Reading::reference)
            .collect(Collectors.toSet());
    if (wanted.isEmpty()) {
      throw new Failure(
          Exit.REFUSED,
          "that text holds no reference of this deployment, so it is not in the statement",
          "A reference looks like " + new Reference(0, 5).format(genesis) + ".");
    } else if (booking.isPresent() && pasted.mentions().size() > 1) {
      throw new Failure(
          Exit.USAGE,
          "that text holds several references, and --amount is of one booking",
          "Give one reference, once.");
    }
  }

  @Override
  public void begin(AccountHistory history) {
    history.counts().stream()
        .map(CertifiedCount::window)
        .forEach(counted -> lastCountedWindow.merge(counted.lane(), counted.window(), Math::min));
  }

  @Override
  public void entry(StatementEntry entry) {
    if (wanted.contains(entry.reference())) {
      // The bank's line may be that of the part which came back.
      PaymentOutcome outcome =
          entry.returnedMinor() > 0 ? PaymentOutcome.RETURNED : entry.outcome();
      list(
          entry.reference(),
          new Listed(
              entry.decision(), outcome, banks.outcome(entry), banks.caveat(entry).isEmpty()));
    }
  }

  void list(Reference reference, Listed entry) {
    found.put(reference, entry);
  }

  /** Call it once every entry has come. */
  void compareLines(boolean complete) {
    List<BankLines.Reading> chosen =
        pasted.mentions().stream().map(each -> listedOrShortest(each).getLast()).toList();
    boolean onlyLooksUp = pasted.holdsOnly(chosen);
    Set<Reference> seen = new HashSet<>();
    for (List<BankLines.Reading> mention : pasted.mentions()) {
      List<BankLines.Reading> readings = listedOrShortest(mention);
      Reference reference = readings.getLast().reference();
      Listed entry = found.get(reference);
      if (entry == null) {
        findings.add(new Finding(false, absent(reference, complete)));
      } else if (readings.size() > 1) {
        findings.add(
            new Finding(
                false,
                name(readings.getFirst().reference())
                    + " may run on into the digits after it. Give the reference alone, with no space in it."));
      } else if (!seen.add(reference)) {
        findings.add(
            new Finding(
                false,
                name(reference)
                    + " stands more than once in that text, and was decided once. Check that it is one booking."));
      } else {
        findings.add(compare(name(reference), entry, onlyLooksUp));
      }
    }
  }

  /** Whether every reference was paid, and nothing is left for the worker to compare. */
  boolean agrees() {
    return findings.stream().allMatch(Finding::agrees);
  }

  List<String> sentences() {
    return findings.stream().map(Finding::sentence).map(Terminal::printable).toList();
  }

  private List<BankLines.Reading> listedOrShortest(List<BankLines.Reading> mention) {
    List<BankLines.Reading> listed =
        mention.stream().filter(its -> found.containsKey(its.reference())).toList();
    return listed.isEmpty() ? mention.subList(0, 1) : listed;
  }

  private Finding compare(String name, Listed entry, boolean onlyLooksUp) {
    Optional<String> fault =
        entry
            .decision()
            .map(
                decision ->
                    booking
                        .flatMap(booked -> booked.differenceFrom(decision))
                        .or(
                            () ->
                                entry.byBank()
                                    ? faultOf(entry.outcome())
                                    : Optional.of(
                                        "is in the statement, but CHECK BY HAND: no bank has confirmed it")))
            .orElse(Optional.of("should NOT be on a bank statement"));
    String logged = ". The log has: " + entry.described();
    if (fault.isPresent()) {
      return new Finding(false, name + " " + fault.get() + logged);
    } else if (booking.isPresent()) {
      return new Finding(
          true, name + " is in the statement, with that amount, currency and direction" + logged);
    }
    return onlyLooksUp
        ? new Finding(
            true, name + " is in the statement" + logged + " Compare that with the bank's line.")
        : new Finding(
            false,
            name
                + " is in the statement, and the rest of the line is NOT CHECKED"
                + logged
                + " Compare that by hand, or add --amount, --currency and --direction.");
  }

  private static Optional<String> faultOf(PaymentOutcome outcome) {
    return switch (outcome) {
      case PAID -> Optional.empty();
      case NOT_SENT, CANCELLED, REJECTED, RECORDED ->
          Optional.of("should NOT be on a bank statement");
      case RETURNED -> Optional.of("is in the statement, but CHECK BY HAND: money came back");
      case AT_BANK, IN_DOUBT, UNKNOWN ->
          Optional.of("is in the statement, but CHECK AGAIN LATER: it is not known to be paid");
    };
  }

  private String absent(Reference reference, boolean complete) {
    if (lastCountedWindow.getOrDefault(reference.lane(), -1L)
        < Windows.windowOf(reference.slot())) {
      return name(reference)
          + " is NOT in the statement: its slot is not sealed. If the payment is new, try again in a minute.";
    }
    return name(reference)
        + (complete
            ? " is NOT in the statement. Either the passbook is not this account's, or the bank acted on something that is not in the log."
            : " is NOT among the entries shown, and the statement is not complete.");
  }

  private String name(Reference reference) {
    return reference.format(genesis);
  }
}
