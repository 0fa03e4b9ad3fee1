package org.tallyway.cli.worker;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.Totals;

/** A statement's totals, with those that no bank is known to have confirmed apart. */
final class SeparateTotals {
  private final Banks banks;
  private final Totals real = new Totals();
  private final Map<String, Totals> byCaveat = new TreeMap<>();

  SeparateTotals(Banks banks) {
    this.banks = banks;
  }

  /** Gives the entry's {@linkplain Banks#caveat caveat}. */
  Optional<String> add(StatementEntry entry) {
    Optional<String> caveat = banks.caveat(entry);
    caveat.map(words -> byCaveat.computeIfAbsent(words, _ -> new Totals())).orElse(real).add(entry);
    return caveat;
  }

  List<String> lines(SortedMap<String, Optional<BigInteger>> heldAtMost) {
    List<String> lines = new ArrayList<>(Words.sums(real.rows(), Words::outcome));
    byCaveat.forEach(
        (words, totals) ->
            lines.addAll(Words.sums(totals.rows(), its -> Banks.outcome(its, Optional.of(words)))));
    Words.stillHeld(heldAtMost).forEach(lines::add);
    byCaveat.forEach(
        (words, totals) -> {
          if (!totals.heldAtMost(true).isEmpty()) {
            lines.add("What is still held takes in holds " + words + ".");
          }
        });
    return lines;
  }
}
