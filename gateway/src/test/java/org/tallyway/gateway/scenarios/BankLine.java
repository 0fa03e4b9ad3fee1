package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.Capacity;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;
import org.tallyway.sandbox.bank.AttemptId;
import org.tallyway.sandbox.bank.Books;
import org.tallyway.sandbox.bank.Instruction;
import org.tallyway.sandbox.bank.Verdict;

/** The way to one sandbox bank, on which requests and replies can be held up or lost. */
final class BankLine {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  Duration timeout = Duration.ofSeconds(5);
  Capacity capacity = Capacity.MODEST;

  /** The length of each list of transfers that was sent, and how many attempts were asked about. */
  final List<Integer> lists = new ArrayList<>();

  int enquiries;

  boolean down;

  /** Takes connections, and answers nothing. */
  boolean frozen;

  boolean fences = true;
  Set<Kind> kinds = Kind.ALL;
  boolean reverses;
  final List<Transfer> sent = new ArrayList<>();
  double requestLoss;
  double replyLoss;

  /** How long each request takes to arrive. It arrives even if its sender has given up or died. */
  Supplier<Duration> delay = () -> Duration.ofMillis(1);

  /** How much longer a transfer takes than an enquiry, which may thus overtake it. */
  Duration transferDelay = Duration.ZERO;

  Duration probeDelay = Duration.ZERO;

  /** What the bank says of every transfer, in place of what its books would. */
  @Nullable BankAnswer says;

  /** Makes the adapters of gateways that start from now on, in place of this line. */
  @Nullable Function<Loop, Bank> substitute;

  /** For the gateways that start from now on. */
  String setup = "";

  /** What running gateways learn of their setup later. */
  String lateSetup = "";

  /** What a gateway was last told. */
  boolean agreed;

  private final String rail;
  private final Loop wire;
  private final Books books;
  private final RandomGenerator random;

  BankLine(String rail, Loop wire, Books books, RandomGenerator random) {
    this.rail = rail;
    this.wire = wire;
    this.books = books;
    this.random = random;
  }

  Bank adapterOn(Loop loop) {
    if (substitute != null) {
      return substitute.apply(loop);
    }
    String setupAtStart = setup;
    return new Bank() {
      @Override
      public String rail() {
        return rail;
      }

      @Override
      public void heedAgreement(boolean all) {
        // A gateway with no setup never agrees, and would overwrite what the others say.
        if (!setup().isEmpty()) {
          agreed = all;
        }
      }

      @Override
      public String setup() {
        return setupAtStart + lateSetup;
      }

      @Override
      public boolean reversesPayments() {
        return reverses;
      }

      @Override
      public boolean carries(Kind kind) {
        return kinds.contains(kind);
      }

      @Override
      public boolean canFence() {
        return fences;
      }

      @Override
      public Capacity capacity() {
        return capacity;
      }

      @Override
      public void probe(Consumer<Boolean> up) {
        if (frozen) {
          loop.schedule(PROBE_TIMEOUT, () -> up.accept(false));
        } else if (probeDelay.isPositive()) {
          loop.schedule(probeDelay, () -> up.accept(!down));
        } else {
          loop.execute(() -> up.accept(!down));
        }
      }

      @Override
      public void handOver(List<Transfer> transfers, Consumer<List<BankAnswer>> answers) {
        lists.add(transfers.size());
        sent.addAll(transfers);
        if (down) {
          loop.execute(
              () -> answers.accept(Collections.nCopies(transfers.size(), BankAnswer.NOT_EXECUTED)));
        } else {
          send(
              loop,
              transfers.size(),
              transferDelay,
              done -> books.handOver(transfers.stream().map(BankLine::handOverOf).toList(), done),
              answers);
        }
      }

      @Override
      public void enquire(
          List<Attempt> attempts, boolean fence, Consumer<List<BankAnswer>> answers) {
        enquiries += attempts.size();
        assertThat(fence && !fences).as("a fence asked of a bank that cannot").isFalse();
        send(
            loop,
            attempts.size(),
            Duration.ZERO,
            done -> books.enquire(attempts.stream().map(BankLine::idOf).toList(), fence, done),
            answers);
      }
    };
  }

  private void send(
      Loop loop,
      int count,
      Duration extraDelay,
      Consumer<Consumer<List<Verdict>>> request,
      Consumer<List<BankAnswer>> answers) {
    var reply = new CompletableFuture<List<BankAnswer>>();
    reply.thenAccept(all -> loop.execute(() -> answers.accept(all)));
    wire.schedule(timeout, () -> reply.complete(Collections.nCopies(count, BankAnswer.UNKNOWN)));
    if (says != null) {
      reply.complete(Collections.nCopies(count, says));
      return;
    }
    if (down || frozen || random.nextDouble() < requestLoss) {
      return;
    }
    boolean replyLost = random.nextDouble() < replyLoss;
    wire.schedule(
        delay.get().plus(extraDelay),
        () ->
            request.accept(
                verdicts ->
                    reply.complete(
                        verdicts.stream()
                            .map(verdict -> replyLost ? BankAnswer.UNKNOWN : answerOf(verdict))
                            .toList())));
  }

  private static BankAnswer answerOf(Verdict verdict) {
    return verdict == Verdict.FENCED ? BankAnswer.NOT_EXECUTED : BankAnswer.valueOf(verdict.name());
  }

  private static AttemptId idOf(Attempt attempt) {
    return new AttemptId(attempt.reference(), attempt.number());
  }

  private static Books.HandOver handOverOf(Transfer transfer) {
    Decision decision = transfer.decision();
    return new Books.HandOver(
        idOf(transfer.attempt()),
        new Instruction(
            decision.id(),
            decision.kind().code(),
            decision.amountMinor(),
            decision.currency(),
            decision.bank(),
            decision.account()));
  }
}
