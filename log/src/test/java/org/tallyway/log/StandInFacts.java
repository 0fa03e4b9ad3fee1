package org.tallyway.log;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.tallyway.ledgerapi.FactPage;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.Fact;
import org.tallyway.spend.OutcomeRule;

/**
 * The facts of a {@link StandInGateway}'s ledger. A test sets outcomes, and this finds the changes.
 */
final class StandInFacts {
  private final List<Fact> facts = new ArrayList<>();
  private final Set<SlotId> ended = new HashSet<>();

  /** As when a gateway has died before the ledger had its word, or the ledger kept no facts yet. */
  boolean withheld;

  /** While it is set, a reader gets no new fact. */
  boolean unreadable;

  void add(SlotId slot, Fact fact) {
    ended.add(slot);
    facts.add(fact);
  }

  /** Only a slot's first ending gives a fact, so a test can change a report as a rollback does. */
  void see(SlotId slot, PaymentReport report) {
    if (!withheld && OutcomeRule.hasEnded(report.outcome()) && !ended.contains(slot)) {
      Fact.Kind kind =
          switch (report.outcome()) {
            case REJECTED -> Fact.Kind.REJECTED;
            case CANCELLED -> Fact.Kind.CANCELLED;
            case RECORDED -> Fact.Kind.RECORDED;
            default -> Fact.Kind.EXECUTED;
          };
      add(slot, Fact.of(slot, kind).with(new Fact.Detail(0, report.bankCode(), "", "")));
    }
  }

  byte[] answer(String path) {
    int lane = Integer.parseInt(path.replaceAll(".*lane=([0-9]+).*", "$1"));
    int seen = Integer.parseInt("0" + path.substring(path.lastIndexOf('=') + 1));
    int end = unreadable ? seen : Math.min(facts.size(), seen + 10_000);
    return new FactPage(
            facts.subList(seen, end).stream().filter(fact -> fact.run().lane() == lane).toList(),
            "" + end,
            !unreadable && end < facts.size())
        .toBytes();
  }
}
