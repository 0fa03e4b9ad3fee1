package org.tallyway.gateway.bank.iso;

import java.util.Collection;
import java.util.List;
import org.tallyway.gateway.bank.Attempt;

/** A bank's word that it has settled, or only accepted, an attempt that had been called unpaid. */
public record LateWord(Attempt attempt, boolean settled) {
  private static final String ACCEPTED = ".accepted";

  static List<LateWord> named(Collection<String> names) {
    return names.stream()
        .flatMap(
            name ->
                Records.attemptsIn(name).stream()
                    .map(attempt -> new LateWord(attempt, !name.endsWith(ACCEPTED))))
        .toList();
  }

  /** Its name in a {@link Backlog}. */
  String name() {
    return Records.nameOf(attempt) + (settled ? "" : ACCEPTED);
  }
}
