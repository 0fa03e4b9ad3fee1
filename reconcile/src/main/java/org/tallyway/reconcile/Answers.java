package org.tallyway.reconcile;

import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallyway.csv.Columns;
import org.tallyway.csv.DecimalMark;
import org.tallyway.reconcile.TableLayout.Column;
import org.tallyway.reconcile.TableLayout.Debits;
import org.tallyway.reconcile.TableLayout.Meaning;
import org.tallyway.reconcile.TableLayout.Role;

/**
 * What a person says of a table. A {@link Proposal} guesses only the rest.
 *
 * @param columns by heading
 * @param words by the text of a status, a direction or a label. {@code HEADING:TEXT} is that text
 *     in one column only.
 * @param currency may be empty
 */
public record Answers(
    Map<String, Role> columns,
    Map<String, Meaning> words,
    @Nullable Debits debits,
    String currency,
    @Nullable DecimalMark decimalMark,
    @Nullable DateOrder dateOrder) {
  public Answers {
    currency = currency.toUpperCase(Locale.ROOT);
  }

  /** Only what holds for a single file. */
  public static Answers of(String currency, Optional<DecimalMark> mark) {
    return new Answers(Map.of(), Map.of(), null, currency, mark.orElse(null), null);
  }

  /** These answers, and a layout's where they give none. */
  Answers over(TableLayout before) {
    var roles = new LinkedHashMap<String, Role>();
    var meanings = new LinkedHashMap<>(before.labels());
    for (Column column : before.columns()) {
      roles.put(Columns.key(column.heading()), column.holds());
      column.values().forEach((text, its) -> meanings.put(column.heading() + ":" + text, its));
    }
    roles.putAll(rolesByKey());
    words.forEach(meanings::putLast);
    return new Answers(
        roles,
        meanings,
        requireNonNullElse(debits, before.debits()),
        currency.isEmpty() ? before.currency() : currency,
        decimalMark == null ? before.decimalMark() : decimalMark,
        dateOrder == null ? before.dateOrder() : dateOrder);
  }

  /** A confirmed layout, with the currency and decimal mark that are given for this file. */
  TableLayout appliedTo(TableLayout layout) {
    Answers all = over(layout);
    return new TableLayout(
        layout.columns(),
        layout.labels(),
        layout.debits(),
        all.currency,
        all.decimalMark,
        layout.dateOrder());
  }

  Map<String, Role> rolesByKey() {
    var roles = new HashMap<String, Role>();
    columns.forEach((heading, role) -> roles.put(Columns.key(heading), role));
    return roles;
  }

  Map<String, Meaning> valuesUnder(String heading) {
    var values = new TreeMap<String, Meaning>();
    words.forEach(
        (text, meaning) -> {
          String[] parts = text.split(":", 2);
          boolean here = parts.length == 2 && Columns.key(parts[0]).equals(Columns.key(heading));
          if (!meaning.isFigure() && (here || parts.length == 1)) {
            values.put(TableLayout.valueKey(parts[parts.length - 1]), meaning);
          }
        });
    return values;
  }

  Map<String, Meaning> labels() {
    var labels = new HashMap<String, Meaning>();
    words.forEach(
        (text, meaning) -> {
          boolean mayBeLabel =
              meaning == Meaning.NOTHING || BankWords.likelyLabel(text).isPresent();
          if (meaning.isFigure() || (mayBeLabel && !text.contains(":"))) {
            labels.put(TableRow.label(text), meaning);
          }
        });
    return labels;
  }
}
