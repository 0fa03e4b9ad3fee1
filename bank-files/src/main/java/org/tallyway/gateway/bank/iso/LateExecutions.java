package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells the ledger what the bank has paid or accepted after all. What it has heard is kept, to be
 * told again to a shard that resumes after a rollback. Calls block.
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
      register.retell(shard.getKey(), shard.getValue(), LateWord.named(all));
    }
    List<LateWord> next = LateWord.named(untold.next().keySet());
    if (!next.isEmpty()) {
      for (LateWord heard : register.executeLate(next)) {
        told.add(heard.name(), "");
        untold.remove(heard.name());
      }
    }
  }
}
