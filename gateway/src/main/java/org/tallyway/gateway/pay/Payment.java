package org.tallyway.gateway.pay;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.ledger.Presentation.SealCheck;
import org.tallyway.client.ledger.SlotId;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowRecord;

/** One receipt that a client has presented, and how far it has got. */
final class Payment {
  /** What the client asked for. */
  enum Goal {
    PAY,
    CANCEL
  }

  final Goal goal;
  final PublicPart part;
  final Decision decision;
  final SlotId slot;
  final Hash leaf;
  final String reference;
  private final Consumer<PaymentResult> done;

  /** The record of its slot's window, once the receipt has been compared with the seal. */
  @Nullable WindowRecord sealedIn;

  /** Set if that comparison failed. */
  @Nullable Evidence contradiction;

  boolean statusReadAgain;

  /** Whether that read, which began after the receipt came, got a newer status. */
  boolean statusRose;

  /** How often it has started over. */
  int rounds;

  /** The bank that it was last handed to, or asked about at. */
  @Nullable BankDesk awaitedBank;

  Payment(
      Goal goal,
      PublicPart part,
      Decision decision,
      Genesis genesis,
      Consumer<PaymentResult> done) {
    this.goal = goal;
    this.part = part;
    this.decision = decision;
    this.done = done;
    slot = SlotId.of(part);
    leaf = Merkle.leaf(part.leafBytes().array());
    reference = slot.reference(genesis);
  }

  SealCheck sealCheck() {
    if (sealedIn == null) {
      return SealCheck.NOT_MADE;
    }
    return contradiction == null ? SealCheck.MATCHES : SealCheck.CONTRADICTS;
  }

  boolean awaitsSlowBank() {
    return awaitedBank != null && awaitedBank.condition() == BankDesk.Condition.SLOW;
  }

  void finish(PaymentResult result) {
    done.accept(result);
  }
}
