package org.tallyway.gateway.pay;

import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.gateway.bank.Carriage;
import org.tallyway.gateway.board.BoardView;
import org.tallyway.gateway.board.BoardView.Audit;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;

/** The rules for when a receipt may be claimed. It decides from what is known, and does nothing. */
final class ClaimConditions {
  /** What to do next with a payment. */
  sealed interface Verdict {}

  /** Claim it, or cancel it. */
  record Spend() implements Verdict {}

  /** Spend it in the ledger, and tell no bank. */
  record RecordOnly() implements Verdict {}

  record FindRef() implements Verdict {}

  record ReadStatusAgain() implements Verdict {}

  record CompareWithSeal() implements Verdict {}

  /** Tell the slot's shard how its bank is served. */
  record Enrol() implements Verdict {}

  /** Answer at once: the ledger can know nothing of this receipt that would matter. */
  record Answer(PaymentResult result) implements Verdict {}

  /** Answer thus, unless the ledger says that the receipt was spent while it could be. */
  record AnswerIfUnspent(PaymentResult result, Optional<Evidence> evidence) implements Verdict {
    AnswerIfUnspent(PaymentResult result) {
      this(result, Optional.empty());
    }
  }

  private static final Verdict SPEND = new Spend();
  private static final Verdict FORGED =
      new Answer(Answers.invalid("it is not signed by this deployment's operator"));

  private final BoardView boardView;
  private final Genesis genesis;
  private final Map<String, ServedBank> banks;
  private final Enrolments enrolments;
  private final LedgerApi ledger;

  ClaimConditions(World world) {
    boardView = world.outlook();
    banks = world.banks();
    genesis = world.genesis();
    enrolments = world.enrolments();
    ledger = world.ledger();
  }

  Verdict judge(Payment payment) {
    Verdict verdict = byStatus(payment);
    boolean accuses =
        verdict instanceof AnswerIfUnspent ifUnspent && ifUnspent.evidence().isPresent();
    return accuses && boardView.mayHaveForked() ? new Answer(Answers.WATCHES_UNHEARD) : verdict;
  }

  /**
   * The same, given that {@link #judge} has said in this very turn to spend {@code sound}, without
   * a proof. Two payments of one signed batch share the signature, the window and its audit.
   */
  Verdict judgeBeside(Payment sound, Payment payment) {
    ServedBank bank = payment.bank;
    boolean alike =
        bank != null
            && payment.isCheckedReadable
            && payment.isInBatchOf(sound)
            && uncarried(bank, payment.decision()) == null
            && inSoundWindow(payment.decision(), bank, ledger.shardOf(payment.slot), Audit.EXPECTED)
                instanceof Spend;
    return alike ? SPEND : judge(payment);
  }

  private static @Nullable Verdict uncarried(ServedBank bank, Decision decision) {
    Carriage carriage = bank.desk().carriageOf(decision);
    if (carriage == Carriage.REFUSED) {
      return new AnswerIfUnspent(Answers.UNCARRIED_KIND);
    } else if (carriage == Carriage.RECORDED) {
      // Paying 100, holding 60 of it and releasing those would pay 160.
      return decision.kind() == Kind.HOLD && decision.ref() != null
          ? new AnswerIfUnspent(Answers.HOLD_OF_MONEY_SENT)
          : null;
    }
    Optional<String> obstacle = bank.desk().obstacleTo(decision);
    return obstacle.isPresent() ? new AnswerIfUnspent(Answers.uncarried(obstacle.get())) : null;
  }

  private Verdict byStatus(Payment payment) {
    if (boardView.isWaking()) {
      return payment.statusReadAgain ? new Answer(Answers.STALE_STATUS) : new ReadStatusAgain();
    }
    // In this order, or a newer status could vouch for the age of this one.
    boolean fresh = boardView.isFresh();
    Status status = boardView.status().orElse(null);
    if (status == null) {
      return payment.statusReadAgain ? new Answer(Answers.STALE_STATUS) : new ReadStatusAgain();
    }
    if (boardView.hasForked()) {
      // The receipt may be true in the other history, and its slot another shard's there.
      return new Answer(Answers.FORKED);
    }
    PublicPart part = payment.part();
    if (part.lane() >= status.lanes().size()) {
      return laneNotShown(payment, status);
    }
    LaneStatus lane = status.lane(part.lane());
    // Not even a seal will do: only a status that shows the window says which shard has it.
    if (part.window() >= lane.reservedWindows()) {
      return windowNotShown(payment, status);
    }
    if (!isSigned(part, status)) {
      return FORGED;
    }
    if (payment.goal == Payment.Goal.CANCEL) {
      return SPEND;
    }
    ServedBank bank = banks.get(payment.decision().bank());
    if (bank == null) {
      return new AnswerIfUnspent(Answers.UNSERVED_BANK);
    }
    Verdict uncarried = uncarried(bank, payment.decision());
    if (uncarried != null) {
      return uncarried;
    }
    if (!payment.isCheckedReadable) {
      return new AnswerIfUnspent(Answers.KEY_UNCONFIRMED);
    }
    if (payment.sealedIn != null) {
      return compared(payment, payment.sealedIn, bank);
    }
    Optional<ReservedWindow> open = lane.openWindow(part.window());
    return open.isPresent()
        ? inOpenWindow(payment, open.get(), status, fresh, bank)
        : inSealedWindow(payment, lane);
  }

  /**
   * The receipt may simply be newer than the status, and so may its key. So only a status that was
   * read after the receipt came can call it forged.
   */
  private Verdict windowNotShown(Payment payment, Status status) {
    if (!payment.statusReadAgain) {
      return new ReadStatusAgain();
    }
    if (!isSigned(payment.part(), status)) {
      return payment.statusRose ? FORGED : new Answer(Answers.WINDOW_NOT_SHOWN);
    }
    // The board judges by its own state, so a status that only lags convicts nobody.
    Evidence outside = new Evidence.ReceiptOutsideWindow(payment.part());
    if (boardView.hasConvicted(outside)) {
      return new Answer(Answers.OUTSIDE_WINDOW);
    }
    return new AnswerIfUnspent(
        Answers.WINDOW_NOT_SHOWN, payment.statusRose ? Optional.of(outside) : Optional.empty());
  }

  /** The lane may be newer than the status. It would then sign with the newest key. */
  private Verdict laneNotShown(Payment payment, Status status) {
    if (!payment.statusReadAgain) {
      return new ReadStatusAgain();
    }
    return payment.statusRose
            && !payment.part().isSignedBy(status.keys().terms().getLast().key(), genesis)
        ? FORGED
        : new Answer(Answers.WINDOW_NOT_SHOWN);
  }

  private Verdict inOpenWindow(
      Payment payment, ReservedWindow window, Status status, boolean fresh, ServedBank bank) {
    if (!payment.part().header().isWithin(window)) {
      return outside(payment);
    }
    Audit audit = audit(payment);
    if (audit == Audit.VOUCHED) {
      // The watch has heard of the seal before this gateway.
      return new CompareWithSeal();
    }
    if (!fresh) {
      return new AnswerIfUnspent(Answers.STALE_STATUS);
    }
    if (status.standing() != Standing.ACTIVE) {
      return new AnswerIfUnspent(Answers.SUSPENDED);
    }
    return inSoundWindow(payment.decision(), bank, ledger.shardOf(payment.slot), audit);
  }

  private Verdict inSoundWindow(Decision decision, ServedBank bank, int shard, Audit audit) {
    if (!decision.kind().paysWorker()) {
      return new Answer(Answers.AWAITING_SEAL_AND_VOUCH);
    }
    if (enrolments.waitsForSeal(bank, shard)) {
      return new Answer(Answers.AWAITING_SEAL);
    }
    return audit == Audit.EXPECTED ? spendAt(bank, decision, shard) : awaitAudit(audit);
  }

  private Verdict inSealedWindow(Payment payment, LaneStatus lane) {
    if (Windows.windowOf(payment.slot.slot()) != payment.part().window()) {
      return outside(payment);
    }
    // Spares the watches a proof for a hold that has to wait anyway.
    boolean early = !payment.decision().kind().paysWorker() && audit(payment) == Audit.EXPECTED;
    return early
        ? new Answer(Answers.awaitingVouch(lane.sealedWindows() - payment.part().window()))
        : new CompareWithSeal();
  }

  private Verdict compared(Payment payment, WindowRecord window, ServedBank bank) {
    if (!payment.part().header().isWithin(window.reserved())) {
      return outside(payment);
    }
    if (payment.contradiction != null) {
      return new AnswerIfUnspent(Answers.NOT_IN_LOG, Optional.of(payment.contradiction));
    }
    Audit audit = audit(payment);
    boolean payable =
        audit == Audit.VOUCHED
            || (audit == Audit.EXPECTED && payment.decision().kind().paysWorker());
    if (payable && bank.desk().carriageOf(payment.decision()) == Carriage.REVERSAL) {
      if (payment.named == null) {
        return new FindRef();
      } else if (!payment.named.kind().paysWorker()) {
        return new RecordOnly();
      }
    }
    return payable
        ? spendAt(bank, payment.decision(), ledger.shardOf(payment.slot))
        : awaitAudit(audit);
  }

  private boolean isSigned(PublicPart part, Status status) {
    return part.isSignedBy(status.keys().keyFor(part.lane(), part.window()), genesis);
  }

  private Audit audit(Payment payment) {
    return boardView.audit(payment.part().lane(), payment.part().window());
  }

  private Verdict awaitAudit(Audit audit) {
    return new AnswerIfUnspent(
        switch (audit) {
          case VOUCHED, EXPECTED -> Answers.awaitingVouch(1);
          case OVERDUE -> boardView.isFresh() ? Answers.AUDIT_OVERDUE : Answers.STALE_STATUS;
          case FAILED -> Answers.AUDIT_FAILED;
        });
  }

  private static Verdict outside(Payment payment) {
    return new AnswerIfUnspent(
        Answers.OUTSIDE_WINDOW, Optional.of(new Evidence.ReceiptOutsideWindow(payment.part())));
  }

  private Verdict spendAt(ServedBank bank, Decision decision, int shard) {
    boolean onlyRecorded = bank.desk().carriageOf(decision) == Carriage.RECORDED;
    if (onlyRecorded && !bank.desk().knowsRail()) {
      // Only an adapter whose kinds are fixed has to learn its rail from its bank.
      return new RecordOnly();
    }
    if (!onlyRecorded && (!bank.desk().knowsRail() || bank.desk().holdsBack(decision))) {
      return new AnswerIfUnspent(bank.desk().ownWaitOf(decision).orElse(Answers.BANK_DOWN));
    }

    if (!enrolments.isAnswered(bank, shard)) {
      return new Enrol();
    }
    if (enrolments.isDisagreedOn(bank, shard)) {
      return new AnswerIfUnspent(Answers.SETUPS_DIFFER);
    }
    if (onlyRecorded) {
      return new RecordOnly();
    }
    return enrolments.mayUse(bank, shard) ? SPEND : new AnswerIfUnspent(Answers.RAIL_REFUSED);
  }
}
