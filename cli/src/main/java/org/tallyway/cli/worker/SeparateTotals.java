package org.tallyway.cli.worker;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.Totals;

/** A statement's totals, with those of mirror banks apart: no bank has confirmed them. */
final class SeparateTotals {
  static final String OUTSIDE = "outside Tallyway, on the platform's word";

  private final Set<String> mirrors;
  private final Totals real = new Totals();
  private final Totals outside = new Totals();

  SeparateTotals(Set<String> mirrors) {
    this.mirrors = mirrors;
  }

  static boolean isOutside(StatementEntry entry, Set<String> mirrors) {
    return entry.decision().filter(decision -> mirrors.contains(decision.bank())).isPresent();
  }

  /** Says whether the entry is of a mirror bank. */
  boolean add(StatementEntry entry) {
    boolean isOutside = isOutside(entry, mirrors);
    (isOutside ? outside : real).add(entry);
    return isOutside;
  }

  List<String> lines(SortedMap<String, Optional<BigInteger>> heldAtMost) {
    List<String> lines = new ArrayList<>(Words.sums(real.rows(), Words::outcome));
    lines.addAll(Words.sums(outside.rows(), outcome -> outcome.code() + " " + OUTSIDE));
    Words.stillHeld(heldAtMost).forEach(lines::add);
    return lines;
  }
}
