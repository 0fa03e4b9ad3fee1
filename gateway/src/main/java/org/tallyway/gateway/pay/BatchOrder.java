package org.tallyway.gateway.pay;

import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.flow.Urgency;

/**
 * A signed batch from the log. Its plain payments stay together, as {@link PlainRun}s. It only ever
 * says yes: each other payment goes to the {@link Payer}, which judges it anew.
 */
final class BatchOrder extends Order implements PlainRun.Owner {
  private final PlainRun.Parts runParts;
  private final BatchFrame batch;
  private final BatchResults results;
  private @Nullable PlainRun run;

  /** Whether one payment has passed all conditions in this turn, and so vouches for the window. */
  private boolean windowIsSound;

  BatchOrder(
      Parts parts,
      PlainRun.Parts runParts,
      Urgency urgency,
      BatchFrame batch,
      BatchResults results) {
    super(parts, urgency, true, batch.toPay(), results);
    this.runParts = runParts;
    this.batch = batch;
    this.results = results;
  }

  @Override
  public void startSome(int count) {
    windowIsSound = false;
    super.startSome(count);
    claimRun();
  }

  @Override
  void start(int position) {
    if (!joinsRun(position)) {
      startSingly(position, () -> single(position));
      // Or one full bank would make the log stop reading every caller.
      noteTaken(position);
    }
  }

  private boolean joinsRun(int position) {
    Decision decision;
    ServedBank bank;
    try {
      decision = batch.body(position).decrypt();
      bank = parts.world().banks().get(decision.bank());
      if (bank != null && priority == Priority.BULK) {
        results.concerns(bank);
      }
      if (decision.kind() != Kind.PAY
          || decision.follows()
          || bank == null
          || bank.key() == null
          || bank.desk().cannotBarLateTransfers()) {
        return false;
      }
      Receipt.checkReadable(
          batch.leaf(position), batch.body(position), bank.key().passbook(decision.account()));
    } catch (InvalidException invalid) {
      return false;
    }
    ClaimConditions conditions = parts.payer().conditions();
    windowIsSound =
        windowIsSound || conditions.judge(single(position)) instanceof ClaimConditions.Spend;
    if (!windowIsSound) {
      return false;
    }
    PlainRun its = runOf(position);
    if (!conditions.allowsSibling(decision, bank, its.shard()) || !countAt(position, bank)) {
      return false;
    }
    if (!bank.desk().book(priority)) {
      results.crowded();
      return false;
    }
    its.add(position, decision, bank.desk());
    return true;
  }

  private PlainRun runOf(int position) {
    if (run == null || !run.reaches(position)) {
      claimRun();
      run = new PlainRun(runParts, this, batch, priority, position);
    }
    return run;
  }

  private void claimRun() {
    if (run != null) {
      run.claim();
      run = null;
    }
  }

  @Override
  public Payment single(int position) {
    return read(position, Payment.Goal.PAY, batch.receipt(position));
  }

  @Override
  public void claimEnded(int position) {
    noteTaken(position);
  }

  @Override
  public void executed(int position) {
    leave(position);
    results.executed(position);
  }

  @Override
  void taken(int position, boolean wasLast) {
    results.taken(position);
  }
}
