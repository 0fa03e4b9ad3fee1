package org.tallyway.gateway.bank;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.ledgerapi.Enrolment;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.Deadlines;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.PayerRule;

/**
 * The queues to one bank. Each bank has a desk of its own, which is why a slow or dead one holds up
 * no other. Used on one loop.
 */
public final class BankDesk {
  /** Of each priority. More would fill the gateway, and so delay other banks' payments. */
  private static final int WAITING_LIMIT = 10_000;

  /** Enough to keep a quick bank with few requests busy while its room is reported and used. */
  private static final int LEAST_LINE = 256;

  /** A line with a second's work is tolerated this long, as when cash-outs take most turns. */
  private static final Duration BRIEF_PATIENCE = Duration.ofSeconds(3);

  /** How the bank has been answering. */
  public enum Condition {
    UP,
    SLOW,
    DOWN
  }

  private sealed interface Outgoing {
    Transfer transfer();

    /** Tells its sender that it has not left, and will not. */
    void giveUp();
  }

  private record HandOver(Transfer transfer, ClockReading claimedAt, Consumer<BankAnswer> done)
      implements Outgoing {
    @Override
    public void giveUp() {
      done.accept(BankAnswer.NOT_EXECUTED);
    }
  }

  private record Resend(Resends way, Transfer transfer, Consumer<BankAnswer> done)
      implements Outgoing {
    /** An earlier copy may have been paid. */
    @Override
    public void giveUp() {
      done.accept(BankAnswer.UNKNOWN);
    }
  }

  private record Enquiry(Attempt attempt, Consumer<BankAnswer> done) {}

  private final Loop loop;
  private final Bank bank;
  private final BankMeter meter;
  private final Optional<String> lacking;
  private String railName = "";
  private long rail;
  private List<Long> acceptedRails = List.of();
  private String setupText = "";
  private long setup = Enrolment.ANY_SETUP;
  private final BankHealth bankHealth;
  private final Outbound<Outgoing> handOvers;
  private final Conveyor<Enquiry> enquiries;
  private final Conveyor<Enquiry> fences;

  public BankDesk(Loop loop, Bank bank) {
    this(loop, bank, Optional.empty(), new BankMeter(new Metrics(), ""));
  }

  /**
   * @param lacking what its settings must say before the bank is sent anything new. It is still
   *     asked about what it has.
   */
  public BankDesk(Loop loop, Bank bank, Optional<String> lacking, BankMeter meter) {
    this.meter = meter;
    this.lacking = lacking;
    this.loop = loop;
    this.bank = bank;

    handOvers =
        new Outbound<>(
            loop,
            new KnownTerms(),
            each -> bank.longestListWith(each.transfer().decision()),
            this::send);
    bankHealth = new BankHealth(loop, bank, this::conditionChanged);
    enquiries = enquiryConveyor(false);
    fences = enquiryConveyor(true);
  }

  /** See {@link Bank#rail}. */
  public boolean knowsRail() {
    return !bank.rail().isEmpty();
  }

  /** What stands for the rail that the bank has now. */
  public long rail() {
    String name = bank.rail();
    if (!name.equals(railName)) {
      railName = name;
      rail = AttemptNumber.railOf(name);
    }
    return rail;
  }

  /** What stands for {@link Bank#setup}. */
  public long setup() {
    String text = bank.setup();
    if (!text.equals(setupText)) {
      setupText = text;
      setup = text.isEmpty() ? Enrolment.ANY_SETUP : Sha256.of(text.getBytes(UTF_8)).w0();
    }
    return setup;
  }

  /** Takes the rails whose marks the ledger has given to no other of this bank's. */
  public void heedRails(List<Long> accepted) {
    acceptedRails = accepted;
  }

  /** See {@link Bank#heedAgreement}. */
  public void heedAgreement(boolean agreed) {
    bank.heedAgreement(agreed && lacking.isEmpty());
  }

  public boolean carries(Kind kind) {
    return bank.carries(kind);
  }

  public Carriage carriageOf(Decision decision) {
    return Carriage.of(decision, bank);
  }

  /** The decision as its transfer is to have it. */
  public Decision asCarried(Decision decision) {
    return carriageOf(decision).shown(decision);
  }

  public Optional<String> obstacleTo(Decision decision) {
    return bank.obstacleTo(asCarried(decision));
  }

  public boolean canFence() {
    return bank.canFence();
  }

  public boolean answersLater() {
    return bank.answersLater();
  }

  /** Whether its claims usually stay held for hours. */
  public boolean holdsClaimsLong() {
    return bank.answersLater() && !hasKeys();
  }

  /** Any thread may ask. */
  public boolean isDown() {
    return bankHealth.isDown();
  }

  /** Whether nothing new should be claimed for it. Any thread may ask. */
  public boolean takesNothing() {
    return lacking.isPresent() || bankHealth.isDown() || bank.awaitsFunds();
  }

  /** Whether nothing should be claimed for this decision for now. */
  public boolean holdsBack(Decision decision) {
    return lacking.isPresent() || bankHealth.isDown() || bank.holdsBack(asCarried(decision));
  }

  /** The answer for a decision that is held back, if {@link Bank#ownWaitOf} gives a reason. */
  public Optional<PaymentResult.Retry> ownWaitOf(Decision decision) {
    Decision carried = asCarried(decision);
    return bank.ownWaitOf(carried).map(why -> why.answer(bank.unclearCodeOf(carried)));
  }

  /** See {@link Bank#payerFaults}. */
  public List<String> payerFaults() {
    return Stream.concat(lacking.stream(), bank.payerFaults().stream()).toList();
  }

  /** See {@link Bank#toFollowUp}. */
  public List<Attempt> toFollowUp() {
    return bank.toFollowUp();
  }

  /** See {@link Resends#isDue}. A person's enquiry does not wait for it. */
  public boolean isDue(Attempt attempt, boolean toResend) {
    return bank.resends().map(resends -> resends.isDue(attempt, toResend)).orElse(true);
  }

  public Condition condition() {
    if (bankHealth.isDown()) {
      return Condition.DOWN;
    }
    return bankHealth.isSlow() ? Condition.SLOW : Condition.UP;
  }

  /** A new try at a payment, to be claimed and then handed over here. */
  public Attempt newAttempt(String reference, RandomGenerator random) {
    Attempt fresh = new Attempt(reference, AttemptNumber.draw(rail(), reference, random).bits());
    return bank.resends().map(resends -> resends.stamp(fresh)).orElse(fresh);
  }

  /** The way to send an attempt again, if that is still allowed. */
  public Optional<Resends> resendsOf(Attempt attempt) {
    return bank.resends().filter(resends -> isOwn(attempt) && resends.areOpenFor(attempt));
  }

  /** Zero at a bank without keys. */
  public Duration keyLife() {
    return bank.resends().map(Resends::keyLife).orElse(Duration.ZERO);
  }

  /** See {@link Resends#untilLastArrival}. */
  public Duration untilLastArrival(Attempt attempt, Duration keyLife) {
    return bank.resends()
        .map(resends -> resends.untilLastArrival(attempt, keyLife))
        .orElse(Duration.ZERO);
  }

  public boolean hasKeys() {
    return bank.resends().isPresent();
  }

  public boolean isMirror() {
    return bank.isMirror();
  }

  public boolean enquiriesAreFree() {
    return bank.enquiriesAreFree();
  }

  /** Whether an attempt was made for the rail that this desk uses, by any gateway. */
  public boolean isOwn(Attempt attempt) {
    var number = new AttemptNumber(attempt.number());
    return number.isFor(rail(), attempt.reference())
        || bank.railAlias()
            .map(AttemptNumber::railOf)
            .filter(
                alias -> acceptedRails.contains(alias) && number.isFor(alias, attempt.reference()))
            .isPresent();
  }

  /**
   * Books room for a transfer that is about to be claimed, if the bank has any. It must then be
   * handed over or unbooked.
   */
  public boolean book(Priority priority) {
    return handOvers.book(priority, false);
  }

  /**
   * How many more bulk transfers the bank should be offered: those that could be booked, and a line
   * that is short enough to be {@linkplain #awaitBooking let wait}.
   */
  public int roomForBulk() {
    if (takesNothing()) {
      return 0;
    }
    // With nothing at the bank its pace is not known, so the line is no longer than a roomful.
    Capacity capacity = bank.capacity();
    long roomful = Math.max(LEAST_LINE, (long) capacity.requests() * capacity.transfersInRequest());
    long line = (long) Math.min(handOvers.transfersPerSecond(Priority.BULK) / 2, (double) roomful);
    return Math.clamp(
        handOvers.room(Priority.BULK)
            + Math.min(line, WAITING_LIMIT / 2)
            - handOvers.waitingForRoom(Priority.BULK),
        0,
        Integer.MAX_VALUE);
  }

  public void unbook(Priority priority) {
    handOvers.unbook(priority);
  }

  /**
   * Waits its turn for room, and says whether that is now booked. It is not if the bank goes down,
   * too many are waiting, or none comes in time.
   *
   * @param briefly whether to wait only behind a second's work, and not for as long as a bank may
   *     take
   */
  public void awaitBooking(Priority priority, boolean briefly, Consumer<Boolean> booked) {
    withTurnsFor(1, () -> joinLine(priority, briefly, booked));
  }

  private void joinLine(Priority priority, boolean briefly, Consumer<Boolean> booked) {
    int waiting = handOvers.waitingForRoom(priority);
    if (waiting >= WAITING_LIMIT || (briefly && waiting > handOvers.transfersPerSecond(priority))) {
      booked.accept(false);
      return;
    }
    long deadline = loop.nanoTime() + (briefly ? BRIEF_PATIENCE : Bank.PATIENCE).toNanos();
    handOvers.awaitRoom(
        priority,
        () -> {
          boolean room = handOvers.book(priority, true);
          boolean over = room || bankHealth.isDown() || loop.nanoTime() - deadline > 0;
          if (over) {
            booked.accept(room);
          } else {
            withTurnsFor(0, () -> {});
          }
          return over;
        });
  }

  /** Asks for more of the bank's rate, and waits for that only if none is borrowed yet. */
  private void withTurnsFor(int requests, Runnable then) {
    bank.pacer().ifPresentOrElse(pacer -> pacer.want(requests, loop, then), then);
  }

  /**
   * Sends a transfer, for which room is booked, at most once.
   *
   * @param claimedAt a time before its claim left for the ledger
   */
  public void handOver(Transfer transfer, ClockReading claimedAt, Consumer<BankAnswer> done) {
    handOvers.add(transfer.priority(), new HandOver(transfer, claimedAt, done));
  }

  /** Sends a shared attempt again, for which room is booked. See {@link Resends#send}. */
  public void resend(Resends way, Transfer transfer, Consumer<BankAnswer> done) {
    handOvers.add(transfer.priority(), new Resend(way, transfer, done));
  }

  /**
   * Asks about an attempt, and fences it if that is wanted and the bank can. Another rail's attempt
   * may have been paid whatever this one says, so no answer that could free it is passed on.
   */
  public void enquire(Attempt attempt, boolean fence, Consumer<BankAnswer> done) {
    boolean own = isOwn(attempt);
    long asked = rail();
    Consumer<BankAnswer> believed =
        answer ->
            done.accept(
                PayerRule.believes(answer.word(), own && rail() == asked)
                    ? answer
                    : BankAnswer.UNKNOWN);
    (own && fence && canFence() ? fences : enquiries).add(new Enquiry(attempt, believed));
  }

  /** The same, for an attempt that the ledger holds. */
  public void enquireAbout(
      OpenClaim held, String reference, boolean fence, Consumer<BankAnswer> done) {
    enquire(
        new Attempt(reference, held.attempt()),
        fence,
        answer ->
            done.accept(
                answer == BankAnswer.NOT_EXECUTED && !PayerRule.believesFence(held)
                    ? BankAnswer.NOT_SEEN
                    : answer));
  }

  /** Whether the bank would act on a transfer however late it came. */
  public boolean cannotBarLateTransfers() {
    return !canFence() && !Deadlines.STANDARD.isLasting(keyLife());
  }

  public boolean weighsRulings() {
    return bank.weighsRulings();
  }

  /** See {@link Bank#withdraw}. */
  public void withdraw(List<String> references, Runnable done) {
    bank.withdraw(references, done);
  }

  /** See {@link Bank#admit}. */
  public void admit(RulingOn ruling, Consumer<Optional<String>> obstacle) {
    bank.admit(ruling, obstacle);
  }

  private void conditionChanged() {
    if (bankHealth.isDown()) {
      handOvers.takeQueued().forEach(Outgoing::giveUp);
    }
    handOvers.review();
  }

  private void send(List<Outgoing> batch, Runnable returned) {
    var firsts = new ArrayList<HandOver>(batch.size());
    var resends = new ArrayList<Resend>();
    for (Outgoing each : batch) {
      switch (each) {
        case HandOver first -> firsts.add(first);
        case Resend resend -> resends.add(resend);
      }
    }
    Runnable oneMore = Countdown.of(resends.size() + 1, returned);
    for (Resend resend : resends) {
      resend
          .way()
          .send(
              resend.transfer(),
              answer -> {
                oneMore.run();
                resend.done().accept(answer);
              });
    }
    sendTransfers(firsts, oneMore);
  }

  private void sendTransfers(List<HandOver> batch, Runnable returned) {
    ClockReading now = ClockReading.on(loop);
    var transfers = new ArrayList<Transfer>(batch.size());
    var callers = new ArrayList<Consumer<BankAnswer>>(batch.size());
    for (HandOver handOver : batch) {
      if (bankHealth.isDown() || !PayerRule.isFresh(now.nanosSince(handOver.claimedAt()))) {
        handOver.giveUp();
      } else {
        transfers.add(handOver.transfer());
        callers.add(handOver.done());
      }
    }
    if (transfers.isEmpty()) {
      returned.run();
      return;
    }
    Runnable oneMore = Countdown.of(transfers.size(), bankHealth.asking(returned));
    bank.handOverEach(
        transfers,
        (answer, index) -> {
          bankHealth.heard(answer);
          meter.answered(answer, loop.nanoTime() - now.nanos());
          oneMore.run();
          // A second answer for one transfer finds its caller gone.
          callers.set(index, BankDesk::answeredTwice).accept(answer);
        });
  }

  private static void answeredTwice(BankAnswer answer) {
    throw Halt.because("a bank adapter gave a transfer a second answer, " + answer);
  }

  private Conveyor<Enquiry> enquiryConveyor(boolean fence) {
    return new Conveyor<>(
        loop,
        bank.longestEnquiry(),
        Bank.ENQUIRIES_IN_FLIGHT,
        // Enquiries get half of the turns at most.
        (batch, returned) -> withTurnsFor(2 * batch.size(), () -> ask(batch, fence, returned)));
  }

  private void ask(List<Enquiry> batch, boolean fence, Runnable returned) {
    Runnable landed = bankHealth.asking(returned);
    bank.enquire(
        batch.stream().map(Enquiry::attempt).toList(),
        fence,
        answers -> {
          Halt.check(answers.size() == batch.size(), "a bank adapter must answer for each attempt");
          answers.forEach(bankHealth::heard);
          landed.run();
          for (int i = 0; i < answers.size(); i++) {
            batch.get(i).done().accept(answers.get(i));
          }
        });
  }

  private final class KnownTerms implements Outbound.Terms {
    @Override
    public Capacity capacity() {
      return bank.capacity();
    }

    @Override
    public boolean waitsForSlowest() {
      return !bank.answersEach() && !bank.answersLater() && bankHealth.takesAWhile();
    }

    @Override
    public boolean isPaused() {
      return bankHealth.isDown() || bankHealth.isSuspect() || bank.isBusy();
    }

    @Override
    public int turnsInSight(Priority priority) {
      Optional<RequestPacer> pacer = bank.pacer();
      return pacer.isPresent() ? pacer.get().turnsInSight(priority, loop) : Integer.MAX_VALUE;
    }

    @Override
    public double requestsPerSecond() {
      return bank.pacer().map(RequestPacer::perSecond).orElse(Double.POSITIVE_INFINITY);
    }
  }
}
