package org.tallyway.cli.worker;

import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.Totals;
import org.tallyway.client.statement.Verdict;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.text.Money;

/** Amounts, times and users' text, as people read them. */
final class Words {
  static final String WHEN_EMPTY =
      "A link for the wrong account or bank looks the same, so check it against a bank line.";

  private static final int MAX_OFFENCES_SHOWN = 10;

  private Words() {}

  static Optional<String> majorUnits(Decision decision) {
    return Money.majorUnits(decision.amountMinor(), decision.currency());
  }

  static String amount(Decision decision) {
    return Money.words(decision.amountMinor(), decision.currency());
  }

  static String decision(Decision decision) {
    return "%s of %s, account %s at %s, id %s%s%s"
        .formatted(
            decision.kind().code(),
            amount(decision),
            decision.account(),
            decision.bank(),
            decision.id(),
            replaced(decision),
            decision.reason() == null ? "" : ": " + decision.reason());
  }

  static String time(Instant instant) {
    return instant.truncatedTo(ChronoUnit.SECONDS).toString();
  }

  static String conviction(Conviction conviction) {
    return "the operator was convicted of %s in lane %s, window %s; %s"
        .formatted(
            conviction.evidence().offence().code(),
            conviction.charge().lane(),
            conviction.charge().window(),
            conviction.forfeited() > 0
                ? "its bond of " + conviction.forfeited() + " was forfeited"
                : "that bond was already gone");
  }

  /** The verdict in one sentence, then whatever a reader should know beside it. */
  static List<String> verdict(Verdict verdict) {
    List<String> lines = new ArrayList<>();
    lines.add(headline(verdict));
    lines.addAll(remarks(verdict));
    record(verdict).ifPresent(lines::add);
    return lines;
  }

  /** Those about this account. */
  static List<String> remarks(Verdict verdict) {
    List<String> lines = new ArrayList<>(verdict.faults());
    if (verdict.later() > 0) {
      lines.add(
          "Entries sealed after that time: %s. Others from after it may be absent."
              .formatted(verdict.later()));
    }
    verdict.offences().stream()
        .limit(MAX_OFFENCES_SHOWN)
        .forEach(
            offence -> lines.add("This concerns you: " + conviction(offence.conviction()) + "."));
    for (Receipt receipt : verdict.brokenReceipts()) {
      lines.add(
          "The operator signed a receipt, and did not seal it: " + decision(receipt.open()) + ".");
    }
    return lines;
  }

  /** The operator's convictions, whomever they concern. */
  static Optional<String> record(Verdict verdict) {
    Status latest = verdict.convictions().latest();
    return Optional.of(
            "The operator has been convicted of cheating (convictions: %s), and is now %s."
                .formatted(latest.convictions().size(), latest.standing().code()))
        .filter(_ -> latest.convictions().size() > 0);
  }

  private static String headline(Verdict verdict) {
    String form;
    if (!verdict.complete()) {
      form = "NOT COMPLETE as of %s: %s verified.";
    } else if (showsCheating(verdict)) {
      form =
          "The operator CHEATED about this account. The list is what it had sealed as of %s: %s.";
    } else if (!verdict.confirmed()) {
      form = "Matches the operator's own count as of %s: %s. No watch has confirmed that count.";
    } else if (verdict.entries() == 0) {
      form = "NOTHING FOUND as of %s: %s about this one account at one bank. " + WHEN_EMPTY;
    } else {
      form = "Complete and verified as of %s: %s. It covers one account at one bank.";
    }
    return form.formatted(time(verdict.asOf()), entries(verdict.entries()));
  }

  static boolean showsCheating(Verdict verdict) {
    return !verdict.offences().isEmpty() || !verdict.brokenReceipts().isEmpty();
  }

  static String entries(long count) {
    return count + (count == 1 ? " entry" : " entries");
  }

  /** What was executed, and then a line for each other outcome. */
  static List<String> sums(List<Totals.Row> rows, Function<PaymentOutcome, String> inWords) {
    Map<PaymentOutcome, List<String>> sums =
        new TreeMap<>(
            Comparator.<PaymentOutcome, Boolean>comparing(its -> its != PaymentOutcome.PAID)
                .thenComparing(Comparator.naturalOrder()));
    for (Totals.Row row : rows) {
      sums.computeIfAbsent(row.group().outcome(), _ -> new ArrayList<>())
          .add(
              row.group().kind().code()
                  + " "
                  + Money.words(row.amountMinor(), row.group().currency())
                  + (row.returnedMinor().signum() > 0
                      ? " (of which "
                          + Money.words(row.returnedMinor(), row.group().currency())
                          + " came back)"
                      : ""));
    }
    return sums.entrySet().stream()
        .map(
            sum ->
                "Total %s: %s."
                    .formatted(inWords.apply(sum.getKey()), String.join(", ", sum.getValue())))
        .toList();
  }

  /**
   * A {@code pay} to another account can end a hold, and no passbook opens both accounts. So the
   * entries prove only the most that is held.
   */
  static Stream<String> stillHeld(SortedMap<String, Optional<BigInteger>> byCurrency) {
    return byCurrency.entrySet().stream()
        .map(
            held ->
                held.getValue()
                    .map(
                        minor ->
                            "Still held: "
                                + Money.words(minor, held.getKey())
                                + (minor.signum() > 0
                                    ? ", less any of it that was paid to another account."
                                    : "."))
                    .orElse("It is not known how much " + held.getKey() + " is still held."));
  }

  /** A remark to follow a decision's other words, or nothing. */
  static String replaced(Decision decision) {
    String id = decision.details().replaces();
    return id == null ? "" : "  (replaces " + id + ")";
  }

  /** The part of an entry's money that came back, if one did. */
  static Optional<String> partBack(StatementEntry entry) {
    return entry
        .decision()
        .filter(_ -> entry.returnedMinor() > 0)
        .map(decision -> Money.words(entry.returnedMinor(), decision.currency()) + " came back");
  }

  static String outcome(PaymentOutcome outcome) {
    return switch (outcome) {
      case PAID -> "executed by the bank";
      case NOT_SENT -> "not sent to the bank";
      case AT_BANK -> "at the bank and not settled";
      case IN_DOUBT -> "sent with no answer from the bank";
      case REJECTED -> "rejected by the bank";
      case CANCELLED -> "cancelled";
      case RETURNED -> "executed and then returned";
      case RECORDED -> "recorded with no money moved";
      case UNKNOWN -> "of unknown outcome";
    };
  }

  /** Whether the operator's count would not have led to this entry. */
  static boolean isHidden(StatementEntry entry) {
    return !entry.counted() || entry.misnumbered();
  }
}
