package org.tallyway.cli.worker;

import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementSink;
import org.tallyway.csv.SpreadsheetText;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.statement.Holds;
import org.tallyway.runtime.text.Money;

/** Writes a statement for a spreadsheet, where text must stay text and amounts be numbers. */
final class StatementCsv implements StatementSink {
  private static final List<String> COLUMNS =
      List.of(
          "sealed_at",
          "kind",
          "amount",
          "amount_minor",
          "currency",
          "reason",
          "id",
          "worker",
          "payee_name",
          "ref",
          "bank",
          "account",
          "reference",
          "lane",
          "slot",
          "ordinal",
          "outcome",
          "returned_minor",
          "local_date",
          "paid",
          "held",
          "taken_back",
          "released",
          "replaces");

  private final CSVPrinter out;
  private final Genesis genesis;
  private final Banks banks;
  private final Holds holds = new Holds();

  /** What no bank is known to have confirmed is in no column of sums but {@code held}. */
  StatementCsv(Writer file, Genesis genesis, Banks banks) throws IOException {
    this.banks = banks;
    file.write(SpreadsheetText.BYTE_ORDER_MARK);
    out =
        new CSVPrinter(file, CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.NON_NUMERIC).get());
    this.genesis = genesis;
    out.printRecord(COLUMNS);
  }

  @Override
  public void entry(StatementEntry entry) throws IOException {
    Optional<Decision> decision = entry.decision();
    Function<Function<Decision, @Nullable String>, String> text =
        field -> decision.isPresent() ? SpreadsheetText.of(field.apply(decision.get())) : "";
    Optional<Holds.Change> held =
        decision.flatMap(its -> holds.add(its, entry.outcome(), entry.returnedMinor()));
    boolean inOwnCurrency =
        held.map(Holds.Change::currency).equals(decision.map(Decision::currency));
    out.printRecord(
        entry.sealedAt().toString(),
        decision.map(its -> its.kind().code()).orElse("unreadable"),
        decision.flatMap(Words::majorUnits).<Object>map(BigDecimal::new).orElse(""),
        decision.<Object>map(Decision::amountMinor).orElse(""),
        text.apply(Decision::currency),
        text.apply(Decision::reason),
        text.apply(Decision::id),
        text.apply(Decision::worker),
        text.apply(Decision::payeeName),
        text.apply(Decision::ref),
        text.apply(Decision::bank),
        text.apply(Decision::account),
        entry.reference().format(genesis),
        entry.lane(),
        entry.leaf().slot(),
        entry.leaf().ordinal(),
        entry.outcome().code() + banks.caveat(entry).map(words -> " (" + words + ")").orElse(""),
        entry.returnedMinor() > 0 ? (Object) entry.returnedMinor() : "",
        localDate(entry),
        carriedOut(entry, Kind.PAY),
        held.filter(_ -> inOwnCurrency).map(StatementCsv::cellOf).orElse(""),
        carriedOut(entry, Kind.CLAWBACK),
        carriedOut(entry, Kind.RELEASE),
        text.apply(its -> its.details().replaces()));
    if (held.isPresent() && !inOwnCurrency) {
      printExchange(entry, held.get());
    }
  }

  /**
   * A hold that is paid out in another currency ends in a row of its own, so that each currency
   * adds up.
   */
  private void printExchange(StatementEntry entry, Holds.Change held) throws IOException {
    Map<String, Object> cells =
        Map.of(
            "sealed_at", entry.sealedAt().toString(),
            "kind", "exchange",
            "currency", SpreadsheetText.of(held.currency()),
            "ref", SpreadsheetText.of(entry.decision().orElseThrow().ref()),
            "local_date", localDate(entry),
            "held", cellOf(held));
    out.printRecord(COLUMNS.stream().map(column -> cells.getOrDefault(column, "")).toList());
  }

  private static String localDate(StatementEntry entry) {
    return LocalDate.ofInstant(entry.sealedAt(), ZoneId.systemDefault()).toString();
  }

  /** Below zero for what ends a hold, so the column adds up to the most that is still held. */
  private static Object cellOf(Holds.Change held) {
    if (held.minor().isEmpty()) {
      return "unknown";
    }
    long minor = held.minor().getAsLong();
    return Money.majorUnits(Math.abs(minor), held.currency())
        .map(BigDecimal::new)
        .<Object>map(major -> minor < 0 ? major.negate() : major)
        .orElse("");
  }

  /** What the bank carried out of that kind, less any part that came back, so a column adds up. */
  private Object carriedOut(StatementEntry entry, Kind kind) {
    return entry
        .decision()
        .filter(its -> its.kind() == kind && entry.outcome() == PaymentOutcome.PAID)
        .filter(_ -> banks.caveat(entry).isEmpty())
        .flatMap(
            its ->
                Money.majorUnits(
                    Math.max(0, its.amountMinor() - entry.returnedMinor()), its.currency()))
        .<Object>map(BigDecimal::new)
        .orElse("");
  }
}
