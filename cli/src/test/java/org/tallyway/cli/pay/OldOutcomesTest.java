package org.tallyway.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.cli.table.TableOptions;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Remarks;
import org.tallyway.csv.Amounts;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;

@SuppressWarnings("NullAway.Init") // JUnit fills the folder.
class OldOutcomesTest {
  private final OldOutcomes table = new OldOutcomes(new Amounts(Optional.empty()));

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "hold, rejected, '', only as paid in full",
    "hold, pending, '', only as paid in full",
    "hold, paid, 30, only as paid in full",
    "clawback, returned, '', only as paid in full",
    "pay, failed, '', outcome must be",
    "pay, paid, 101, returned_minor must be"
  })
  void aRowWhoseOutcomeTheMirrorCannotRecordIsRefused(
      String kind, String outcome, String part, String cause) throws IOException {
    assertThat(read(kind, outcome, part))
        .isInstanceOfSatisfying(
            Row.Settled.class, row -> assertThat(row.result().json()).contains(cause));
  }

  @ParameterizedTest
  @CsvSource({
    "Paid, '', PAID, 0, false",
    "paid, '', RETURNED, 0, false",
    "paid, '', REJECTED, 0, true",
    "paid, 30, PAID, 0, true",
    "paid, 30, PAID, 30, false",
    "paid, 100, PAID, 30, true",
    "returned, '', PAID, 0, true",
    "returned, '', RETURNED, 0, false",
    "rejected, '', PAID, 0, true",
    "rejected, '', REJECTED, 0, false",
    "pending, '', REJECTED, 0, false",
    "'', '', REJECTED, 0, false"
  })
  void theLogMustHaveAllThatTheTableSays(
      String outcome, String part, PaymentOutcome logged, long back, boolean differs)
      throws IOException {
    assertThat(read("pay", outcome, part)).isInstanceOf(Row.Send.class);
    var result =
        new PayoutResult.Logged(
            new DecisionResult.Issued("a", 0, 0, 0, ""),
            "",
            logged,
            Remarks.ofBank("", back),
            Optional.empty());

    assertThat(table.differenceFrom(result).isPresent()).isEqualTo(differs);
  }

  private Row<Decision> read(String kind, String outcome, String part) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("old.csv"),
            "id,worker,kind,amount_minor,currency,bank,account,outcome,returned_minor\na,w,%s,100,EUR,mirror-old,A1,%s,%s\n"
                .formatted(kind, outcome, part));
    try (var rows = new DecisionTable(file, new TableOptions().with(Optional.empty()), table)) {
      return rows.next().orElseThrow();
    }
  }
}
