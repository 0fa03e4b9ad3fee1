package org.tallyway.cli.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.protocol.decision.PaymentOutcome.AT_BANK;
import static org.tallyway.protocol.decision.PaymentOutcome.CANCELLED;
import static org.tallyway.protocol.decision.PaymentOutcome.PAID;
import static org.tallyway.protocol.decision.PaymentOutcome.RECORDED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.cli.table.TableOptions;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.ExportRow;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;

@SuppressWarnings("NullAway.Init") // JUnit fills the folder.
class ComparisonTest {
  private static final String MIRROR = "mirror-old";
  private static final long END_MS = 100;

  @TempDir Path folder;

  @Test
  void itListsEachSortOfDifferenceAndNothingElse() throws IOException {
    var comparison =
        new Comparison(
            MIRROR,
            END_MS,
            read(
                """
                same,1.00,EUR,de 89,Paid,,x
                held,1.00,EUR,DE89,paid,,x
                more,1.01,EUR,DE89,paid,,x
                elsewhere,1.00,EUR,DE88,paid,,x
                came-back,1.00,EUR,DE89,returned,,x
                part,1.00,EUR,DE89,paid,30,x
                unlogged,1.00,EUR,DE89,paid,,x
                both,1.00,EUR,DE89,paid,,x
                moved,1.00,EUR,DE89,rejected,,x
                late,1.00,EUR,DE89,paid,,x
                failed-live,1.00,EUR,DE89,paid,,x
                stopped-live,1.00,EUR,DE89,paid,,x
                same,1.00,EUR,DE89,paid,,x
                """));
    List.of("same", "came-back", "part").forEach(id -> log(comparison, id, MIRROR, 1, PAID));
    List.of("more", "elsewhere", "unpaid").forEach(id -> log(comparison, id, MIRROR, 1, AT_BANK));
    List.of("both", "moved", "live").forEach(id -> log(comparison, id, "north", 1, PAID));
    log(comparison, "failed-live", "north", 1, PaymentOutcome.REJECTED);
    log(comparison, "stopped-live", "north", 1, CANCELLED);
    log(comparison, "held", MIRROR, 1, RECORDED);
    log(comparison, "withdrawn", MIRROR, 1, CANCELLED);
    List.of("late", "next-day").forEach(id -> log(comparison, id, MIRROR, END_MS, PAID));

    assertThat(comparison.differences())
        .extracting(found -> found.id() + " " + found.difference())
        .containsExactly(
            "more amount",
            "elsewhere account",
            "came-back outcome",
            "part outcome",
            "unlogged only_old",
            "both live_and_old",
            "failed-live live_and_old",
            "same twice_in_old",
            "unpaid only_tallyway");
  }

  @Test
  void aRowThatCannotBeReadStopsTheComparison() {
    assertThatThrownBy(() -> read("a,1.00,EUR,DE89,paid,,x\nb,1.00,EUR,DE89,sent,,x\n"))
        .hasMessageContaining("line 3: outcome must be");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '\'',
      value = {
        "a,1.00,EUR,DE89,paid,,\"~b,1.00,EUR,DE89,paid,,~c,1.00,EUR,DE89,paid,,\"~|hold other rows",
        "a,1.00,EUR,DE89,paid,,~id,amount_minor,currency,account,outcome,returned_minor,note~|second header",
        "NULL,1.00,EUR,DE89,paid,,~|may stand for an empty cell",
        "a,1.00,EUR,DE89,paid,5|cut short"
      })
  void aTableThatCouldHideADifferenceIsRefused(String rows, String cause) {
    assertThatThrownBy(() -> read(rows.replace('~', '\n'))).hasMessageContaining(cause);
  }

  private List<OldPayouts.Row> read(String rows) throws IOException {
    Path file = folder.resolve("old.csv");
    Files.writeString(file, "id,amount,currency,account,outcome,returned_minor,note\n" + rows);
    return OldPayouts.read(file, new TableOptions().with(Optional.empty()));
  }

  private static void log(
      Comparison comparison, String id, String bank, long atMs, PaymentOutcome outcome) {
    var decision = new Decision(id, "w", Kind.PAY, 100, "EUR", bank, "DE89", null, null, null);
    var logged = new LoggedDecision(0, decision, "engine", "", atMs);
    DatedOutcome first = DatedOutcome.loggedAt(atMs);
    comparison.take(new ExportRow(0, "TW", logged, false, DatedOutcome.NONE, first));
    comparison.take(
        new ExportRow(
            0, "TW", logged, true, first, new DatedOutcome(outcome, Remarks.NONE, END_MS + 1)));
  }
}
