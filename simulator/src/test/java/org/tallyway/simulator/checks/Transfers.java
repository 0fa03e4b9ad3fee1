package org.tallyway.simulator.checks;

import static org.tallyway.simulator.Promise.AUDITED_BEFORE_TAKING;
import static org.tallyway.simulator.Promise.PAID_ONCE;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.tallyway.archive.Archive;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.gateway.doubt.Ruling;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.window.Windows;
import org.tallyway.sandbox.bank.AttemptId;
import org.tallyway.sandbox.bank.Instruction;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.cluster.Deployment;

/** Compares what the bank executes with the receipts, the audit, and what gateways have said. */
public final class Transfers {
  private final Deployment deployment;
  private final BoardHistory board;
  private final Receipts receipts;
  private final Journal journal;

  /** The id of the decision that was executed under each reference. */
  private final Map<String, String> executed = new HashMap<>();

  /** The decisions of which a gateway has said that they never were nor will be executed. */
  private final Set<String> writtenOff = new HashSet<>();

  /** The references of those decisions. */
  private final Set<String> writtenOffReferences = new HashSet<>();

  /** Those of them that were cancelled. The ledger must remember that, so the person need not. */
  private final Set<String> cancelledReferences = new HashSet<>();

  private final Set<String> ruledRejected = new HashSet<>();
  private final Set<String> ruledNotExecuted = new HashSet<>();

  /** What a watch held in each slot when it vouched for it. */
  private final Map<SlotId, RawEntry> audited = new HashMap<>();

  private final long[] vouchedWindows;
  private BiConsumer<String, String> onExecution = (_, _) -> {};

  /** How many windows of each lane the last resumption barred. */
  private List<Long> barredWindows = List.of();

  /** The same for the last one after which a shard said that it may have lost cancellations. */
  private List<Long> doubtedWindows = List.of();

  Transfers(Deployment deployment, BoardHistory board, Receipts receipts, Journal journal) {
    this.deployment = deployment;
    this.board = board;
    this.receipts = receipts;
    this.journal = journal;
    vouchedWindows = new long[Genesis.MAX_LANES];
  }

  /** Checks a gateway's final answer, now and against all that the bank does later. */
  public void answered(Receipt receipt, PaymentResult result) {
    String id = receipt.open().id();
    boolean paid = id.equals(executed.get(receipts.reference(receipt)));
    journal.note("answer " + result.getClass().getSimpleName(), id + " " + result);
    if (result instanceof PaymentResult.Executed || result instanceof PaymentResult.AlreadySpent) {
      journal.check(paid, PAID_ONCE, () -> id + " was reported paid, and the bank has not paid it");
    } else if (result instanceof PaymentResult.Cancelled
        || (result instanceof PaymentResult.Refused refused && !refused.spendable())) {
      writtenOff.add(id);
      writtenOffReferences.add(receipts.reference(receipt));
      if (!(result instanceof PaymentResult.Refused refused)
          || refused.reason() == PaymentResult.Refusal.CANCELLED) {
        cancelledReferences.add(receipts.reference(receipt));
      }
      journal.check(
          !paid, PAID_ONCE, () -> id + " was reported as never paid, and the bank has paid it");
    }
  }

  /** What a person finds in the bank's and the engine's records about a forgotten payment. */
  public Ruling ruleOn(String reference) {
    if (executed.containsKey(reference)) {
      return Ruling.EXECUTED;
    }
    if (writtenOffReferences.contains(reference) && !cancelledReferences.contains(reference)) {
      ruledRejected.add(reference);
      return Ruling.REJECTED;
    }
    ruledNotExecuted.add(reference);
    return Ruling.NOT_EXECUTED;
  }

  /** {@code listener} is given the reference and the bank. */
  public void onExecution(BiConsumer<String, String> listener) {
    onExecution = listener;
  }

  public void noteResumption(List<Long> reservedWindows) {
    barredWindows = reservedWindows;
  }

  public void noteLostCancellations() {
    doubtedWindows = barredWindows;
  }

  /** Whether a ruling of not executed had to cancel it, since its shard could not know better. */
  public boolean wasCancelledToBeSafe(SlotId slot) {
    return ruledNotExecuted.contains(slot.reference(deployment.genesis()))
        && slot.lane() < doubtedWindows.size()
        && Windows.windowOf(slot.slot()) < doubtedWindows.get(slot.lane());
  }

  /** Of two receipts for a paid slot that a resumption barred, only the sealed one is known. */
  public boolean isUnknowable(Receipt receipt) {
    PublicPart part = receipt.publicPart();
    return part.lane() < barredWindows.size()
        && part.window() < barredWindows.get(part.lane())
        && receipt.open().id().endsWith("-forged")
        && executed.containsKey(receipts.reference(receipt));
  }

  public boolean wasRuledRejected(Receipt receipt) {
    return ruledRejected.contains(receipts.reference(receipt));
  }

  public boolean wasRuledNotExecuted(Receipt receipt) {
    return ruledNotExecuted.contains(receipts.reference(receipt));
  }

  /** The slots that a statement from the bank would book. */
  public List<SlotId> booked() {
    return executed.values().stream()
        .flatMap(id -> receipts.of(id).stream())
        .map(receipt -> SlotId.of(receipt.publicPart()))
        .sorted()
        .toList();
  }

  void vouched(Vouch vouch, Archive mirror) {
    int lane = vouch.lane();
    for (; vouchedWindows[lane] <= vouch.window(); vouchedWindows[lane]++) {
      if (vouch.covers(vouchedWindows[lane])) {
        long slot = Windows.firstSlot(vouchedWindows[lane]);
        for (RawEntry entry : mirror.entries(slot, Windows.SIZE)) {
          audited.put(new SlotId(lane, slot++), entry);
        }
      }
    }
  }

  void executed(AttemptId attempt, Instruction instruction) {
    String reference = attempt.reference();
    String id = instruction.id();
    journal.note("executed", id + " " + reference);
    onExecution.accept(reference, instruction.bank());
    journal.check(
        executed.put(reference, id) == null, PAID_ONCE, () -> reference + " was executed twice");
    journal.check(
        !writtenOff.contains(id), PAID_ONCE, () -> id + " was executed after it was written off");
    Optional<Receipt> receipt =
        receipts
            .of(id)
            .filter(
                its ->
                    receipts.reference(its).equals(reference)
                        && instructionOf(its.open()).equals(instruction));
    journal.check(
        receipt.isPresent(), PAID_ONCE, () -> id + " was executed, and no receipt says that");
    receipt.ifPresent(this::checkNotEarly);
  }

  private void checkNotEarly(Receipt receipt) {
    Decision decision = receipt.open();
    PublicPart part = receipt.publicPart();
    boolean sealed = part.window() < board.newest().lane(part.lane()).sealedWindows();
    if (!decision.kind().paysWorker()) {
      journal.check(
          sealed && isAuditedAndReadable(part, decision),
          AUDITED_BEFORE_TAKING,
          () -> decision.id() + " was taken before it was sealed, audited and readable");
    } else if (decision.bank().equals(Deployment.PATIENT_BANK)) {
      journal.check(
          sealed,
          AUDITED_BEFORE_TAKING,
          () -> decision.id() + " went unsealed to a bank that waits for seals");
    }
  }

  private boolean isAuditedAndReadable(PublicPart part, Decision decision) {
    Passbook passbook = deployment.passbook(decision);
    return Optional.ofNullable(audited.get(SlotId.of(part)))
        .flatMap(entry -> entry.wellFormed(part.slot()))
        .filter(
            entry ->
                entry.leaf().tag().equals(passbook.tag())
                    && entry.body().equals(passbook.encrypt(decision).published()))
        .isPresent();
  }

  private static Instruction instructionOf(Decision decision) {
    return new Instruction(
        decision.id(),
        decision.kind().code(),
        decision.amountMinor(),
        decision.currency(),
        decision.bank(),
        decision.account(),
        Objects.requireNonNullElse(decision.ref(), ""));
  }
}
