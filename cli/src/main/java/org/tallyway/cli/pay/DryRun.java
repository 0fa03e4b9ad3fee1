package org.tallyway.cli.pay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Refusal;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.Slips;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.text.Money;
import org.tallyway.runtime.text.Terminal;

/** {@code decide --check}: every error by line, and totals. It contacts no node. */
final class DryRun {
  private static final AccountForm ANY_TOKEN = AccountForm.matching(".+");

  private record Heading(String currency, Kind kind) {}

  private record Total(long count, BigInteger amountMinor) {
    Total plus(Total other) {
      return new Total(count + other.count, amountMinor.add(other.amountMinor));
    }
  }

  private final Optional<List<String>> banks;
  private final Map<String, Optional<AccountForm>> forms;
  private final boolean json;
  private final PrintWriter out;
  private final SeenIds seen = new SeenIds();
  private final Map<Heading, Total> totals =
      new TreeMap<>(Comparator.comparing(Heading::currency).thenComparing(Heading::kind));
  private long valid;
  private long repeats;
  private long errors;

  /** {@code forms} is empty for a bank whose form of accounts is not known here. */
  DryRun(
      Optional<List<String>> banks,
      Function<String, Optional<AccountForm>> forms,
      boolean json,
      PrintWriter out) {
    this.forms = banks.orElse(List.of()).stream().collect(Collectors.toMap(bank -> bank, forms));
    this.banks = banks;
    this.json = json;
    this.out = out;
  }

  /** Prints the errors alone, and counts them. */
  long reportErrors(Rows<Decision> rows) throws IOException {
    for (Optional<Row<Decision>> row = rows.next(); row.isPresent(); row = rows.next()) {
      switch (row.get()) {
        case Row.Settled<Decision>(ResultLine refusal) -> report(refusal);
        case Row.Send<Decision> send -> check(send.line(), send.item());
      }
    }
    if (valid + errors == 0) {
      throw new Failure(
          Exit.USAGE, "the file holds no decisions", "Check the export that wrote it.");
    }
    return errors;
  }

  Exit run(Rows<Decision> rows) throws IOException {
    reportErrors(rows);
    if (json) {
      out.println(new String(Json.object(this::writeSummary), UTF_8));
    } else {
      printSummary();
    }
    return errors == 0 ? Exit.DONE : Exit.REFUSED;
  }

  private void check(long line, Decision typed) {
    AccountForm form =
        forms
            .getOrDefault(typed.bank(), Optional.empty())
            .orElse(
                AccountForm.ALPHANUMERIC.faultOf(typed.inCapitals().account()).isEmpty()
                    ? AccountForm.ALPHANUMERIC
                    : ANY_TOKEN);
    Decision decision = form.spell(typed);
    if (banks.isPresent() && !banks.get().contains(decision.bank())) {
      refuse(
          line, decision, Refusal.INVALID, "bank must be one of " + String.join(", ", banks.get()));
      return;
    }
    Optional<String> slip = Slips.in(decision, form);
    if (slip.isPresent()) {
      refuse(line, decision, Refusal.INVALID, slip.get());
      return;
    }
    switch (seen.add(decision)) {
      case NEW -> {
        valid++;
        totals.merge(
            new Heading(decision.currency(), decision.kind()),
            new Total(1, BigInteger.valueOf(decision.amountMinor())),
            Total::plus);
      }
      case REPEAT -> repeats++;
      case CONFLICT ->
          refuse(
              line,
              decision,
              Refusal.ID_CONFLICT,
              "an earlier line has this id with other content");
    }
  }

  private void refuse(long line, Decision decision, Refusal reason, String detail) {
    report(ResultLine.of(line, new DecisionResult.Refused(decision.id(), reason, detail)));
  }

  private void report(ResultLine refusal) {
    errors++;
    JsonValue fields = Json.parse(refusal.json().getBytes(UTF_8));
    out.println(
        json
            ? refusal.json()
            : "line " + fields.number("line") + ": " + Terminal.printable(fields.text("detail")));
  }

  private void printSummary() {
    totals.forEach(
        (heading, total) ->
            out.printf(
                Locale.ROOT,
                "%s %-8s %20s in %,d%n",
                heading.currency(),
                heading.kind().code(),
                Money.major(total.amountMinor(), heading.currency()),
                total.count()));
    out.printf(
        Locale.ROOT,
        "%,d valid, %,d repeated exactly and counted once, %,d with errors. Nothing was issued.%n",
        valid,
        repeats,
        errors);
    if (errors > 0) {
      out.println("Correct those lines, and check the file again.");
    }
  }

  private void writeSummary(JsonGenerator summary) throws IOException {
    summary.writeNumberField("valid", valid);
    summary.writeNumberField("repeats", repeats);
    summary.writeNumberField("errors", errors);
    Json.writeList(
        summary,
        "totals",
        totals.entrySet(),
        (item, each) -> {
          item.writeStartObject();
          item.writeStringField("currency", each.getKey().currency());
          item.writeStringField("kind", each.getKey().kind().code());
          item.writeNumberField("count", each.getValue().count());
          item.writeNumberField("amount_minor", each.getValue().amountMinor());
          item.writeStringField(
              "amount", Money.major(each.getValue().amountMinor(), each.getKey().currency()));
          item.writeEndObject();
        });
  }
}
