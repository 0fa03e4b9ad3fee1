package org.tallyway.gateway.pay;

import com.fasterxml.jackson.core.JsonGenerator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.Presented;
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
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.MadeUpDecision;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Json;
import org.tallyway.spend.Presentation;

/**
 * Checks and packs made-up receipts, under keys of its own, so that the compiler has done its work
 * before the first real one comes. Nothing leaves the process.
 */
public final class WarmUp {
  private static final int[] BATCH_SIZES = {1, 1, 2, 1, 3, 1, 1, 11};

  private final RandomGenerator random = new SplittableRandom(0);
  private final SigningKey operator = SigningKey.generate(random);
  private final BankKey bank = new BankKey(Hash.random(random));
  private final Genesis genesis;

  public WarmUp(Genesis genesis) {
    this.genesis = genesis;
  }

  /** Bodies of requests: mostly single receipts, and some short lists. */
  public List<byte[]> requests() {
    return Arrays.stream(BATCH_SIZES).mapToObj(this::madeUpRequest).toList();
  }

  /** Stands in for {@link Payments#pay}. */
  public void pay(List<Presented> receipts, Consumer<List<PaymentReply>> done) {
    List<Payment> payments =
        receipts.stream()
            .map(
                receipt ->
                    Payment.read(Payment.Goal.PAY, receipt.parse(), genesis, _ -> bank, _ -> {}))
            .toList();
    Halt.check(
        payments.getFirst().part.batch().isSignedBy(operator.publicKey(), genesis),
        "a sound signature was refused");
    List<Presentation> claims =
        payments.stream()
            .map(
                payment ->
                    payment.presentation(new Presentation.Claim(payment.decision().bank(), 1)))
            .toList();
    byte[] packed = PackedReceipts.pack(payments.stream().map(payment -> payment.part).toList());
    LedgerWire.BUNDLES.encode(List.of(new Bundle(claims, packed)));
    List<PaymentReply> results =
        payments.stream()
            .map(payment -> payment.reply(new PaymentResult.Executed(payment.reference)))
            .toList();
    Results.read(
        Json.list(ListRequest.RESULTS, results, PaymentReply::write),
        results.size(),
        result -> result.text("status"));
    done.accept(results);
  }

  private byte[] madeUpRequest(int size) {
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
    List<String> receipts =
        IntStream.range(0, size)
            .mapToObj(
                i ->
                    new Receipt(PublicPart.of(batch, i, leaves.get(i).bytes(), tree), bodies.get(i))
                        .format())
            .toList();
    return Json.list("receipts", receipts, JsonGenerator::writeString);
  }
}
