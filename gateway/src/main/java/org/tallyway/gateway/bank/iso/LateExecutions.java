package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.tallyway.gateway.bank.Attempt;

/**
 * Tells the ledger what the bank has paid after all. What it has heard is kept, to be told again to
 * a shard that resumes after a rollback. Calls block.
 */
final class LateExecutions {
  private final Backlog untold;
  private final Backlog told;
  private final Register register;
  private final Map<Integer, Long> resumed = new ConcurrentHashMap<>();

  LateExecutions(Backlog untold, Backlog told, Register register) {
    this.untold = untold;
    this.told = told;
    this.register = register;
  }

  void tellSome() throws IOException {
    register.findResumedShards(resumed::put);
    for (Map.Entry<Integer, Long> shard : Map.copyOf(resumed).entrySet()) {
      resumed.remove(shard.getKey());
      // In the order in which they move, so that none slips past.
      var all = new LinkedHashSet<>(untold.names());
      all.addAll(told.names());
      register.retell(shard.getKey(), shard.getValue(), attemptsIn(all));
    }
    List<Attempt> next = attemptsIn(untold.next().keySet());
    if (!next.isEmpty()) {
      for (Attempt heard : register.executeLate(next)) {
        told.add(Records.nameOf(heard), "");
        untold.remove(Records.nameOf(heard));
      }
    }
  }

  private static List<Attempt> attemptsIn(Collection<String> names) {
    return Records.attemptsIn(String.join("\n", names));
  }
}
