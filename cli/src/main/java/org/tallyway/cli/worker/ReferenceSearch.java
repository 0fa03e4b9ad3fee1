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
import java.util.stream.Stream;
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
  private static final Set<PaymentOutcome> NOT_EXECUTED =
      Set.of(PaymentOutcome.NOT_SENT, PaymentOutcome.CANCELLED, PaymentOutcome.REJECTED);

  private record Finding(boolean agrees, String sentence) {}

  /**
   * What the statement has under a reference.
   *
   * @param became its outcome in words
   */
  record Listed(Optional<Decision> decision, PaymentOutcome outcome, String became) {
    String described() {
      return decision.map(Words::decision).orElse("it cannot be read") + ". It is " + became + ".";
    }

    boolean hasOneOf(List<PastedAmount> amounts) {
      return decision.filter(its -> amounts.stream().anyMatch(each -> each.is(its))).isPresent();
    }
  }

  private final BankLines pasted;
  private final Genesis genesis;
  private final Set<Reference> wanted;
  private final Map<Reference, Listed> found = new HashMap<>();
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
      list(entry.reference(), new Listed(entry.decision(), entry.outcome(), Words.outcome(entry)));
    }
  }

  void list(Reference reference, Listed entry) {
    found.put(reference, entry);
  }

  @Override
  public void end(Verdict verdict) {
    compareLines(verdict.complete());
  }

  void compareLines(boolean complete) {
    List<BankLines.Reading> readings = pasted.mentions().stream().map(this::likeliest).toList();
    Set<Reference> withAmount =
        readings.stream()
            .filter(reading -> !reading.amounts().isEmpty())
            .map(BankLines.Reading::reference)
            .collect(Collectors.toSet());
    Set<Reference> seen = new HashSet<>();
    for (BankLines.Reading reading : readings) {
      Reference reference = reading.reference();
      Listed entry = found.get(reference);
      // Banks often print a reference twice in one booking.
      boolean echo =
          reading.amounts().isEmpty()
              && withAmount.contains(reference)
              && !PastedAmount.hasWholeNumber(reading.words());
      if (entry == null) {
        findings.add(new Finding(false, absent(reference, complete)));
      } else if (!echo && !seen.add(reference)) {
        findings.add(
            new Finding(
                false,
                name(reference) + " is booked more than once in that text. It was decided once."));
      } else {
        findings.add(compare(entry, reading, echo));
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
        .filter(its -> Objects.requireNonNull(found.get(its.reference())).hasOneOf(its.amounts()))
        .findFirst()
        .orElse(listed.isEmpty() ? mention.readings().getFirst() : listed.getLast());
  }

  private Finding compare(Listed entry, BankLines.Reading reading, boolean echo) {
    String name = name(reading.reference());
    String logged = " The log has: " + entry.described();
    List<PastedAmount> amounts = reading.amounts();
    if (!amounts.isEmpty() && !entry.hasOneOf(amounts)) {
      String shown = amounts.stream().map(PastedAmount::words).collect(Collectors.joining(" and "));
      return new Finding(
          false,
          "%s has ANOTHER AMOUNT in the statement. The line shows %s, and the log has: %s"
              .formatted(name, shown, entry.described()));
    }
    if (entry.decision().isEmpty() || NOT_EXECUTED.contains(entry.outcome())) {
      return new Finding(false, name + " should NOT be on a bank statement." + logged);
    }
    Decision decision = entry.decision().get();
    String byHand = name + " is in the statement, but CHECK BY HAND. ";
    if (entry.outcome() == PaymentOutcome.RETURNED) {
      return new Finding(false, byHand + "The money came back." + logged);
    }
    if (amounts.stream().anyMatch(amount -> amount.is(decision) && amount.goesAgainst(decision))) {
      return new Finding(false, name + " shows the money going THE OTHER WAY." + logged);
    }
    Optional<String> doubt = doubt(reading, decision, echo);
    if (doubt.isPresent()) {
      return new Finding(false, byHand + doubt.get() + logged);
    }
    String listed = name + " is in the statement" + (amounts.isEmpty() ? "" : ", with that amount");
    if (entry.outcome() == PaymentOutcome.UNKNOWN) {
      return new Finding(
          false, listed + ", but CHECK AGAIN LATER: it may have been cancelled." + logged);
    }
    String advice = amounts.isEmpty() && !echo ? " Compare the amount with the bank's." : "";
    return new Finding(true, listed + ": " + entry.described() + advice);
  }

  /** Why a line that contradicts nothing may still not be this decision's. */
  private static Optional<String> doubt(
      BankLines.Reading reading, Decision decision, boolean echo) {
    Optional<String> word = PastedWords.against(reading.words(), decision.kind());
    List<PastedAmount> amounts = reading.amounts();
    if (word.isPresent()) {
      return word.map(
          "The text says \"%s\", so the money may have gone the other way, or been taken back."
              ::formatted);
    } else if (reading.unsure()) {
      return Optional.of("Its amount may be a whole number there, and not that of another row.");
    } else if (amounts.isEmpty()) {
      return Optional.of("No amount could be read for this line.")
          .filter(_ -> !echo && !reading.isBare());
    } else if (!amounts.stream().allMatch(amount -> amount.is(decision))) {
      return Optional.of("The line has other amounts too, and one of those may be the one booked.");
    }
    // Its sign or currency may have been wrapped onto another row.
    Stream<PastedAmount> amongRows =
        PastedAmount.in(reading.words()).stream().filter(amount -> amount.is(decision));
    List<PastedAmount> readings = Stream.concat(amounts.stream(), amongRows).toList();
    return readings.stream()
        .flatMap(amount -> Leftovers.around(amount, decision).stream())
        .findFirst()
        .map("\"%s\" stands with the amount, and may change what it means."::formatted)
        .or(
            () ->
                readings.stream()
                    .flatMap(amount -> UnreadDirection.around(amount, decision).stream())
                    .findFirst()
                    .map(
                        "The amount has no sign, and \"%s\" may say which way the money went."
                            ::formatted));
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
