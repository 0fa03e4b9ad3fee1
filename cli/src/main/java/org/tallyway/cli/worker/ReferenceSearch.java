package org.tallyway.cli.worker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.statement.AccountHistory;
import org.tallyway.client.statement.CertifiedCount;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementSink;
import org.tallyway.client.statement.Verdict;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.text.Terminal;

/** Looks for lines of a bank statement among the entries, and compares their amounts. */
final class ReferenceSearch implements StatementSink {
  private record Finding(boolean agrees, String sentence) {}

  private final BankLines pasted;
  private final Genesis genesis;
  private final Set<Reference> wanted;
  private final Map<Reference, StatementEntry> found = new HashMap<>();
  private final Map<Integer, Long> lastCountedWindow = new HashMap<>();
  private final List<Finding> findings = new ArrayList<>();

  ReferenceSearch(String text, Genesis genesis) {
    this.genesis = genesis;
    pasted = new BankLines(text, genesis);
    wanted =
        pasted.mentions().stream()
            .flatMap(mention -> mention.readings().stream())
            .map(BankLines.Reading::reference)
            .collect(Collectors.toSet());
    if (wanted.isEmpty()) {
      throw new Failure(
          Exit.REFUSED,
          "that text holds no reference of this deployment, so it is not in the statement",
          "A reference looks like " + new Reference(0, 5).format(genesis) + ".");
    }
  }

  @Override
  public void begin(AccountHistory history) {
    history.counts().stream()
        .map(CertifiedCount::window)
        .forEach(counted -> lastCountedWindow.put(counted.lane(), counted.window()));
  }

  @Override
  public void entry(StatementEntry entry) {
    if (wanted.contains(entry.reference())) {
      found.put(entry.reference(), entry);
    }
  }

  @Override
  public void end(Verdict verdict) {
    Set<Reference> seen = new HashSet<>();
    for (BankLines.Mention mention : pasted.mentions()) {
      BankLines.Reading reading = likeliest(mention);
      StatementEntry entry = found.get(reading.reference());
      if (entry == null) {
        findings.add(new Finding(false, absent(reading.reference(), verdict)));
      } else if (!reading.amounts().isEmpty() && !seen.add(reading.reference())) {
        findings.add(
            new Finding(
                false,
                name(reading.reference())
                    + " is booked more than once in that text. It was decided once."));
      } else {
        Finding compared = compare(entry, reading.amounts());
        findings.add(compared.agrees() ? doubt(entry, reading).orElse(compared) : compared);
      }
    }
    for (String line : pasted.withoutReference()) {
      findings.add(
          new Finding(false, "This line has no reference, so it is NOT checked: " + line.strip()));
    }
  }

  /** Whether every line is in the statement, and says nothing that the statement contradicts. */
  boolean agrees() {
    return findings.stream().allMatch(Finding::agrees);
  }

  List<String> sentences() {
    return findings.stream().map(Finding::sentence).map(Terminal::printable).toList();
  }

  private BankLines.Reading likeliest(BankLines.Mention mention) {
    List<BankLines.Reading> listed =
        mention.readings().stream().filter(its -> found.containsKey(its.reference())).toList();
    return listed.stream()
        .filter(its -> hasAmount(Objects.requireNonNull(found.get(its.reference())), its.amounts()))
        .findFirst()
        .orElse(listed.isEmpty() ? mention.readings().getFirst() : listed.getLast());
  }

  private static boolean hasAmount(StatementEntry entry, List<PastedAmount> amounts) {
    return entry
        .decision()
        .filter(its -> amounts.stream().anyMatch(amount -> amount.is(its)))
        .isPresent();
  }

  private Optional<Finding> doubt(StatementEntry entry, BankLines.Reading reading) {
    return entry
        .decision()
        .filter(_ -> entry.outcome() != PaymentOutcome.RETURNED)
        .flatMap(decision -> PastedWords.against(reading.words(), decision.kind()))
        .map(
            "The text says \"%s\", so the money may have gone the other way, or been taken back."
                ::formatted)
        .or(
            () ->
                Optional.of("Its amount may be a whole number there, and not that of another row.")
                    .filter(_ -> reading.unsure()))
        .map(
            why ->
                new Finding(
                    false,
                    "%s is in the statement, but CHECK BY HAND. %s The log has: %s"
                        .formatted(name(entry.reference()), why, described(entry))));
  }

  private static String described(StatementEntry entry) {
    return entry.decision().map(Words::decision).orElse("it cannot be read")
        + ". It is "
        + Words.outcome(entry)
        + ".";
  }

  private Finding compare(StatementEntry entry, List<PastedAmount> amounts) {
    String name = name(entry.reference());
    String what = described(entry);
    if (amounts.isEmpty()) {
      return new Finding(
          true, name + " is in the statement: " + what + " Compare the amount with the bank's.");
    }
    if (!hasAmount(entry, amounts)) {
      String shown = amounts.stream().map(PastedAmount::words).collect(Collectors.joining(" and "));
      return new Finding(
          false,
          name
              + " has ANOTHER AMOUNT in the statement. The line shows "
              + shown
              + ", and the log has: "
              + what);
    }
    Decision decision = entry.decision().orElseThrow();
    if (entry.outcome() != PaymentOutcome.RETURNED
        && amounts.stream()
            .anyMatch(amount -> amount.is(decision) && amount.goesAgainst(decision))) {
      return new Finding(
          false, name + " shows the money going THE OTHER WAY. The log has: " + what);
    }
    String caveat =
        amounts.stream().allMatch(amount -> amount.is(decision))
            ? ""
            : " The line has other amounts too, so check that this is the one booked.";
    return switch (entry.outcome()) {
      case NOT_SENT, CANCELLED, REJECTED ->
          new Finding(false, name + " should NOT be on a bank statement. The log has: " + what);
      case UNKNOWN ->
          new Finding(
              false,
              name
                  + " is in the statement, with that amount, but CHECK AGAIN LATER: it may have been cancelled. The log has: "
                  + what
                  + caveat);
      case PAID, RETURNED, AT_BANK, IN_DOUBT ->
          new Finding(true, name + " is in the statement, with that amount: " + what + caveat);
    };
  }

  private String absent(Reference reference, Verdict verdict) {
    if (lastCountedWindow.getOrDefault(reference.lane(), -1L)
        < Windows.windowOf(reference.slot())) {
      return name(reference)
          + " is NOT in the statement: its slot is not sealed. If the payment is new, try again in a minute.";
    }
    return name(reference)
        + (verdict.complete()
            ? " is NOT in the statement. Either the passbook is not this account's, or the bank acted on something that is not in the log."
            : " is NOT among the entries shown, and the statement is not complete.");
  }

  private String name(Reference reference) {
    return reference.format(genesis);
  }
}
