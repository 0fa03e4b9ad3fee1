package org.tallyway.simulator.clients;

import static org.tallyway.simulator.Promise.PROGRESS;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.Progress;
import org.tallyway.client.engine.Sender;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Problem;
import org.tallyway.sandbox.bank.Instruction;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.Promise;
import org.tallyway.simulator.checks.Referee;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Deployment;

/**
 * The payout engine, on two hosts that use the real client library. It repeats itself, races
 * itself, cancels some payments and forgets some decisions.
 */
public final class Engine {
  public static final List<String> HOSTS = List.of("engine-0", "engine-1");

  private static final List<String> ACCOUNTS =
      List.of(
          "ACCOUNT1", "ACCOUNT1", "ACCOUNT1", "ACCOUNT2", "ACCOUNT2", Instruction.CLOSED_ACCOUNT);
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private final Dice dice;
  private final Journal journal;
  private final Referee referee;
  private final Loop loop;
  private final List<Sender> senders;
  private final DoubtDesk doubts;
  private final Set<String> cancelled = new HashSet<>();
  private final Map<String, Receipt> settled = new LinkedHashMap<>();
  private Consumer<Receipt> onReceipt = _ -> {};
  private int decisions;

  public Engine(Cluster cluster, Dice dice, Journal journal, Referee referee) {
    this.dice = dice;
    this.journal = journal;
    this.referee = referee;
    loop = cluster.newLoop();
    doubts = new DoubtDesk(cluster, loop, dice);
    Endpoints endpoints = Endpoints.of(cluster.deployment().trust(), "", "");
    senders =
        HOSTS.stream()
            .map(host -> cluster.http(host, loop))
            .map(http -> new Sender(loop, endpoints, http, http, dice.random()))
            .toList();
  }

  /** Sets who hears of each new receipt before it is presented. */
  public void onReceipt(Consumer<Receipt> listener) {
    onReceipt = listener;
  }

  /** From now on it also cancels each receipt as it comes, which is otherwise left to chance. */
  public void cancelEveryReceipt() {
    onReceipt = receipt -> present(receipt, true);
  }

  /** Sends a few new decisions. */
  public void decideSome() {
    List<Decision> batch =
        Stream.generate(
                () ->
                    newDecision(
                        dice.oneOf(List.of(Kind.PAY, Kind.PAY, Kind.PAY, Kind.HOLD, Kind.CLAWBACK)),
                        dice.oneOf(Deployment.BANKS),
                        dice.oneOf(ACCOUNTS)))
            .limit(dice.oneIn(1000) ? BatchHeader.MAX_COUNT + 1 : dice.between(1, 4))
            .toList();
    if (dice.oneIn(8)) {
      dice.oneOf(senders).decide(batch, Duration.ZERO, each((_, _) -> {}));
      return;
    }
    decide(batch, this::follow);
    if (dice.oneIn(4)) {
      decide(batch, _ -> {});
    }
  }

  /** Sends a payment and a claw-back that nothing may now keep from the bank. */
  public void decideLast() {
    decide(
        Stream.of(Kind.PAY, Kind.CLAWBACK)
            .map(kind -> newDecision(kind, Deployment.USUAL_BANK, ACCOUNTS.getFirst()))
            .toList(),
        receipt -> present(receipt, false));
  }

  /**
   * Presents each receipt that has had a final answer once more, which shows up a claim that was
   * lost.
   */
  public void presentAllAgain() {
    settled.values().forEach(receipt -> present(receipt, false));
  }

  /** Presents a receipt for payment or cancellation until the answer is final. */
  void present(Receipt receipt, boolean cancel) {
    Decision decision = receipt.open();
    Runnable done =
        journal.owe(
            PROGRESS, (cancel ? "the cancellation of " : "the payment of ") + decision.id());
    Runnable again = () -> present(receipt, cancel);
    Progress<PaymentResult> progress =
        each(
            (_, outcome) -> {
              PaymentResult result =
                  outcome instanceof Outcome.Answered<PaymentResult>(var answer) ? answer : null;
              if (result != null && result.isFinal()) {
                judge(receipt, result);
                done.run();
              } else if (result instanceof PaymentResult.InDoubt
                  && referee.transfers.isUnknowable(receipt)) {
                journal.note("forgery left in doubt", decision.id());
                done.run();
              } else if (result instanceof PaymentResult.InDoubt(String reference)
                  && decision.bank().equals(Deployment.UNFENCED_BANK)) {
                doubts.lists(
                    reference,
                    listed -> {
                      journal.note(listed ? "left to a person" : "unfinished", decision.id());
                      if (!listed) {
                        again.run();
                      }
                      done.run();
                    });
              } else {
                journal.note("unfinished", decision.id() + " " + outcome);
                again.run();
                done.run();
              }
            });
    if (cancel) {
      cancelled.add(decision.id());
      dice.oneOf(senders).cancel(List.of(receipt.format()), PATIENCE, progress);
    } else {
      dice.oneOf(senders).pay(List.of(receipt.format()), PATIENCE, progress);
    }
  }

  private Decision newDecision(Kind kind, String bank, String account) {
    var decision =
        new Decision(
            "d" + decisions++,
            "worker",
            kind,
            dice.between(1, 100_000),
            "EUR",
            bank,
            account,
            null,
            null,
            null);
    referee.receipts.sent(decision);
    return decision;
  }

  private void decide(List<Decision> batch, Consumer<Receipt> then) {
    send(
        batch,
        (decision, result) -> {
          if (result instanceof DecisionResult.Issued issued) {
            Receipt receipt = Receipt.parse(issued.receipt());
            referee.receipts.issued(decision, receipt);
            then.accept(receipt);
          } else {
            journal.breach(PROGRESS, "a sound decision got " + result);
          }
        });
  }

  private void send(List<Decision> batch, BiConsumer<Decision, DecisionResult> then) {
    List<Runnable> debts =
        batch.stream()
            .map(decision -> journal.owe(PROGRESS, "a receipt for " + decision.id()))
            .toList();
    dice.oneOf(senders)
        .decide(
            batch,
            PATIENCE,
            each(
                (index, outcome) -> {
                  Decision decision = batch.get(index);
                  if (outcome instanceof Outcome.Answered<DecisionResult>(var result)
                      && result.isFinal()) {
                    then.accept(decision, result);
                  } else {
                    journal.note("unfinished", decision.id() + " " + outcome);
                    send(List.of(decision), then);
                  }
                  debts.get(index).run();
                }));
  }

  private void follow(Receipt receipt) {
    onReceipt.accept(receipt);
    present(receipt, false);
    if (dice.oneIn(3)) {
      soon(() -> present(receipt, dice.oneIn(3)));
    }
    if (dice.oneIn(6)) {
      soon(() -> decide(List.of(receipt.open()), _ -> {}));
    }
    if (dice.oneIn(12)) {
      soon(() -> reuseId(receipt.open()));
    }
  }

  private void reuseId(Decision first) {
    var second =
        new Decision(
            first.id(),
            first.worker(),
            first.kind(),
            first.amountMinor() + 1,
            first.currency(),
            first.bank(),
            first.account(),
            null,
            null,
            null);
    send(
        List.of(second),
        (_, result) ->
            journal.check(
                result instanceof DecisionResult.Refused,
                Promise.PAID_ONCE,
                () -> first.id() + " was taken again with other content"));
  }

  private void judge(Receipt receipt, PaymentResult result) {
    referee.transfers.answered(receipt, result);
    settled.put(receipt.open().id(), receipt);
    if (result instanceof PaymentResult.Refused refused) {
      Decision decision = receipt.open();
      // The log may know of a cancellation whose answer never came here.
      boolean closedAgain =
          refused.reason() == PaymentResult.Refusal.CANCELLED
              && cancelled.contains(decision.id())
              && referee.transfers.wasRuledNotExecuted(receipt);
      if (closedAgain) {
        journal.count("cancellation outlasted a ruling");
      }
      boolean rightly =
          switch (refused.reason()) {
            case BANK_REJECTED ->
                decision.account().equals(Instruction.CLOSED_ACCOUNT)
                    || referee.transfers.wasRuledRejected(receipt);
            case CANCELLED ->
                cancelled.contains(decision.id())
                    || referee.transfers.wasCancelledToBeSafe(SlotId.of(receipt.publicPart()));
            default -> false;
          };
      journal.check(
          rightly || referee.receipts.isDisputed(receipt.publicPart()),
          PROGRESS,
          () -> decision.id() + " got " + result);
    }
  }

  /** At once, to race what is under way, or once that may have been sealed and audited. */
  private void soon(Runnable step) {
    Runnable done = journal.owe(PROGRESS, "the engine's next step");
    loop.schedule(
        dice.millis(0, dice.oneIn(2) ? 3 : 4000),
        () -> {
          step.run();
          done.run();
        });
  }

  private <R> Progress<R> each(BiConsumer<Integer, Outcome<R>> ended) {
    return new Progress<>() {
      @Override
      public void ended(int index, Outcome<R> outcome) {
        ended.accept(index, outcome);
      }

      @Override
      public void rejected(Problem problem) {
        journal.breach(PROGRESS, "a sound request was rejected: " + problem.detail());
      }
    };
  }
}
