package org.tallyway.ledger.rules;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.Facts;
import org.tallyway.ledger.store.StoredSlot;
import org.tallyway.ledgerapi.ChangeQuery;
import org.tallyway.ledgerapi.FactPosition;
import org.tallyway.ledgerapi.ShardFacts;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.Fact;
import org.tallyway.spend.OutcomeRule;

/**
 * Gives out the shard's facts. It stops before any that the witnesses have not seen, since a
 * rollback could take those away unnoticed and give their numbers to others.
 */
public record FactListing(ClaimStore store, Spending spending, Witnessing witnessed) {
  /** Few enough that a listing does not hold up the claims behind it. */
  private static final int IN_PAGE = 512;

  public ShardFacts after(ShardFacts.Query query) {
    List<Fact> old = query.after().epoch() == 0 ? oldChanges(query) : List.of();
    if (!old.isEmpty()) {
      return new ShardFacts(old, new FactPosition(0, old.getLast().number()), true);
    }
    var records = new ArrayList<Facts.Closed>();
    var read = new ArrayList<Fact>();
    store
        .facts()
        .read(
            query.lane(),
            query.after(),
            closed -> {
              if (!isWitnessed(closed)) {
                return false;
              }
              records.add(closed);
              // A return from before a rollback is in doubt, or has had a new fact since.
              boolean isOld = closed.end().epoch() < store.facts().epoch();
              closed.facts().stream()
                  .filter(fact -> !(isOld && fact.tellsOfMoneyBack()))
                  .forEach(read::add);
              return read.size() < IN_PAGE;
            });
    return new ShardFacts(
        read.stream().map(this::lessDoubted).filter(fact -> !fact.offsets().isEmpty()).toList(),
        records.isEmpty() ? query.after() : records.getLast().end(),
        read.size() >= IN_PAGE);
  }

  /** Only a resumption numbers a cancellation that no watch may have, and it ends the epoch. */
  private boolean isWitnessed(Facts.Closed closed) {
    List<Fact> facts = closed.facts();
    return witnessed.covers(closed.index())
        && (closed.end().epoch() == store.facts().epoch()
            || facts.stream().noneMatch(fact -> fact.kind() == Fact.Kind.CANCELLED)
            || witnessed.coversOrders(closed.index()))
        && (facts.stream().noneMatch(Fact::tellsOfMoneyBack)
            || witnessed.coversReturns(closed.index()));
  }

  private List<Fact> oldChanges(ShardFacts.Query query) {
    return store
        .returns()
        .changes(new ChangeQuery(query.lane(), query.after().number()), IN_PAGE)
        .stream()
        .filter(change -> change.number() <= store.facts().lastOldChange())
        .map(
            change -> {
              var slot = new SlotId(query.lane(), change.slot());
              Fact fact =
                  change.executionOnly()
                      ? Fact.of(slot, Fact.Kind.EXECUTED)
                      : Fact.ofReturn(slot, change.after(), "");
              return fact.numbered(change.number(), 0);
            })
        .toList();
  }

  /**
   * Whoever reads that a payment failed or came back pays anew, so none that is in doubt is told.
   */
  private Fact lessDoubted(Fact fact) {
    if (fact.kind() == Fact.Kind.EXECUTED
        || fact.kind() == Fact.Kind.RECORDED
        || fact.kind() == Fact.Kind.REOPENED) {
      return fact;
    }
    var sure = new BitSet();
    fact.offsets().stream()
        .filter(offset -> stands(fact, fact.run().slot(offset)))
        .forEach(sure::set);
    return fact.about(sure);
  }

  private boolean stands(Fact fact, SlotId slot) {
    return (fact.kind() == Fact.Kind.REJECTED || fact.kind() == Fact.Kind.CANCELLED)
        ? new StoredSlot(store, slot, 0).state().hasEndedUnpaid()
            && !spending.mayHaveBeenPaidLate(slot)
        : !store.returns().mayHaveBeenUndone(slot, OutcomeRule.reportOf(fact));
  }
}
