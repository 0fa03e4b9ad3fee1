package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.gateway.bank.Carriage;
import org.tallyway.gateway.bank.ClockReading;
import org.tallyway.gateway.bank.Resends;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.Rival;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.runtime.metrics.PayoutTrace;
import org.tallyway.runtime.metrics.SlowSteps;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.PayerRule;
import org.tallyway.spend.PayerRule.Step;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.spend.SlotState;

/**
 * Takes a payment from its verdict to its result, by carrying out the steps of {@link PayerRule}.
 * Only {@link #handOver} and {@link #resend} send money.
 */
final class Payer {
  /** Once this many attempts have come to nothing, the bank is said not to take the payment. */
  private static final int MAX_ROUNDS = 5;

  /** A younger claim has hardly ever been shared. If it has, a look-up settles it. */
  private static final long UNSHARED_NANOS =
      Duration.ofMillis(OpenClaim.GRACE_MILLIS / 2).toNanos();

  private final World world;
  private final ClaimConditions claimConditions;
  private final Prover prover;
  private final ShardQueues shards;
  private final Settler settler;
  private final OwnSends sends;
  private final PendingNotes notes;
  private final ClaimHeartbeat claimHeartbeat;
  private final RivalWaits rivalWaits;
  private long unansweredClaims;

  Payer(World world, Settler settler, OwnSends sends) {
    this.sends = sends;
    this.world = world;
    this.settler = settler;
    notes = new PendingNotes(world.loop(), world.ledger());
    claimConditions = new ClaimConditions(world);
    prover = new Prover(world.loop(), world.archive());
    shards = new ShardQueues(world, settler);
    rivalWaits =
        new RivalWaits(
            world.loop(),
            new RivalWatch(world.loop(), world.ledger()),
            this::afterWaiting,
            this::conclude);
    claimHeartbeat = new ClaimHeartbeat(world.loop(), world.ledger());
  }

  /**
   * Sets a payment going, and says whether it was found payable at once.
   *
   * @param sound one that was, in this turn
   */
  boolean begin(Payment payment, @Nullable Payment sound) {
    PayoutTrace.passed(PayoutTrace.Point.AT_GATEWAY, payment.slot);
    ClaimConditions.Verdict verdict =
        sound == null
            ? claimConditions.judge(payment)
            : claimConditions.judgeBeside(sound, payment);
    follow(payment, verdict);
    return verdict instanceof ClaimConditions.Spend && payment.goal == Payment.Goal.PAY;
  }

  private void advance(Payment payment) {
    follow(payment, claimConditions.judge(payment));
  }

  private void follow(Payment payment, ClaimConditions.Verdict verdict) {
    payment.payable = verdict instanceof ClaimConditions.Spend && payment.goal == Payment.Goal.PAY;
    if (!(verdict instanceof ClaimConditions.Spend)) {
      payment.unbook();
    }
    switch (verdict) {
      case ClaimConditions.Answer(PaymentResult result) -> payment.finish(result);
      case ClaimConditions.AnswerIfUnspent ifUnspent -> ask(payment, ifUnspent);
      case ClaimConditions.RecordOnly _ -> recordOnly(payment);
      case ClaimConditions.FindRef _ -> findRef(payment);
      case ClaimConditions.Enrol _ -> enrol(payment);
      case ClaimConditions.ReadStatusAgain _ -> readStatusAgain(payment);
      case ClaimConditions.CompareWithSeal _ -> compareWithSeal(payment, Answers.NO_PROOF);
      case ClaimConditions.Spend _ when payment.goal == Payment.Goal.CANCEL -> cancel(payment);
      case ClaimConditions.Spend _ -> claim(payment);
    }
  }

  private void enrol(Payment payment) {
    world
        .enrolments()
        .renew(
            world.ledger().shardOf(payment.slot),
            answered -> {
              if (answered) {
                advance(payment);
              } else {
                payment.finish(Answers.LEDGER_UNREACHABLE);
              }
            });
  }

  private void readStatusAgain(Payment payment) {
    world
        .outlook()
        .refresh(
            rose -> {
              payment.statusReadAgain = true;
              payment.statusRose = rose;
              advance(payment);
            });
  }

  private void compareWithSeal(Payment payment, PaymentResult ifNoProof) {
    payment.stepAside();
    prover.compare(
        payment,
        proved -> {
          if (proved) {
            advance(payment);
          } else {
            payment.finish(ifNoProof);
          }
        });
  }

  private void claim(Payment payment) {
    if (payment.isUnwanted()) {
      payment.unbook();
      payment.finish(Answers.OVERLOADED);
      return;
    }
    BankDesk bank = Objects.requireNonNull(world.banks().get(payment.decision().bank())).desk();
    if (payment.bookedAt == null && !bank.book(payment.priority)) {
      awaitRoom(payment, bank);
      return;
    }
    payment.bookedAt = bank;
    Attempt attempt = bank.newAttempt(payment.reference, world.random());
    payment.isOwnSend = bank.cannotBarLateTransfers();
    String sender = payment.isOwnSend ? sends.begin(heldAs(payment, attempt)) : "";
    shards.present(
        payment,
        new Presentation.Claim(payment.decision().bank(), attempt.number(), sender, payment.forLog),
        (reply, mayStand) -> {
          if (reply.isPresent()) {
            claimed(payment, bank, attempt, reply.get());
          } else {
            unanswered(payment, attempt, mayStand);
          }
        });
  }

  /** Call it once the attempt will not be handed over, or its bank's adapter has answered. */
  private void endSending(Payment payment, Attempt attempt) {
    if (payment.isOwnSend) {
      sends.end(heldAs(payment, attempt));
    }
  }

  private static HeldAttempt heldAs(Payment payment, Attempt attempt) {
    return new HeldAttempt(payment.slot, attempt.number());
  }

  private void claimed(Payment payment, BankDesk bank, Attempt attempt, SlotState reply) {
    if (PayerRule.afterClaim(reply) == Step.SEND) {
      PayoutTrace.passed(PayoutTrace.Point.GRANTED, payment.slot);
      handOver(payment, bank, attempt);
    } else {
      PayoutTrace.passed(PayoutTrace.Point.NOT_GRANTED, payment.slot);
      endSending(payment, attempt);
      payment.unbook();
      payment.stepAside();
      notGranted(payment, reply);
    }
  }

  private void unanswered(Payment payment, Attempt attempt, boolean mayStand) {
    payment.unbook();
    endSending(payment, attempt);
    unansweredClaims++;
    if (PayerRule.afterUnansweredClaim(mayStand) == Step.GIVE_BACK) {
      settler.releaseUnanswered(payment.slot, attempt.number());
    }
    payment.finish(Answers.LEDGER_UNREACHABLE);
  }

  /** The payment is judged again afterwards, since the wait may be long. */
  private void awaitRoom(Payment payment, BankDesk bank) {
    long failuresBefore = unansweredClaims;
    long queuedAt = world.loop().nanoTime();
    payment.foundNoRoom();
    payment.stepAside();
    bank.awaitBooking(
        payment.priority,
        payment.waitsBriefly(),
        booked -> {
          PayoutTrace.passed(PayoutTrace.Point.GOT_ROOM, payment.slot);
          world.stepEnded(SlowSteps.Stage.BANK_QUEUE, payment.decision().bank(), queuedAt);
          payment.bookedAt = booked ? bank : null;
          if (unansweredClaims != failuresBefore) {
            // Or each roomful would take as long again to learn the same.
            payment.unbook();
            payment.finish(Answers.LEDGER_UNREACHABLE);
          } else if (booked) {
            advance(payment);
          } else {
            PaymentResult delay = bank.isDown() ? Answers.BANK_DOWN : Answers.BANK_BACKED_UP;
            ask(payment, new ClaimConditions.AnswerIfUnspent(delay));
          }
        });
  }

  private void handOver(Payment payment, BankDesk bank, Attempt attempt) {
    payment.bookedAt = null;
    ClockReading presentedAt = Objects.requireNonNull(payment.presentedAt);
    ClaimHeartbeat.Wait wait = claimHeartbeat.begin(payment.slot, bank, presentedAt);
    payment.taken();
    bank.handOver(
        payment.transfer(attempt, bank),
        presentedAt,
        answer -> {
          wait.end();
          PayoutTrace.passed(PayoutTrace.Point.BANK_ANSWERED, payment.slot);
          world.stepEnded(SlowSteps.Stage.AT_BANK, payment.decision().bank(), presentedAt.nanos());
          sent(payment, bank, attempt, answer);
        });
  }

  private void sent(Payment payment, BankDesk bank, Attempt attempt, BankAnswer answer) {
    payment.ownAttempt = OptionalLong.of(attempt.number());
    payment.metRivalAtMirror = false;
    endSending(payment, attempt);
    if (PayerRule.afterSending(answer.word()) == Step.FENCE) {
      bank.enquire(attempt, true, last -> heardOfOwn(payment, bank, attempt, last));
    } else if (answer.word().ending() == Ending.EXECUTED
        && payment.isRepeatedUntilRecorded()
        && !payment.isOwnSend
        && settler.hasRoom()) {
      answerThenRecord(payment, bank, attempt.number());
    } else {
      conclude(payment, attempt.number(), answer);
    }
  }

  private void heardOfOwn(Payment payment, BankDesk bank, Attempt attempt, BankAnswer answer) {
    var own =
        new OpenClaim(
            payment.slot,
            payment.decision().bank(),
            attempt.number(),
            0,
            OpenClaim.Attention.UNATTENDED);
    if (!rivalWaits.afterLostAnswer(payment, own, bank, answer)) {
      conclude(payment, attempt.number(), answer);
    }
  }

  /** Even at a bank with keys, since the log makes up for a settlement that is lost. */
  private void answerThenRecord(Payment payment, BankDesk bank, long attempt) {
    settler.soon(new Settlement(payment.slot, attempt, Ending.EXECUTED));
    long claimedAt = Objects.requireNonNull(payment.presentedAt).nanos();
    if (bank.hasKeys() && world.loop().nanoTime() - claimedAt > UNSHARED_NANOS) {
      long shared = new AttemptNumber(attempt).shared().bits();
      settler.soon(new Settlement(payment.slot, shared, Ending.EXECUTED));
    }
    payment.finish(payment.executedBy(attempt));
  }

  private void findRef(Payment payment) {
    payment.stepAside();
    RefSearch.find(world, payment.decision())
        .thenAcceptAsync(
            found -> {
              payment.named = found.orElse(null);
              if (found.isPresent()) {
                advance(payment);
              } else {
                ask(payment, new ClaimConditions.AnswerIfUnspent(Answers.REF_NOT_FOUND));
              }
            },
            world.loop());
  }

  private void recordOnly(Payment payment) {
    if (payment.isUnwanted()) {
      payment.finish(Answers.OVERLOADED);
      return;
    }
    shards.present(
        payment,
        new Presentation.RecordOnly(payment.decision().bank(), payment.forLog),
        (reply, mayStand) -> {
          switch (reply.orElse(null)) {
            case null ->
                payment.finish(
                    mayStand
                        ? new PaymentResult.InDoubt(payment.reference)
                        : Answers.LEDGER_UNREACHABLE);
            case SlotState.Granted _ ->
                payment.finish(new PaymentResult.Executed(payment.reference, true));
            case SlotState state -> notGranted(payment, state);
          }
        });
  }

  /** A cancellation that got no answer may have been recorded, so it is in doubt. */
  private void cancel(Payment payment) {
    if (!world.ledger().isSureOf(payment.slot)) {
      payment.finish(Answers.WINDOW_NOT_SHOWN);
      return;
    }
    shards.present(
        payment,
        new Presentation.Cancel(),
        (reply, _) ->
            reply.ifPresentOrElse(
                state -> notGranted(payment, state),
                () -> payment.finish(new PaymentResult.InDoubt(payment.reference))));
  }

  private void ask(Payment payment, ClaimConditions.AnswerIfUnspent verdict) {
    if (!world.ledger().isSureOf(payment.slot)) {
      // Either the verdict is to retry, or the slot lies outside the receipt's own window.
      payment.finish(verdict.result());
      verdict.evidence().ifPresent(world.outlook()::report);
      return;
    }
    shards.present(
        payment,
        new Presentation.Ask(),
        (reply, _) -> {
          // A refusal must wait for the ledger's word, since the receipt may have been paid.
          boolean refusal = verdict.result().isFinal();
          switch (reply.orElse(null)) {
            case null -> payment.finish(refusal ? Answers.LEDGER_UNREACHABLE : verdict.result());
            case SlotState.Open _ -> payment.finish(verdict.result());
            case SlotState.NeedsProof _ ->
                compareWithSeal(payment, refusal ? Answers.NO_PROOF : verdict.result());
            case SlotState state -> notGranted(payment, state);
          }
          verdict.evidence().ifPresent(world.outlook()::report);
        });
  }

  private void notGranted(Payment payment, SlotState state) {
    switch (state) {
      case SlotState.Settled(Fate fate)
          when fate == Fate.EXECUTED && payment.ownAttempt.isPresent() ->
          askWhose(payment, payment.ownAttempt.getAsLong());
      case SlotState.Settled(Fate fate)
          when fate == Fate.REJECTED && payment.goal == Payment.Goal.PAY ->
          world
              .ledger()
              .grounds(
                  payment.slot,
                  grounds ->
                      grounds.ifPresentOrElse(
                          payment::finishRejected,
                          () -> payment.finish(Answers.LEDGER_UNREACHABLE)));
      case SlotState.Settled(Fate fate) when fate == Fate.EXECUTED -> finishSpent(payment);
      case SlotState.Settled(Fate fate) -> payment.finish(resultOf(payment, fate));
      case SlotState.NotYet _ -> awaitWitness(payment);
      case SlotState.Frozen _ -> payment.finish(Answers.FROZEN);
      case SlotState.Parked _ -> payment.finish(Answers.PARKED);
      case SlotState.Forgotten _ -> payment.finishUnsettled(false);
      case SlotState.Held(OpenClaim rival) -> askBank(payment, rival, false);
      case SlotState.AtBank(OpenClaim rival) -> askBank(payment, rival.overdue(), true);
      case SlotState.NeedsProof _ -> compareWithSeal(payment, Answers.NO_PROOF);
      case SlotState.Barred _ -> payment.finish(neverPayable(payment, Answers.BARRED));
      case SlotState.Conflict(Optional<PublicPart> rival) -> conflict(payment, rival);
      case SlotState.Granted _, SlotState.Open _ ->
          throw Halt.because("the ledger gave an answer that does not fit");
    }
  }

  /** A public part does not show its kind. */
  private boolean mayHaveBeenRecorded(Payment payment) {
    if (!payment.isWhole()) {
      return true;
    }
    Decision decision = payment.decision();
    ServedBank bank = world.banks().get(decision.bank());
    return !decision.kind().paysWorker()
        && (bank == null || bank.desk().carriageOf(decision) != Carriage.SENT);
  }

  /** Another request has spent it, and the answer must say if that moved no money. */
  private void finishSpent(Payment payment) {
    if (!mayHaveBeenRecorded(payment)) {
      payment.finish(new PaymentResult.AlreadySpent(payment.reference));
      return;
    }
    LedgerApi ledger = world.ledger();
    ledger.outcomes(
        ledger.shardOf(payment.slot),
        List.of(new OutcomeQuery(payment.slot, Optional.empty())),
        reply ->
            payment.finish(
                reply.isEmpty()
                    ? Answers.LEDGER_UNREACHABLE
                    : new PaymentResult.AlreadySpent(
                        payment.reference,
                        reply.get().getFirst().outcome() == PaymentOutcome.RECORDED)));
  }

  /** The ledger forgets which attempt was executed, and the caller's may have lost to a rival's. */
  private void askWhose(Payment payment, long own) {
    ServedBank bank = world.banks().get(payment.decision().bank());
    if (bank == null || bank.desk().isDown()) {
      finishSpent(payment);
      return;
    }
    bank.desk()
        .enquire(
            new Attempt(payment.reference, own),
            false,
            answer -> {
              if (answer == BankAnswer.EXECUTED) {
                payment.finish(payment.executedBy(own));
              } else {
                finishSpent(payment);
              }
            });
  }

  private void awaitWitness(Payment payment) {
    WitnessWait.after(payment.witnessWaits++)
        .ifPresentOrElse(
            pause -> world.loop().schedule(pause, () -> advance(payment)),
            () -> payment.finish(new PaymentResult.InDoubt(payment.reference)));
  }

  private void conflict(Payment payment, Optional<PublicPart> rival) {
    PaymentResult result = neverPayable(payment, Answers.SLOT_CONFLICT);
    if (rival.isPresent()) {
      world.outlook().report(new Evidence.DoubleReceipt(rival.get(), payment.part()));
    } else if (payment.sealedIn == null) {
      // The rival has been checked against the seal, so the seal is the evidence.
      compareWithSeal(payment, result);
      return;
    }
    payment.finish(result);
  }

  /**
   * Another attempt holds the claim. While its gateway attends it, or its bank is at work on it, it
   * is left unfenced and waited for.
   */
  private void askBank(Payment payment, OpenClaim rival, boolean atBank) {
    ServedBank served = world.bankFor(rival.bank(), payment.slot);
    if (served == null || served.desk().isDown() || (atBank && !served.desk().enquiriesAreFree())) {
      payment.finishUnsettled(atBank);
      return;
    }
    BankDesk bank = served.desk();
    payment.metRivalAtMirror = bank.isMirror();
    long askedAt = world.loop().nanoTime();
    var attempt = new Attempt(payment.reference, rival.attempt());
    if (RivalWaits.forResending(payment, rival, bank).isOverdue()
        && !bank.isDue(attempt, payment.payable)) {
      payment.finishUnsettled(false);
    } else if (!rivalWaits.beforeAsking(payment, rival, bank)) {
      PayoutTrace.passed(PayoutTrace.Point.BANK_ASKED, payment.slot);
      bank.enquireAbout(
          rival,
          payment.reference,
          RivalWaits.isTimeToFence(rival, bank),
          answer -> {
            PayoutTrace.passed(PayoutTrace.Point.BANK_TOLD, payment.slot);
            world.stepEnded(SlowSteps.Stage.ENQUIRING, rival.bank(), askedAt);
            heardOfRival(payment, rival, bank, answer);
          });
    }
  }

  /** The log's receipt held the slot a moment ago, and the log knows a payment by its slot. */
  private void afterWaiting(Payment payment, Rival rival) {
    if (rival == Rival.EXECUTED && payment.forLog) {
      notGranted(payment, new SlotState.Settled(Fate.EXECUTED));
    } else {
      advance(payment);
    }
  }

  private void heardOfRival(Payment payment, OpenClaim rival, BankDesk bank, BankAnswer answer) {
    if (PayerRule.afterEnquiry(
            answer.word(), RivalWaits.forResending(payment, rival, bank), payment.payable)
        == Step.RESEND) {
      resend(payment, rival, bank);
    } else if (!rivalWaits.afterAsking(payment, rival, bank, answer)) {
      conclude(payment, rival.attempt(), answer);
    }
  }

  /** "Not found" proves nothing, so the attempt stays held, and keeps its key. */
  private void resend(Payment payment, OpenClaim held, BankDesk bank) {
    Resends resends = bank.resendsOf(new Attempt(payment.reference, held.attempt())).orElse(null);
    if (resends == null) {
      payment.finishUnsettled(false);
      return;
    }
    long grantedAt = world.loop().nanoTime() - Duration.ofMillis(held.ageMillis()).toNanos();
    world.stepEnded(SlowSteps.Stage.LYING_UNSENT, held.bank(), grantedAt);
    // It is not attended, or it would leave the list for a person with each try.
    payment.taken();
    if (bank.book(payment.priority)) {
      shareAndResend(payment, held, bank, resends);
      return;
    }
    bank.awaitBooking(
        payment.priority,
        false,
        booked -> {
          if (booked && claimConditions.judge(payment) instanceof ClaimConditions.Spend) {
            shareAndResend(payment, held, bank, resends);
            return;
          }
          if (booked) {
            bank.unbook(payment.priority);
          }
          payment.finishUnsettled(false);
        });
  }

  private void shareAndResend(Payment payment, OpenClaim held, BankDesk bank, Resends resends) {
    var attempt = new Attempt(payment.reference, new AttemptNumber(held.attempt()).shared().bits());
    world
        .ledger()
        .share(
            new HeldAttempt(payment.slot, held.attempt()),
            payment.forLog,
            shared -> {
              if (shared) {
                PayoutTrace.passed(PayoutTrace.Point.RESENT, payment.slot);
                bank.resend(
                    resends,
                    payment.transfer(attempt, bank),
                    answer -> {
                      PayoutTrace.passed(PayoutTrace.Point.BANK_ANSWERED, payment.slot);
                      if (!rivalWaits.afterResending(payment, held, bank, answer)) {
                        conclude(payment, attempt.number(), answer);
                      }
                    });
              } else {
                bank.unbook(payment.priority);
                payment.finishUnsettled(false);
              }
            });
  }

  private void conclude(Payment payment, long attempt, BankAnswer answer) {
    Ending ending = answer.word().ending();
    if (ending == null) {
      notes.heard(new HeldAttempt(payment.slot, attempt), answer);
      payment.finishUnsettled(answer == BankAnswer.PENDING);
    } else if (ending == Ending.EXECUTED && goesByKeys(payment)) {
      recordThenAnswer(payment, attempt);
    } else if (ending == Ending.EXECUTED) {
      settler.soon(new Settlement(payment.slot, attempt, ending));
      payment.finish(payment.executedBy(attempt));
    } else {
      if (payment.ownAttempt.equals(OptionalLong.of(attempt))) {
        payment.ownAttempt = OptionalLong.empty();
      }
      // What the client is told next must rest on the ledger's record, so go and read it.
      settler.now(
          new Settlement(payment.slot, attempt, ending), recorded -> tryAgain(payment, recorded));
    }
  }

  /** A public part does not name its bank, which may be one with keys. */
  private boolean goesByKeys(Payment payment) {
    if (!payment.isWhole()) {
      return true;
    }
    ServedBank served = world.banks().get(payment.decision().bank());
    return served != null && served.desk().hasKeys();
  }

  /**
   * Look-ups may lag, and a caller that has its answer never presents the receipt again. So nobody
   * could make up for a lost settlement. The attempt may have been shared meanwhile.
   */
  private void recordThenAnswer(Payment payment, long attempt) {
    // A mirror answers by id, even for an attempt that its gateway has since given back.
    Runnable recorded =
        Countdown.of(
            2,
            payment.metRivalAtMirror
                ? () -> tryAgain(payment, true)
                : () -> payment.finish(payment.executedBy(attempt)));
    for (long number : new long[] {attempt, new AttemptNumber(attempt).shared().bits()}) {
      var settlement = new Settlement(payment.slot, number, Ending.EXECUTED);
      if (payment.forLog && payment.sealedIn != null) {
        // It has waited far longer for its seal.
        settler.unhurried(settlement, _ -> recorded.run());
      } else {
        settler.now(settlement, _ -> recorded.run());
      }
    }
  }

  private void tryAgain(Payment payment, boolean recorded) {
    if (!recorded) {
      payment.finish(new PaymentResult.InDoubt(payment.reference));
    } else if (++payment.rounds < MAX_ROUNDS) {
      advance(payment);
    } else {
      payment.finish(Answers.NOT_TAKEN);
    }
  }

  private static PaymentResult resultOf(Payment payment, Fate fate) {
    return switch (fate) {
      case EXECUTED -> new PaymentResult.AlreadySpent(payment.reference);
      case REJECTED -> neverPayable(payment, Answers.BANK_REJECTED);
      case CANCELLED -> neverPayable(payment, Answers.CANCELLED);
    };
  }

  private static PaymentResult neverPayable(Payment payment, PaymentResult.Refused refusal) {
    return payment.goal == Payment.Goal.CANCEL
        ? new PaymentResult.Cancelled(payment.reference)
        : refusal;
  }
}
