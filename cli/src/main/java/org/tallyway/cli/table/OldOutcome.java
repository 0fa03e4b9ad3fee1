package org.tallyway.cli.table;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.OptionalLong;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Columns;
import org.tallyway.csv.CsvTable;

/**
 * What an old system's table says became of one of its payouts.
 *
 * @param returnedMinor the part of a paid one that came back, if the table has that column
 */
public record OldOutcome(String word, OptionalLong returnedMinor) {
  public static final String OUTCOME = "outcome";
  public static final String RETURNED_MINOR = "returned_minor";
  public static final String PAID = "paid";
  public static final String REJECTED = "rejected";
  public static final String RETURNED = "returned";
  public static final String PENDING = "pending";

  public static boolean isWord(String cell) {
    return List.of(PAID, REJECTED, RETURNED, PENDING).contains(Columns.key(cell));
  }

  /** {@code word} is the row's cell, or what stands for it. */
  public static OldOutcome read(String word, CsvTable row, Amounts amounts, long amountMinor) {
    require(isWord(word), "outcome must be paid, rejected, returned or pending");
    String cell = row.cell(RETURNED_MINOR);
    long part = cell.isBlank() ? 0 : amounts.minor(cell);
    require(part >= 0 && part <= amountMinor, "returned_minor must be from 0 to the amount");
    if (!Columns.key(word).equals(PAID)) {
      return new OldOutcome(Columns.key(word), OptionalLong.empty());
    }
    return part > 0 && part == amountMinor
        ? new OldOutcome(RETURNED, OptionalLong.empty())
        : new OldOutcome(
            PAID, row.has(RETURNED_MINOR) ? OptionalLong.of(part) : OptionalLong.empty());
  }

  public boolean isPaidInFull() {
    return word.equals(PAID) && returnedMinor.orElse(0) == 0;
  }

  public boolean hasFailed() {
    return word.equals(REJECTED) || word.equals(RETURNED);
  }
}
