package org.tallyway.testkit;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.Bytes;

/** Signs receipts for a made-up deployment of one lane, for tests of code that reads them. */
public final class ReceiptPrinter {
  private final SigningKey operator;
  private final List<SigningKey> parties;
  private final Genesis genesis;

  /** Each seed gives another deployment. */
  public ReceiptPrinter(long seed) {
    var random = new Random(seed);
    operator = SigningKey.generate(random);
    parties = Stream.generate(() -> SigningKey.generate(random)).limit(Genesis.PARTIES).toList();
    genesis =
        new Genesis(
            IntStream.range(0, Genesis.PARTIES)
                .mapToObj(i -> new Genesis.Party("party-" + i, parties.get(i).publicKey()))
                .toList(),
            List.of(new Genesis.Account("operator", operator.publicKey(), 1)),
            new Genesis.Operator("operator", operator.publicKey(), 1),
            1,
            1,
            Timing.DEFAULT,
            operator.seed());
  }

  public Genesis genesis() {
    return genesis;
  }

  /** The charter after the first seat has gone to a newcomer of this name. */
  public Charter withNewcomer(String name) {
    var newcomer = new Genesis.Party(name, new SigningKey(genesis.fingerprint()).publicKey());
    SignedAmendment signed =
        SignedAmendment.propose(
            0, 0, new Change.ReplaceParty(0, newcomer), Bytes.wrap(new byte[0]));
    for (int seat = 1; seat < Genesis.PARTIES; seat++) {
      signed = signed.signedBySeat(seat, parties.get(seat), genesis);
    }
    return Charter.of(genesis).with(new Enacted(signed, 100, List.of(0L)));
  }

  /** A receipt for a slot of window 0. */
  public String print(Decision decision, long slot) {
    return print(decision, 0, slot);
  }

  /** The same in any lane, whether or not it exists. */
  public String print(Decision decision, int lane, long slot) {
    Hash anyHash = genesis.fingerprint();
    Passbook passbook = new BankKey(anyHash).passbook(decision.account());
    KeyedBody body = passbook.encrypt(decision);
    var leaf = new Leaf(slot, passbook.tag(), 1, body.published().commitment());
    var header = new BatchHeader(lane, 0, anyHash, slot, 1, leaf.hash());
    var tree = new MemoryTree().add(leaf.hash());
    return new Receipt(
            PublicPart.of(Signed.sign(header, genesis, operator), 0, leaf.bytes(), tree), body)
        .format();
  }
}
