package org.tallyway.gateway.bank.iso;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.ledgerapi.Departure;

/** A ledger that holds every attempt until it is told otherwise. */
final class PaperRegister implements Register {
  final Set<Attempt> executedLate = new HashSet<>();
  private final Map<Attempt, String> names = new HashMap<>();
  boolean silent;

  /** Runs once, after the next file has been named and before its gateway hears so. */
  Runnable onceNamed = () -> {};

  synchronized void end(Attempt attempt) {
    names.put(attempt, Departure.NEVER);
  }

  synchronized void spend(Attempt attempt) {
    names.put(attempt, Departure.SPENT);
  }

  @Override
  public synchronized Map<Attempt, String> name(Map<Attempt, String> expected, String file) {
    if (silent) {
      return Map.of();
    }
    var after = new HashMap<Attempt, String>();
    expected.forEach(
        (attempt, had) -> {
          names.putIfAbsent(attempt, Departure.UNNAMED);
          names.replace(attempt, had, file);
          after.put(attempt, names.getOrDefault(attempt, Departure.UNNAMED));
        });
    if (!file.equals(Departure.UNNAMED)) {
      Runnable once = onceNamed;
      onceNamed = () -> {};
      once.run();
    }
    return after;
  }

  @Override
  public Set<Attempt> executeLate(List<Attempt> attempts) {
    executedLate.addAll(attempts);
    return Set.copyOf(attempts);
  }
}
