package org.tallyway.simulator.checks;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.Promise;

/** Counts the money that each worker holds for one wage, whatever ids it was paid under. */
public final class Wages {
  private final Journal journal;

  /** For each id, the ids of its wage that the bank has executed and that have not come back. */
  private final Map<String, Set<String>> heldById = new HashMap<>();

  private final Map<String, Set<String>> heldByWage = new HashMap<>();
  private final Set<String> sentBack = new TreeSet<>();
  private final Map<SlotId, Return> reported = new HashMap<>();

  Wages(Journal journal) {
    this.journal = journal;
  }

  /** Call it before the decision is sent. */
  public void isFor(String id, String wage) {
    heldById.put(id, heldByWage.computeIfAbsent(wage, _ -> new TreeSet<>()));
  }

  /** All of an executed payment's money has left its worker. */
  public void sentBack(String id) {
    sentBack.add(id);
    heldById.getOrDefault(id, new TreeSet<>()).remove(id);
  }

  /** The payment side's own record of money that came back, which outlasts any ledger. */
  public void reported(Return word) {
    reported.put(word.slot(), word);
  }

  public Optional<Return> returnOf(SlotId slot) {
    return Optional.ofNullable(reported.get(slot));
  }

  public boolean wasSentBack(String id) {
    return sentBack.contains(id);
  }

  void executed(String id) {
    Set<String> held = heldById.get(id);
    if (held != null) {
      held.add(id);
      journal.check(
          held.size() == 1, Promise.WAGE_PAID_ONCE, () -> "a worker was paid twice, by " + held);
    }
  }
}
