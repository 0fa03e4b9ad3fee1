package org.tallyway.gateway.bank.keyed;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BackOffs;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.Capacity;
import org.tallyway.gateway.bank.ClockReading;
import org.tallyway.gateway.bank.Fault;
import org.tallyway.gateway.bank.Refusals;
import org.tallyway.gateway.bank.RequestPacer;
import org.tallyway.gateway.bank.Resends;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.bank.TroubleLog;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.Deadlines;
import org.tallyway.spend.KeyRule;
import org.tallyway.spend.PayerRule;

/**
 * Makes a {@link Bank} of a {@link Provider}. The {@link KeyRule} keeps its payments single.
 *
 * <p>A key is dated by the board's calendar, which no one machine can set wrong. To be sent again
 * or ruled on, its age must also pass by this machine's own, which counts a sleep.
 */
public final class KeyedBank implements Bank, Resends {
  private static final Word NO_TURN = new Word.NotTaken("was given no turn", true);
  private static final Word MAY_BE_A_CLAW_BACK =
      new Word.Unknown("may have it as a claw-back, which only the log can say");
  private static final String LOOKING_UP = "look transfers up";

  /** What a probe looks up. */
  public static final Attempt NOBODYS = new Attempt("TW-PROBE", 0);

  private static final Duration BETWEEN_CHECKS_OF_RIGHTS = Duration.ofMinutes(1);
  private static final Duration WAIT_FOR_LOG = Duration.ofSeconds(2);
  private static final Duration WAIT_FOR_BOARD = Duration.ofMinutes(1);

  /** A provider that fails look-ups just as it failed a transfer is sent no other for this long. */
  private static final Duration BETWEEN_DOUBTFUL_TRIALS = Duration.ofMinutes(5);

  /** Each look-up counts against a provider's allowance, and a person may not come for weeks. */
  private static final Duration LONGEST_WAIT_FOR_ABSENT = Duration.ofHours(6);

  /** Sending it again can only draw the same answer, unless the provider has mended its record. */
  private static final Duration WAIT_AFTER_KEPT_FAILURE = Duration.ofMinutes(30);

  private static final int ROTATION = 7919;

  /** One of the pacer's ways to wait for a turn. */
  private interface Line {
    void take(Loop loop, Priority priority, Consumer<Boolean> mayLeave);
  }

  /** One of the ways in which {@link Refusals} takes a refusal. */
  private interface Judge {
    BankAnswer of(Fault fault, String code, String said);
  }

  private record Failure(Word word, long at) {}

  private final Loop loop;
  private final Provider provider;
  private final Standing standing;
  private final Function<String, CompletableFuture<Optional<String>>> reversed;
  private final KeyRule keys;
  private final Capacity capacity;
  private final TroubleLog troubles;

  private final Refusals refusals;
  private final ReturnFollower returns;
  private boolean troubled;
  private long enquiries;
  private final Map<String, Long> railsByName = new HashMap<>();

  /** Of the last transfer, if that was left in doubt. */
  private @Nullable Failure lastFailure;

  public KeyedBank(Loop loop, Provider provider, Standing standing, int requestsAtOnce) {
    this(
        loop,
        provider,
        standing,
        requestsAtOnce,
        _ -> CompletableFuture.completedFuture(Optional.empty()));
  }

  /**
   * @param reversed gives for a claw-back's reference that of the payment which it takes back; and
   *     nothing for any other. It fails if the log cannot say now.
   */
  public KeyedBank(
      Loop loop,
      Provider provider,
      Standing standing,
      int requestsAtOnce,
      Function<String, CompletableFuture<Optional<String>>> reversed) {
    this.reversed = reversed;
    capacity = new Capacity(requestsAtOnce, 1);
    this.loop = loop;
    this.provider = provider;
    this.standing = standing;
    refusals = standing.refusals;
    keys = new KeyRule(Deadlines.STANDARD, provider.terms().keyLife());
    troubles = new TroubleLog(standing.name);
    returns =
        new ReturnFollower(
            loop,
            provider,
            standing,
            (priority, call, failed) ->
                request(standing.requests::takePatiently, NOBODYS, priority, call, failed));
  }

  /**
   * From now on finds out whether the key may look transfers up, before a lost answer needs that.
   * Call it for one of a process's adapters.
   */
  public void checkRights() {
    if (standing.reads.checks().take(loop.nanoTime())) {
      ask(NOBODYS, _ -> loop.schedule(BETWEEN_CHECKS_OF_RIGHTS, this::checkRights));
    } else {
      loop.schedule(BETWEEN_CHECKS_OF_RIGHTS, this::checkRights);
    }
  }

  /** From now on tells the ledger of returns. Call it for one of a process's adapters. */
  public void followReturns() {
    returns.start();
  }

  @Override
  public String rail() {
    return provider.terms().rail();
  }

  @Override
  public Optional<String> railAlias() {
    return provider.railAlias();
  }

  @Override
  public boolean isMirror() {
    return provider.isMirror();
  }

  @Override
  public boolean carries(Kind kind) {
    return provider.terms().kinds().contains(kind);
  }

  @Override
  public boolean reversesPayments() {
    return provider.reversesPayments();
  }

  @Override
  public Optional<String> obstacleTo(Decision decision) {
    return provider.obstacleTo(decision);
  }

  @Override
  public boolean canFence() {
    return false;
  }

  @Override
  public boolean answersLater() {
    return true;
  }

  @Override
  public Capacity capacity() {
    return refusals.narrow(capacity, loop.nanoTime());
  }

  @Override
  public boolean isBusy() {
    return standing.requests.isPaused(loop.nanoTime());
  }

  @Override
  public Optional<RequestPacer> pacer() {
    return Optional.of(standing.requests);
  }

  @Override
  public boolean holdsBack(Decision decision) {
    return standing.boardUtcMillis.get().isEmpty() || refusals.holdsBack(decision, loop.nanoTime());
  }

  @Override
  public Optional<OwnWait> ownWaitOf(Decision decision) {
    return refusals.ownWaitOf(decision, loop.nanoTime());
  }

  @Override
  public Optional<String> unclearCodeOf(Decision decision) {
    return refusals.unclearCodeOf(decision);
  }

  @Override
  public List<Attempt> toFollowUp() {
    return refusals.toFollowUp(loop.nanoTime());
  }

  @Override
  public List<String> payerFaults() {
    return Stream.of(
            refusals.describe(loop.nanoTime()).stream(),
            ReturnFollower.concernOf(standing).stream(),
            provider.concern().stream())
        .flatMap(some -> some)
        .toList();
  }

  @Override
  public Optional<Resends> resends() {
    return Optional.of(this);
  }

  @Override
  public Attempt stamp(Attempt fresh) {
    return new Attempt(
        fresh.reference(), new AttemptNumber(fresh.number()).bornAt(boardUtcMillis()).bits());
  }

  @Override
  public boolean areOpenFor(Attempt attempt) {
    return standing.boardUtcMillis.get().isPresent()
        && keys.mayResend(attempt.number(), boardUtcMillis())
        && keys.mayResend(attempt.number(), loop.utcMillis());
  }

  @Override
  public Duration keyLife() {
    return provider.terms().keyLife();
  }

  @Override
  public Duration untilLastArrival(Attempt attempt, Duration keyLife) {
    return standing.boardUtcMillis.get().isEmpty()
        ? WAIT_FOR_BOARD
        : new KeyRule(Deadlines.STANDARD, keyLife)
            .untilLastArrival(attempt.number(), Math.min(boardUtcMillis(), loop.utcMillis()));
  }

  /** No transfer leaves while it is not known, and once it is, it stays so. */
  private long boardUtcMillis() {
    return standing.boardUtcMillis.get().orElse(0);
  }

  @Override
  public boolean isDue(Attempt attempt, boolean toResend) {
    BackOffs<Attempt> waits = toResend && areOpenFor(attempt) ? standing.resent : standing.missed;
    return !waits.isWaiting(unshared(attempt), loop.nanoTime());
  }

  /** A probe uses up a turn, so none is sent to a provider that has just answered. */
  @Override
  public void probe(Consumer<Boolean> up) {
    if (troubled) {
      ask(NOBODYS, _ -> up.accept(!troubled));
    } else {
      loop.execute(() -> up.accept(true));
    }
  }

  @Override
  public void handOver(List<Transfer> transfers, Consumer<List<BankAnswer>> answers) {
    long sentAt = loop.nanoTime();
    ClockReading handedAt = ClockReading.on(loop);
    each(
        transfers,
        0,
        (transfer, done) ->
            transmit(
                transfer,
                standing.requests::take,
                () ->
                    PayerRule.mayLeave(ClockReading.on(loop).nanosSince(handedAt))
                        && keys.mayLeave(transfer.attempt().number(), boardUtcMillis()),
                word -> done.accept(ofTransfer(transfer, sentAt, word))),
        answers);
  }

  /** It uses no grant, so only its key's age limits how long it may wait for a turn. */
  @Override
  public void send(Transfer transfer, Consumer<BankAnswer> done) {
    long sentAt = loop.nanoTime();
    transmit(
        transfer,
        standing.requests::takePatiently,
        () -> areOpenFor(transfer.attempt()),
        word -> {
          BankAnswer answer = forAllSenders(word, ofTransfer(transfer, sentAt, word));
          if (word instanceof Word.KeptFailure) {
            standing.resent.failedForLong(
                unshared(transfer.attempt()), loop.nanoTime(), WAIT_AFTER_KEPT_FAILURE);
          } else if (answer == BankAnswer.UNKNOWN && !word.equals(NO_TURN)) {
            standing.resent.failed(unshared(transfer.attempt()), loop.nanoTime());
          }
          done.accept(word instanceof Word.Locked ? BankAnswer.NOT_SEEN : answer);
        });
  }

  /** There may be turns for only a few, so each call begins at another place in its list. */
  @Override
  public void enquire(List<Attempt> attempts, boolean fence, Consumer<List<BankAnswer>> answers) {
    each(attempts, enquiries++ * ROTATION, this::lookUp, answers);
  }

  private void lookUp(Attempt attempt, Consumer<BankAnswer> done) {
    standing.lookUps.take(
        loop,
        Priority.INSTANT,
        turn -> {
          if (turn && standing.lookUpsAtOnce.tryAcquire()) {
            find(
                unshared(attempt),
                word -> {
                  standing.lookUpsAtOnce.release();
                  done.accept(ofLookUp(attempt, word));
                });
          } else {
            loop.execute(() -> done.accept(BankAnswer.UNKNOWN));
          }
        });
  }

  /** The ledger does not know that an attempt is a claw-back's, so the log is asked. */
  private void find(Attempt attempt, Consumer<Word> done) {
    ask(
        attempt,
        word -> {
          if (!(word instanceof Word.NotFound) || !provider.reversesPayments()) {
            done.accept(word);
            return;
          }
          CompletableFuture<Optional<String>> payment = reversed.apply(attempt.reference()).copy();
          Loop.Timer patience = loop.schedule(WAIT_FOR_LOG, () -> payment.cancel(false));
          var _ =
              payment.whenCompleteAsync(
                  (reverses, silence) -> {
                    patience.cancel();
                    if (silence != null) {
                      // While its key lasts, "not found" leads only to a copy under that key.
                      done.accept(areOpenFor(attempt) ? word : MAY_BE_A_CLAW_BACK);
                    } else {
                      reverses.ifPresentOrElse(
                          its -> askAboutReversal(attempt, its, done), () -> done.accept(word));
                    }
                  },
                  loop);
        });
  }

  private void askAboutReversal(Attempt attempt, String reverses, Consumer<Word> done) {
    request(
        standing.requests::take,
        attempt,
        Priority.INSTANT,
        told -> provider.lookUpReversal(attempt, reverses, told),
        done);
  }

  private void ask(Attempt attempt, Consumer<Word> done) {
    request(
        standing.requests::take,
        attempt,
        Priority.INSTANT,
        told -> provider.lookUp(attempt, told),
        word -> {
          if (word instanceof Word.Denied || word instanceof Word.NotFound) {
            refusals.noteRight(LOOKING_UP, word instanceof Word.Denied);
          }
          done.accept(word);
        });
  }

  private void transmit(Transfer transfer, Line line, BooleanSupplier inTime, Consumer<Word> done) {
    if (holdsBack(transfer.decision())) {
      loop.execute(() -> done.accept(NO_TURN));
      return;
    }
    standing.transfers.take(
        loop,
        place -> {
          if (place.isEmpty()) {
            done.accept(NO_TURN);
            return;
          }
          transmitInTurn(
              transfer,
              line,
              inTime,
              word -> {
                place.get().run();
                done.accept(word);
              });
        });
  }

  private void transmitInTurn(
      Transfer transfer, Line line, BooleanSupplier inTime, Consumer<Word> done) {
    var keyed =
        new Transfer(
            unshared(transfer.attempt()),
            transfer.decision(),
            transfer.priority(),
            transfer.reverses());
    BooleanSupplier mayLeave = () -> inTime.getAsBoolean() && isOfRail(transfer.attempt());
    request(
        line,
        keyed.attempt(),
        transfer.priority(),
        told -> {
          if (holdsBack(transfer.decision())) {
            loop.execute(() -> told.accept(NO_TURN));
          } else {
            standing.requests.charge(provider.requestsToSend(keyed) - 1, loop.nanoTime());
            provider.send(keyed, mayLeave, told);
          }
        },
        done);
  }

  /** The rail can change while a transfer waits, and the new one would not know its key. */
  private boolean isOfRail(Attempt attempt) {
    var number = new AttemptNumber(attempt.number());
    Predicate<String> isFor =
        rail ->
            number.isFor(
                railsByName.computeIfAbsent(rail, AttemptNumber::railOf), attempt.reference());
    return isFor.test(rail()) || railAlias().filter(isFor).isPresent();
  }

  private void request(
      Line line,
      Attempt about,
      Priority priority,
      Consumer<Consumer<Word>> call,
      Consumer<Word> done) {
    line.take(
        loop,
        priority,
        turn -> {
          if (turn) {
            call.accept(
                word -> {
                  heed(about.reference(), word);
                  done.accept(word);
                });
          } else {
            loop.execute(() -> done.accept(NO_TURN));
          }
        });
  }

  private void heed(String reference, Word word) {
    if (word.equals(NO_TURN)) {
      return;
    }
    troubled =
        word instanceof Word.NotTaken || word instanceof Word.Unknown || repeatsLastFailure(word);
    switch (word) {
      case Word.Executed _, Word.Pending _, Word.NotFound _ -> {}
      case Word.Rejected _, Word.Refused _, Word.NoFunds _, Word.Locked _ -> {}
      case Word.KeptFailure _ ->
          troubles.note("repeats its failure over " + reference, loop.nanoTime());
      case Word.Returned back -> {
        standing.news.foundReturned(reference, back.extent(), back.code());
        returns.tellOfReturn(reference, back);
      }
      case Word.Denied denied -> troubles.note(denied.why(), loop.nanoTime());
      case Word.Unrecognised(String why) -> {
        if (!reference.equals(NOBODYS.reference())) {
          troubles.note(why, loop.nanoTime());
        }
      }
      case Word.Limited limited -> standing.requests.pause(limited.pause(), loop.nanoTime());
      case Word.LookUpDenied _ -> refusals.noteRight(LOOKING_UP, true);
      case Word.NotTaken notTaken -> troubles.note(notTaken.why(), loop.nanoTime());
      case Word.Unknown(String why) -> troubles.note(why, loop.nanoTime());
    }
  }

  /**
   * A key may lack only the right to look up, and a provider may call an unknown transfer a bad
   * request. Neither is trouble unless transfers fail alike, when each trial would leave a doubt.
   */
  private boolean repeatsLastFailure(Word word) {
    return lastFailure != null
        && lastFailure.word().equals(word)
        && (word instanceof Word.Denied
            || (word instanceof Word.Unrecognised && !hasListedSince(lastFailure.at())))
        && loop.nanoTime() - lastFailure.at() < BETWEEN_DOUBTFUL_TRIALS.toNanos();
  }

  /** A list of returns shows that the address is right. */
  private boolean hasListedSince(long nanos) {
    return standing.listedAt.orElse(nanos) - nanos > 0;
  }

  /**
   * Whether a word that nothing was done may be about a proxy's copy of a request that was paid.
   */
  private boolean mayBeOfACopy(Word word) {
    return !provider.isNeverResent()
        && switch (word) {
          case Word.NotTaken notTaken -> !notTaken.ofEveryCopy();
          case Word.Denied denied -> !denied.ofEveryCopy();
          case Word.Limited limited -> !limited.ofEveryCopy();
          default -> false;
        };
  }

  /** Holds only if no other gateway has sent the key. If any may have, the ledger ignores it. */
  private BankAnswer ofTransfer(Transfer transfer, long sentAt, Word word) {
    Decision decision = transfer.decision();
    BankAnswer ofOneCopy =
        answerTo(
            transfer.attempt(),
            word,
            (fault, code, said) ->
                refusals.ofTransfer(decision, fault, code, said, loop.nanoTime()));
    BankAnswer answer = mayBeOfACopy(word) ? BankAnswer.UNKNOWN : ofOneCopy;
    if (!word.equals(NO_TURN)) {
      lastFailure = answer == BankAnswer.UNKNOWN ? new Failure(word, loop.nanoTime()) : null;
      troubled |= repeatsLastFailure(word);
    }
    if (answer == BankAnswer.EXECUTED || answer == BankAnswer.PENDING) {
      standing.requests.accepted(loop.nanoTime());
    }
    if (answer == BankAnswer.EXECUTED) {
      standing.reads.transferred();
      refusals.accepted(decision, sentAt, loop.nanoTime());
    } else if (answer == BankAnswer.PENDING || answer == BankAnswer.UNKNOWN) {
      refusals.sent(
          new Transfer(unshared(transfer.attempt()), decision),
          answer == BankAnswer.PENDING,
          loop.nanoTime());
    }
    return answer;
  }

  private BankAnswer ofLookUp(Attempt attempt, Word word) {
    if (word instanceof Word.NotFound) {
      standing.missed.failed(unshared(attempt), loop.nanoTime(), LONGEST_WAIT_FOR_ABSENT);
    } else if (word instanceof Word.Denied || word instanceof Word.Unrecognised) {
      standing.missed.failed(unshared(attempt), loop.nanoTime());
    }
    if (word instanceof Word.Denied) {
      return BankAnswer.UNKNOWN;
    }
    if (word instanceof Word.Executed) {
      refusals.executed(unshared(attempt), loop.nanoTime());
    }
    return forAllSenders(
        word,
        answerTo(
            attempt,
            word,
            (fault, code, said) ->
                refusals.ofAttempt(unshared(attempt), fault, code, said, loop.nanoTime())));
  }

  private BankAnswer answerTo(Attempt attempt, Word word, Judge judge) {
    return switch (word) {
      case Word.Executed _, Word.Returned _ -> BankAnswer.EXECUTED;
      case Word.Pending _ -> BankAnswer.PENDING;
      case Word.NotFound _ -> BankAnswer.NOT_SEEN;
      case Word.Rejected(String code, String words, var _) ->
          refusal(attempt, Fault.ofOwn(code, provider.terms().payeeCodes()), code, words, judge);
      case Word.Refused(String code, String words, var _) ->
          refusal(attempt, Fault.of(code, provider.terms().payeeCodes()), code, words, judge);
      case Word.NoFunds _ -> judge.of(Fault.FUNDS, "", "the funding account is short");
      case Word.Denied denied -> judge.of(Fault.PAYER, "", "it " + denied.why());
      case Word.LookUpDenied _ -> judge.of(Fault.FORM, "", "the key may not " + LOOKING_UP);
      case Word.NotTaken _, Word.Limited _ -> BankAnswer.NOT_EXECUTED;
      case Word.Unrecognised _, Word.Unknown _, Word.Locked _, Word.KeptFailure _ ->
          BankAnswer.UNKNOWN;
    };
  }

  private BankAnswer refusal(Attempt attempt, Fault fault, String code, String words, Judge judge) {
    BankAnswer answer =
        judge.of(fault, code, (attempt.reference() + ": " + code + " " + words).strip());
    if (answer == BankAnswer.REJECTED) {
      standing.news.rejected(attempt.reference(), code, words);
    }
    return answer;
  }

  /** That one request moved no money holds for all only if the provider keeps that answer. */
  private static BankAnswer forAllSenders(Word word, BankAnswer ofOneRequest) {
    boolean kept =
        switch (word) {
          case Word.Rejected rejected -> rejected.kept();
          case Word.Refused refused -> refused.kept();
          case Word.NoFunds noFunds -> noFunds.kept();
          case Word.Executed _, Word.Returned _, Word.Pending _, Word.NotFound _ -> false;
          case Word.NotTaken _, Word.Denied _, Word.Limited _, Word.LookUpDenied _ -> false;
          case Word.Unrecognised _, Word.Unknown _, Word.Locked _, Word.KeptFailure _ -> false;
        };
    return KeyRule.holdsForAll(ofOneRequest.word(), kept) ? ofOneRequest : BankAnswer.UNKNOWN;
  }

  /** The attempt as its bank knows it. */
  private static Attempt unshared(Attempt attempt) {
    return new Attempt(attempt.reference(), new AttemptNumber(attempt.number()).unshared().bits());
  }

  private static <T> void each(
      List<T> items,
      long first,
      BiConsumer<T, Consumer<BankAnswer>> ask,
      Consumer<List<BankAnswer>> done) {
    var answers = new BankAnswer[items.size()];
    Runnable oneMore = Countdown.of(answers.length, () -> done.accept(Arrays.asList(answers)));
    for (int i = 0; i < answers.length; i++) {
      int index = Math.floorMod(first + i, answers.length);
      ask.accept(
          items.get(index),
          answer -> {
            answers[index] = answer;
            oneMore.run();
          });
    }
  }
}
