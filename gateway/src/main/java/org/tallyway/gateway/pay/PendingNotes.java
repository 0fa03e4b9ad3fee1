package org.tallyway.gateway.pay;

import java.util.List;
import java.util.function.Consumer;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.PerShard;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;

/**
 * Lets the ledger tell a payment that waits at its bank from one whose answer was lost. A note that
 * is dropped costs one more enquiry. Used on one loop.
 */
public final class PendingNotes {
  private static final int MAX_UNNOTED = 16_000;

  private final LedgerApi ledger;
  private final PerShard<Conveyor<HeldAttempt>> pending;
  private final PerShard<Conveyor<HeldAttempt>> doubtful;

  private interface Call {
    void make(int shard, List<HeldAttempt> attempts, Consumer<Boolean> done);
  }

  public PendingNotes(Loop loop, LedgerApi ledger) {
    this.ledger = ledger;
    pending = conveyors(loop, ledger::pending);
    doubtful = conveyors(loop, ledger::notPending);
  }

  /** Passes on what a bank said of a held attempt, if the ledger has a use for it. */
  public void heard(HeldAttempt held, BankAnswer answer) {
    if (answer == BankAnswer.PENDING
        || answer == BankAnswer.DISPUTED
        || answer == BankAnswer.UNFUNDED
        || answer == BankAnswer.NOT_SEEN) {
      PerShard<Conveyor<HeldAttempt>> shards = answer == BankAnswer.PENDING ? pending : doubtful;
      Conveyor<HeldAttempt> notes = shards.get(ledger.shardOf(held.slot()));
      if (notes.queuedWeight() < MAX_UNNOTED) {
        notes.add(held);
      }
    }
  }

  /** One call at a time, so that the notes on one attempt do not overtake each other. */
  private static PerShard<Conveyor<HeldAttempt>> conveyors(Loop loop, Call call) {
    return new PerShard<>(
        shard ->
            new Conveyor<HeldAttempt>(
                loop,
                MAX_UNNOTED,
                1,
                (batch, returned) -> call.make(shard, batch, _ -> returned.run())));
  }
}
