package org.tallyway.gateway.bank.iso;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.RulingOn;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.ledgerapi.Enrolment;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;

/** Puts a {@link FileExchange} on a worker of its own, so that a hung disk holds up no loop. */
public final class FileBank implements Bank {
  /** With the life of a grant, this is less than the age at which a person may rule on a claim. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final long COLLECTION_PERIOD_NANOS = Duration.ofMillis(250).toNanos();

  private static final Duration ROUND_PAUSE = Duration.ofMillis(250);

  private static final Duration RETURNS_PAUSE = Duration.ofSeconds(1);

  /** How long a round may keep the worker at joining parts. */
  private static final long SLICE_NANOS = Duration.ofMillis(500).toNanos();

  /** As many as {@code doubts settle} has under way. */
  private static final int RULINGS_AT_ONCE = 32;

  /** Twice what a desk has in flight. Only a hung disk leaves more behind. */
  private static final int MAX_QUEUED_TASKS = 32;

  private record Asked(RulingOn ruling, Consumer<Optional<String>> done) {}

  private final String name;
  private final Loop loop;
  private final Executor worker;
  private final FileExchange exchange;
  private final Supplier<OptionalLong> boardUtcMillis;
  private final List<ReturnWord> heardReturns = new ArrayList<>();
  private final Conveyor<Asked> rulings;
  private int queued;
  private long collectedAt;

  /**
   * @param worker one thread, shared by all who use this exchange
   * @param boardUtcMillis the calendar time by the board's clocks, if it is known. Any thread may
   *     ask.
   */
  public FileBank(
      String name,
      Loop loop,
      Executor worker,
      FileExchange exchange,
      Supplier<OptionalLong> boardUtcMillis) {
    this.boardUtcMillis = boardUtcMillis;
    this.name = name;
    this.loop = loop;
    this.worker = worker;
    this.exchange = exchange;
    rulings = new Conveyor<>(loop, RULINGS_AT_ONCE, 1, this::admitAll);
    collectedAt = loop.nanoTime() - COLLECTION_PERIOD_NANOS;
  }

  /**
   * From now on sends what has been gathered and takes reports in, whether or not any payment is in
   * doubt. Call it for one of an exchange's adapters.
   */
  public void startRounds() {
    loop.schedule(
        ROUND_PAUSE,
        () ->
            offLoop(
                _ -> {
                  long began = loop.nanoTime();
                  // A joined file is paid from this gateway's account, whoever drafted its parts.
                  if (exchange.isAgreedOn()) {
                    exchange.sendWhatIsDue(
                        calendarTime(), () -> loop.nanoTime() - began < SLICE_NANOS);
                  }
                  exchange.collectReports();
                  return true;
                },
                false,
                _ -> startRounds()));
  }

  /**
   * From now on tells of each payment that the bank rejected after it had settled it, or the other
   * way round, again and again until that is heard. Call it for one of an exchange's adapters.
   *
   * @param listener must say on the loop that it needs no more telling
   */
  public void startTellingOfReturns(BankNews listener) {
    loop.schedule(
        RETURNS_PAUSE,
        () -> {
          List<ReturnWord> heard = List.copyOf(heardReturns);
          heardReturns.clear();
          offLoop(
              _ -> {
                exchange.tellOfLateExecutions();
                return exchange.returnsBut(heard);
              },
              Map.<ReturnWord, String>of(),
              codes -> {
                codes.forEach(
                    (word, code) -> word.tell(listener, code, () -> heardReturns.add(word)));
                startTellingOfReturns(listener);
              });
        });
  }

  /** Hands the next file to the bank's transport. Call it on the loop. */
  public void fetch(Consumer<Fetched> done) {
    Instant now = calendarTime();
    offLoop(
        inTime ->
            exchange.isAgreedOn() ? exchange.rejoinAndFetch(now, inTime) : exchange.fetch(inTime),
        new Fetched.Unavailable(name + "'s directory or the ledger does not answer."),
        done);
  }

  /** Takes the transport's word that it has a file. Likewise. */
  public void confirmFetched(String messageId, Upload upload, Consumer<Fetched.Confirmed> done) {
    offLoop(_ -> exchange.confirmFetched(messageId, upload), Fetched.Confirmed.NOT_RECORDED, done);
  }

  /** Gives the references in a released file, or none if they are not known. Likewise. */
  public void referencesIn(String messageId, Consumer<List<String>> done) {
    offLoop(_ -> exchange.referencesIn(messageId), List.of(), done);
  }

  /** Not the directory's path, which may differ among the gateways that mount it. */
  @Override
  public String rail() {
    return Enrolment.FILE_RAIL;
  }

  @Override
  public String setup() {
    return exchange.setup();
  }

  @Override
  public void heedAgreement(boolean agreed) {
    exchange.heedAgreement(agreed);
  }

  /** A credit transfer can neither freeze money nor take it back. */
  @Override
  public boolean carries(Kind kind) {
    return kind == Kind.PAY;
  }

  @Override
  public Optional<String> obstacleTo(Decision decision) {
    return exchange.obstacleTo(decision);
  }

  @Override
  public boolean canFence() {
    return true;
  }

  @Override
  public boolean answersLater() {
    return true;
  }

  @Override
  public boolean enquiriesAreFree() {
    return true;
  }

  @Override
  public boolean awaitsFunds() {
    return exchange.awaitsFunds();
  }

  @Override
  public boolean holdsBack(Decision decision) {
    return awaitsFunds() || exchange.setup().isEmpty();
  }

  @Override
  public List<String> payerFaults() {
    return awaitsFunds()
        ? List.of(
            name
                + "'s funding account is short, blocked or wrongly given, or it has refused a file's form, so its payments wait. The gateways' logs have the bank's code. Mend that. Once the bank confirms that it will execute none of the rows in its unfunded folder, give them to `tallyway doubts settle --list FILE --outcome not_executed`. Then delete those notes.")
        : List.of();
  }

  @Override
  public void probe(Consumer<Boolean> up) {
    offLoop(_ -> exchange.isUsable(), false, up);
  }

  @Override
  public void handOver(List<Transfer> transfers, Consumer<List<BankAnswer>> answers) {
    if (queued == MAX_QUEUED_TASKS) {
      loop.execute(
          () -> answers.accept(Collections.nCopies(transfers.size(), BankAnswer.NOT_EXECUTED)));
      return;
    }
    Instant now = calendarTime();
    offLoop(
        inTime -> exchange.handOver(transfers, now, inTime),
        Collections.nCopies(transfers.size(), BankAnswer.UNKNOWN),
        answers);
  }

  @Override
  public void enquire(List<Attempt> attempts, boolean fence, Consumer<List<BankAnswer>> answers) {
    boolean collect = loop.nanoTime() - collectedAt >= COLLECTION_PERIOD_NANOS;
    if (collect) {
      collectedAt = loop.nanoTime();
    }
    offLoop(
        _ -> {
          if (collect) {
            exchange.collectReports();
          }
          return exchange.enquire(attempts, fence);
        },
        Collections.nCopies(attempts.size(), BankAnswer.UNKNOWN),
        answers);
  }

  /** A hung disk must not hold up the answer to a cancellation. */
  @Override
  public void withdraw(List<String> references, Runnable done) {
    long began = loop.nanoTime();
    offLoop(
        Duration.ofNanos(2 * SLICE_NANOS),
        _ -> {
          exchange.withdraw(references, () -> loop.nanoTime() - began < SLICE_NANOS);
          return true;
        },
        false,
        _ -> done.run());
  }

  @Override
  public boolean weighsRulings() {
    return true;
  }

  @Override
  public void admit(RulingOn ruling, Consumer<Optional<String>> obstacle) {
    rulings.add(new Asked(ruling, obstacle));
  }

  private void admitAll(List<Asked> batch, Runnable returned) {
    offLoop(
        inTime ->
            inTime.getAsBoolean()
                ? exchange.admit(batch.stream().map(Asked::ruling).toList())
                : late(batch),
        late(batch),
        obstacles -> {
          returned.run();
          for (int i = 0; i < batch.size(); i++) {
            batch.get(i).done().accept(obstacles.get(i));
          }
        });
  }

  private List<Optional<String>> late(List<Asked> batch) {
    return Collections.nCopies(batch.size(), Optional.of(name + "'s directory does not answer."));
  }

  private <T> void offLoop(Function<BooleanSupplier, T> work, T ifLate, Consumer<T> done) {
    offLoop(PATIENCE, work, ifLate, done);
  }

  private <T> void offLoop(
      Duration patience, Function<BooleanSupplier, T> work, T ifLate, Consumer<T> done) {
    if (queued == MAX_QUEUED_TASKS) {
      loop.execute(() -> done.accept(ifLate));
      return;
    }
    queued++;
    long deadline = loop.nanoTime() + patience.toNanos();
    var answered = new AtomicBoolean();
    Consumer<T> once =
        result -> {
          if (!answered.getAndSet(true)) {
            done.accept(result);
          }
        };
    Loop.Timer timer = loop.schedule(patience, () -> once.accept(ifLate));
    worker.execute(
        () -> {
          T result = work.apply(() -> loop.nanoTime() - deadline < 0);
          loop.execute(
              () -> {
                queued--;
                timer.cancel();
                once.accept(result);
              });
        });
  }

  /** A file asks to be executed on this day, so it must not rest on one gateway's clock. */
  private Instant calendarTime() {
    return Instant.ofEpochMilli(boardUtcMillis.get().orElseGet(loop::utcMillis));
  }
}
