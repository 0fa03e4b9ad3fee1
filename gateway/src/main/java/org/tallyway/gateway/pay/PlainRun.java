package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.gateway.bank.ClockReading;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.PackedReceipts;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.runtime.metrics.SlowSteps;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.PayerRule;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.SlotState;

/**
 * The payments of one signed batch that lie in one run of the ledger and may be claimed at once.
 * They make one claim. It carries out {@link PayerRule} only for those that are granted and then
 * executed, and leaves each other to the {@link Payer} at the step that it has reached. Used on one
 * loop.
 */
final class PlainRun implements ShardQueues.Item {
  /** A younger claim has hardly ever been shared. If it has, a look-up settles it. */
  private static final long UNSHARED_NANOS =
      Duration.ofMillis(OpenClaim.GRACE_MILLIS / 2).toNanos();

  /** What the runs of one loop share. */
  record Parts(
      World world,
      Payer payer,
      Settler settler,
      ClaimHeartbeat heartbeat,
      ShardQueues<PlainRun> claims) {}

  /** The request that the payments came in. */
  interface Owner {
    /** The payment by itself, for the {@link Payer}. */
    Payment single(int position);

    void claimEnded(int position);

    void executed(int position);
  }

  private final Parts parts;
  private final Owner owner;
  private final BatchFrame batch;
  private final Priority priority;
  private final int firstPosition;
  private final SlotId first;
  private final int shard;
  private final BitSet positions = new BitSet();

  /** These two have an item for each of the positions, until the claim has ended. */
  private final List<Transfer> transfers = new ArrayList<>();

  private final List<BankDesk> banks = new ArrayList<>();

  PlainRun(Parts parts, Owner owner, BatchFrame batch, Priority priority, int firstPosition) {
    this.parts = parts;
    this.owner = owner;
    this.batch = batch;
    this.priority = priority;
    this.firstPosition = firstPosition;
    BatchHeader header = batch.header().message();
    first = new SlotId(header.lane(), header.firstSlot() + firstPosition);
    shard = parts.world().ledger().shardOf(first);
  }

  int shard() {
    return shard;
  }

  boolean reaches(int position) {
    return first.offset() + position - firstPosition < Run.SLOTS;
  }

  /** Takes the next payment, for which room at its bank is booked. */
  void add(int position, Decision decision, BankDesk bank) {
    World world = parts.world();
    Attempt attempt = bank.newAttempt(slotAt(position).reference(world.genesis()), world.random());
    positions.set(position);
    transfers.add(new Transfer(attempt, decision, priority));
    banks.add(bank);
  }

  void claim() {
    if (!transfers.isEmpty()) {
      parts.settler().claimLeaves();
      parts.claims().add(shard, priority, this);
    }
  }

  Bundle bundle() {
    List<Presentation> claims = new ArrayList<>(slots());
    int position = -1;
    for (Transfer transfer : transfers) {
      position = positions.nextSetBit(position + 1);
      claims.add(
          Bundle.plainClaim(
              slotAt(position),
              batch.tree().hash(0, position),
              transfer.decision().bank(),
              transfer.attempt().number()));
    }
    return new Bundle(claims, PackedReceipts.pack(batch, positions), Optional.of(priority));
  }

  @Override
  public int slots() {
    return positions.cardinality();
  }

  @Override
  public void ended(ClockReading leftAt, Optional<List<SlotState>> states, boolean mayHaveRun) {
    ClaimHeartbeat.Wait wait =
        parts.heartbeat().begin(first, positions.length() - firstPosition, leftAt);
    int position = -1;
    for (int i = 0; i < transfers.size(); i++) {
      position = positions.nextSetBit(position + 1);
      SlotState state = states.isPresent() ? states.get().get(i) : null;
      if (state != null && PayerRule.afterClaim(state) == PayerRule.Step.SEND) {
        handOver(position, transfers.get(i), banks.get(i), leftAt, wait);
      } else {
        parts
            .payer()
            .claimEnded(
                owner.single(position),
                banks.get(i),
                transfers.get(i).attempt(),
                Optional.ofNullable(state),
                mayHaveRun);
      }
      owner.claimEnded(position);
    }
    transfers.clear();
    banks.clear();
  }

  private void handOver(
      int position,
      Transfer transfer,
      BankDesk bank,
      ClockReading claimedAt,
      ClaimHeartbeat.Wait wait) {
    Attempt attempt = transfer.attempt();
    String name = transfer.decision().bank();
    wait.add(position - firstPosition, bank);

    bank.handOver(
        transfer,
        claimedAt,
        answer -> {
          wait.end(position - firstPosition);
          parts.world().stepEnded(SlowSteps.Stage.AT_BANK, name, claimedAt.nanos());
          if (answer.word().ending() == Settlement.Ending.EXECUTED && parts.settler().hasRoom()) {
            settle(position, attempt.number());
            if (bank.hasKeys()
                && parts.world().loop().nanoTime() - claimedAt.nanos() > UNSHARED_NANOS) {
              settle(position, new AttemptNumber(attempt.number()).shared().bits());
            }
            owner.executed(position);
          } else {
            parts.payer().sent(owner.single(position), bank, attempt, answer);
          }
        });
  }

  /**
   * The answer does not wait for it, even at a bank with keys: the log presents the receipt again
   * until the ledger has its outcome.
   */
  private void settle(int position, long attempt) {
    parts
        .settler()
        .soon(shard, new Settlement(slotAt(position), attempt, Settlement.Ending.EXECUTED));
  }

  private SlotId slotAt(int position) {
    return new SlotId(first.lane(), first.slot() + position - firstPosition);
  }
}
