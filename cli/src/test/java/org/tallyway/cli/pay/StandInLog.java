package org.tallyway.cli.pay;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallyway.client.payout.IdMarks;
import org.tallyway.client.payout.IdTwins;
import org.tallyway.client.payout.Respelt;
import org.tallyway.client.payout.Spelling;

/** A log that holds these ids of the worker w1, with the marks that they have left. */
record StandInLog(Set<String> logged, Set<String> marks) {
  static StandInLog of(String... logged) {
    Set<String> ids = Set.of(logged);
    return new StandInLog(
        ids,
        ids.stream()
            .flatMap(id -> IdMarks.leftByDecision(id, "w1", "A1").stream())
            .collect(Collectors.toSet()));
  }

  Set<String> among(List<String> ids) {
    return ids.stream().filter(logged::contains).collect(Collectors.toSet());
  }

  Respelt respeltAmong(List<Spelling> rows) {
    Map<String, String> heldAs = new HashMap<>();
    Set<String> found = new HashSet<>();
    for (Spelling row : rows) {
      IdTwins.of(row.id())
          .filter(logged::contains)
          .findFirst()
          .ifPresent(twin -> heldAs.put(row.id(), twin));
      if (heldAs.containsKey(row.id())
          || IdMarks.soughtByRow(row.id(), row.worker(), Optional.empty()).stream()
              .anyMatch(marks::contains)) {
        found.add(row.id());
      }
    }
    return new Respelt(found, heldAs, Set.of());
  }
}
