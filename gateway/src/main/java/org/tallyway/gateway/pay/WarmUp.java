package org.tallyway.gateway.pay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.PackedReceipts;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.MadeUpDecision;
import org.tallyway.spend.Presentation;

/**
 * Checks and packs made-up receipts, under keys of its own, so that the compiler has done its work
 * before the first real one comes. Nothing leaves the process.
 */
public final class WarmUp {
  private static final int[] BATCH_SIZES = {1, 2, 5, 30};

  private final RandomGenerator random = new SplittableRandom(0);
  private final SigningKey operator = SigningKey.generate(random);
  private final BankKey bank = new BankKey(Hash.random(random));
  private final Genesis genesis;

  public WarmUp(Genesis genesis) {
    this.genesis = genesis;
  }

  public List<byte[]> frames() {
    return Arrays.stream(BATCH_SIZES).mapToObj(this::madeUpFrame).toList();
  }

  /** Stands in for an {@link Order} and its {@link ClaimRun}. */
  public void pay(BatchFrame batch, OrderResults results) {
    Halt.check(
        batch.header().isSignedBy(operator.publicKey(), genesis), "a sound signature was refused");
    List<Presentation> claims = new ArrayList<>();
    for (int position = 0; position < batch.toPay().length(); position++) {
      Decision decision = batch.body(position).decrypt();
      Receipt.checkReadable(
          batch.leaf(position), batch.body(position), bank.passbook(decision.account()));
      var slot = new SlotId(0, position);
      var _ = slot.reference(genesis);
      claims.add(Bundle.plainClaim(slot, batch.tree().hash(0, position), decision.bank(), 1));
    }
    LedgerWire.BUNDLES.encode(
        List.of(
            new Bundle(
                claims, PackedReceipts.pack(batch, batch.toPay()), Optional.of(Priority.INSTANT))));
    batch.toPay().stream().forEach(results::taken);
    var executed = new PaymentReply(new PaymentResult.Executed(""));
    batch.toPay().stream().forEach(position -> results.put(position, executed));
  }

  private byte[] madeUpFrame(int size) {
    var tree = new MemoryTree();
    var leaves = new ArrayList<Leaf>();
    var bodies = new ArrayList<KeyedBody>();
    for (int slot = 0; slot < size; slot++) {
      Decision decision = MadeUpDecision.of(random.nextLong(1, 1L << 40));
      Passbook passbook = bank.passbook(decision.account());
      bodies.add(passbook.encrypt(decision));
      leaves.add(new Leaf(slot, passbook.tag(), 1, bodies.getLast().published().commitment()));
      tree.add(leaves.getLast().hash());
    }
    Signed<BatchHeader> batch =
        Signed.sign(
            new BatchHeader(0, 0, Hash.ZERO, 0, size, tree.head().root()), genesis, operator);
    var frame = new BatchFrame.Writer(batch, size);
    for (int position = 0; position < size; position++) {
      frame.pay(leaves.get(position), bodies.get(position));
    }
    return frame.toBytes();
  }
}
