package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.Presented;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.gateway.bank.ClockReading;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.ledgerapi.Grounds;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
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
  final SlotId slot;
  final Hash leaf;
  final String reference;
  final Priority priority;

  /** Whether the log sent it by itself. */
  final boolean forLog;

  /** The frame that it came in, unless it came as a receipt's text. */
  final @Nullable BatchFrame frame;

  /** The bank that is to pay it, if this gateway serves that. */
  final @Nullable ServedBank bank;

  private final Order order;
  private final int index;
  private final Signed<BatchHeader> batch;
  private final @Nullable Decision decision;

  /** In a frame, its path is made only if something needs it. */
  private @Nullable PublicPart part;

  /** The record of its slot's window, once the receipt has been compared with the seal. */
  @Nullable WindowRecord sealedIn;

  /** Set if that comparison failed. */
  @Nullable Evidence contradiction;

  /** For a reversal, the decision that it names, once that is found. */
  RefSearch.@Nullable Found named;

  /** When it last left for the ledger. */
  @Nullable ClockReading presentedAt;

  /** Whether its latest attempt is among this process's {@link OwnSends}. */
  boolean isOwnSend;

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

  /** Whether its last attempt is at a mirror, and was made by another request. */
  boolean metRivalAtMirror;

  /** The last attempt that was made for its caller, by this request or by one that it names. */
  OptionalLong ownAttempt = OptionalLong.empty();

  /** The bank that holds room for it, until it is handed over or found not to need any. */
  @Nullable BankDesk bookedAt;

  private Payment(
      Order order,
      int index,
      Goal goal,
      Signed<BatchHeader> batch,
      long slot,
      Hash leaf,
      @Nullable BatchFrame frame,
      @Nullable Decision decision) {
    this.order = order;
    this.index = index;
    this.goal = goal;
    this.batch = batch;
    this.slot = new SlotId(batch.message().lane(), slot);
    this.leaf = leaf;
    this.frame = frame;
    this.decision = decision;
    priority = order.priority;
    forLog = order.forLog;
    reference = this.slot.reference(order.world().genesis());
    bank = goal == Goal.PAY ? order.world().banks().get(decision().bank()) : null;
  }

  /**
   * Checks all that needs no status: the form, the commitment, and that the worker can find and
   * read what would be paid. Refuses with an {@link InvalidException}, like the next.
   */
  static Payment read(Order order, int index, Goal goal, Presented presented) {
    if (goal == Goal.CANCEL && presented.isPublicPart()) {
      // The ledger needs no more, and of some decisions the log can give no more.
      PublicPart part = PublicPart.parse(presented.receipt());
      var _ = part.leaf();
      return of(order, index, goal, part, null);
    }
    Receipt receipt = presented.parse();
    Payment payment = of(order, index, goal, receipt.publicPart(), receipt.open());
    if (goal == Goal.PAY) {
      payment.checkReadable(receipt.publicPart().leaf(), receipt.body());
      payment.ownAttempt = presented.attempt();
    }
    return payment;
  }

  /** The same for a frame's row, whose commitment the frame has checked. */
  static Payment read(Order order, int position, BatchFrame frame) {
    Leaf leaf = frame.leaf(position);
    var payment =
        new Payment(
            order,
            position,
            Goal.PAY,
            frame.header(),
            leaf.slot(),
            frame.tree().hash(0, position),
            frame,
            frame.body(position).decrypt());
    payment.checkReadable(leaf, frame.body(position));
    return payment;
  }

  private static Payment of(
      Order order, int index, Goal goal, PublicPart part, @Nullable Decision decision) {
    Hash leaf = Merkle.leaf(part.leafBytes().array());
    var payment = new Payment(order, index, goal, part.batch(), part.slot(), leaf, null, decision);
    payment.part = part;
    return payment;
  }

  private void checkReadable(Leaf signed, KeyedBody body) {
    BankKey key = bank == null ? null : bank.key();
    if (key != null) {
      Receipt.checkReadable(signed, body, key.passbook(decision().account()));
      isCheckedReadable = true;
    }
  }

  PublicPart part() {
    if (part == null) {
      part = Objects.requireNonNull(frame).receipt(position()).publicPart();
    }
    return part;
  }

  /** Its place in its signed batch. */
  int position() {
    return (int) (slot.slot() - batch.message().firstSlot());
  }

  /** Whether both came in one frame, or as texts under the same signed header. */
  @SuppressWarnings("ReferenceEquality") // Two frames of one batch may know different hashes.
  boolean isInBatchOf(Payment other) {
    return frame == other.frame && (frame != null || batch.equals(other.batch));
  }

  /** Whether its caller has gone, or asked too long ago. Then it is not claimed. */
  boolean isUnwanted() {
    return order.isUnwanted();
  }

  /** Only its bank is left to wait for. */
  void taken() {
    order.taken(index);
  }

  /**
   * It waits for something that is its own, such as its bank's line. That must not set the pace for
   * all that the log reads.
   */
  void stepAside() {
    if (forLog) {
      taken();
    }
  }

  void foundNoRoom() {
    if (priority == Priority.INSTANT) {
      order.crowded();
    }
  }

  /** The log keeps on its disk the bulk payouts that must wait for a bank. */
  boolean waitsBriefly() {
    return forLog && priority == Priority.BULK;
  }

  /**
   * Whether the log presents it again until the ledger has its outcome. It may not do so with one
   * that takes money or has a ref, until it has judged that again.
   */
  boolean isRepeatedUntilRecorded() {
    return frame != null
        && sealedIn == null
        && decision().kind() == Kind.PAY
        && !decision().follows();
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
    order.finish(index, new PaymentReply(new PaymentResult.InDoubt(reference), ownAttempt, atBank));
  }

  void finishRejected(Grounds grounds) {
    order.finish(
        index,
        new PaymentReply(Answers.rejected(grounds), OptionalLong.empty(), false, grounds.code()));
  }

  void finish(PaymentResult result) {
    order.finish(index, reply(result));
  }
}
