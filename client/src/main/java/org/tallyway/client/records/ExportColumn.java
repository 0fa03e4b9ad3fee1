package org.tallyway.client.records;

import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.WaitReason;

/**
 * One column of an export, in every format.
 *
 * @param value gives a {@link String}, a {@link Long} or an {@link Instant}, by its type, or null
 */
public record ExportColumn(String name, Type type, Function<ExportRow, @Nullable Object> value) {
  public enum Type {
    TEXT,
    NUMBER,
    TIME
  }

  public static final List<ExportColumn> ALL =
      List.of(
          text("row", row -> row.isChange() ? "change" : "decision"),
          new ExportColumn("at", Type.TIME, row -> Instant.ofEpochMilli(row.after().atMs())),
          text("id", row -> row.decision().id()),
          text("worker", row -> row.decision().worker()),
          text("kind", row -> row.decision().kind().code()),
          // Once for each decision, so that the column's sum is what was decided.
          new ExportColumn(
              "amount_minor",
              Type.NUMBER,
              row -> row.isChange() ? null : row.decision().amountMinor()),
          text("currency", row -> row.decision().currency()),
          text("bank", row -> row.decision().bank()),
          text("account", row -> row.decision().account()),
          text("outcome", row -> row.after().outcome().code()),
          number("paid_change_minor", ExportRow::paidChangeMinor),
          number("returned_change_minor", ExportRow::returnedChangeMinor),
          text("bank_code", row -> unlessEmpty(row.after().remarks().bankCode())),
          text(
              "needs_person",
              row -> row.after().remarks().reason().map(WaitReason::code).orElse(null)),
          text("reference", ExportRow::reference),
          text("payee_name", row -> row.decision().payeeName()),
          text("reason", row -> row.decision().reason()),
          text("ref", row -> row.decision().ref()),
          text("replaces", row -> row.decision().details().replaces()),
          text("batch", row -> unlessEmpty(row.logged().batch())),
          text("caller", row -> unlessEmpty(row.logged().caller())),
          number("logged_at_ms", row -> row.logged().loggedAtMs()),
          number("outcome_at_ms", row -> row.after().atMs()),
          number("lane", row -> (long) row.lane()),
          number("slot", row -> row.logged().slot()),
          new ExportColumn(
              "change_of_minor",
              Type.NUMBER,
              row -> row.isChange() ? row.decision().amountMinor() : null));

  /** Those of an export of release 0.4.0. */
  public static final List<ExportColumn> FIRST = ALL.subList(0, 25);

  private static ExportColumn text(String name, Function<ExportRow, @Nullable Object> value) {
    return new ExportColumn(name, Type.TEXT, value);
  }

  private static ExportColumn number(String name, ToLongFunction<ExportRow> value) {
    return new ExportColumn(name, Type.NUMBER, value::applyAsLong);
  }

  private static @Nullable String unlessEmpty(String text) {
    return text.isEmpty() ? null : text;
  }
}
