package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.gateway.bank.ClockReading;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.ledgerapi.Grounds;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Presentation.SealCheck;

/** One receipt that a client has presented, and how far it has got. */
final class Payment {
  /** What the client asked for. */
  enum Goal {
    PAY,
    CANCEL
  }

  final Goal goal;
  final PublicPart part;
  private final @Nullable Decision decision;
  final SlotId slot;
  final Hash leaf;
  final String reference;
  private final Consumer<PaymentReply> done;

  Priority priority = Priority.INSTANT;

  /** Whether its caller has gone, or asked too long ago. Then it is not claimed. */
  BooleanSupplier unwanted = () -> false;

  /** Runs whenever only its bank is left to wait for. */
  Runnable onGrant = () -> {};

  /** The record of its slot's window, once the receipt has been compared with the seal. */
  @Nullable WindowRecord sealedIn;

  /** Set if that comparison failed. */
  @Nullable Evidence contradiction;

  /** For a reversal, the decision that it names, once that is found. */
  RefSearch.@Nullable Found named;

  /** When it last left for the ledger. */
  @Nullable ClockReading presentedAt;

  /** Whether it is better given back to its sender than kept in line for a bank. */
  boolean waitsBriefly;

  /** Whether the log sent it by itself. */
  boolean forLog;

  boolean statusReadAgain;

  /** Whether its bank's key was at hand, to show that the worker can read it. */
  boolean isCheckedReadable;

  /** Whether its latest verdict was that it may be paid now. */
  boolean payable;

  /** Whether that read, which began after the receipt came, got a newer status. */
  boolean statusRose;

  /** How often it has paused for a rival's attempt, and for how long in all. */
  int waits;

  Duration waited = Duration.ZERO;

  /** How often it has paused for the ledger's witnesses. */
  int witnessWaits;

  /** How many attempts it has seen come to nothing. */
  int rounds;

  /** The last attempt that was made for its caller, by this request or by one that it names. */
  OptionalLong ownAttempt = OptionalLong.empty();

  /** The bank that holds room for it, until it is handed over or found not to need any. */
  @Nullable BankDesk bookedAt;

  private Payment(
      Goal goal,
      PublicPart part,
      @Nullable Decision decision,
      Genesis genesis,
      Consumer<PaymentReply> done) {
    this.goal = goal;
    this.part = part;
    this.decision = decision;
    this.done = done;
    slot = SlotId.of(part);
    leaf = Merkle.leaf(part.leafBytes().array());
    reference = slot.reference(genesis);
  }

  /**
   * Checks all that needs no status: the form, the commitment, and that the worker can find and
   * read what would be paid. Refuses with an {@link InvalidException}.
   */
  static Payment read(
      Goal goal,
      Receipt receipt,
      Genesis genesis,
      Function<String, @Nullable BankKey> bankKeys,
      Consumer<PaymentReply> done) {

    Decision decision = receipt.open();
    BankKey key = bankKeys.apply(decision.bank());
    var payment = new Payment(goal, receipt.publicPart(), decision, genesis, done);
    if (goal == Goal.PAY && key != null) {
      receipt.checkReadableBy(key.passbook(decision.account()));
      payment.isCheckedReadable = true;
    }
    return payment;
  }

  /**
   * The ledger needs no more for a cancellation, and of some decisions the log can give no more.
   */
  static Payment toCancel(PublicPart part, Genesis genesis, Consumer<PaymentReply> done) {
    var _ = part.leaf();
    return new Payment(Goal.CANCEL, part, null, genesis, done);
  }

  boolean isWhole() {
    return decision != null;
  }

  /** Only a cancellation may lack it. */
  Decision decision() {
    return Objects.requireNonNull(decision);
  }

  Transfer transfer(Attempt attempt, BankDesk bank) {
    return new Transfer(
        attempt, bank.asCarried(decision()), priority, named == null ? "" : named.reference());
  }

  Presentation presentation(Presentation.Intent intent) {
    return new Presentation(slot, leaf, sealCheck(), intent);
  }

  private SealCheck sealCheck() {
    if (sealedIn == null) {
      return SealCheck.NOT_MADE;
    }
    return contradiction == null ? SealCheck.MATCHES : SealCheck.CONTRADICTS;
  }

  void unbook() {
    if (bookedAt != null) {
      bookedAt.unbook(priority);
      bookedAt = null;
    }
  }

  /** What its caller is told once this attempt is known to be executed. */
  PaymentResult executedBy(long attempt) {
    return ownAttempt.isPresent() && AttemptNumber.isSameTry(ownAttempt.getAsLong(), attempt)
        ? new PaymentResult.Executed(reference)
        : new PaymentResult.AlreadySpent(reference);
  }

  PaymentReply reply(PaymentResult result) {
    return new PaymentReply(
        result, result instanceof PaymentResult.InDoubt ? ownAttempt : OptionalLong.empty(), false);
  }

  /** Ends it with no outcome, saying whether its bank is known to have it. */
  void finishUnsettled(boolean atBank) {
    done.accept(new PaymentReply(new PaymentResult.InDoubt(reference), ownAttempt, atBank));
  }

  void finishRejected(Grounds grounds) {
    done.accept(
        new PaymentReply(Answers.rejected(grounds), OptionalLong.empty(), false, grounds.code()));
  }

  void finish(PaymentResult result) {
    done.accept(reply(result));
  }
}
