package org.tallyway.log.link;

import java.util.concurrent.Executor;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Calendar;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.log.state.Operator;
import org.tallyway.runtime.Loop;

/**
 * What a log node's payouts are handed.
 *
 * @param loop runs the leader's errands, and its answers to questions
 * @param dispatchLoop runs the open payouts alone, so that no question delays a cash-out
 * @param readers may wait for the disk
 * @param hurriedReaders the same, for cash-outs' repeats alone. A new leader's other readers are
 *     busy with a file's.
 * @param queries the same, for look-ups, lists and feeds, which no payment or cancellation waits
 *     for
 * @param inHandLimit how many payouts this node may have on their way at once
 */
public record PayoutWorld(
    Operator operator,
    PayoutRules rules,
    Gateways gateways,
    Loop loop,
    Loop dispatchLoop,
    Executor readers,
    Executor hurriedReaders,
    Executor queries,
    int inHandLimit) {

  public Executor readersFor(Priority priority) {
    return priority == Priority.INSTANT ? hurriedReaders : readers;
  }

  /** The same world, with ages counted by another calendar. */
  public PayoutWorld datedBy(Calendar calendar) {
    var dated = new PayoutRules(calendar, rules.firstTry(), rules.maxAge());
    return new PayoutWorld(
        operator,
        dated,
        gateways,
        loop,
        dispatchLoop,
        readers,
        hurriedReaders,
        queries,
        inHandLimit);
  }

  /** The same world, for work that must not take the readers' time. */
  public PayoutWorld forQueries() {
    return new PayoutWorld(
        operator, rules, gateways, loop, dispatchLoop, queries, queries, queries, inHandLimit);
  }
}
