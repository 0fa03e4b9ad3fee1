package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.protocol.decision.PaymentOutcome.AT_BANK;
import static org.tallyway.protocol.decision.PaymentOutcome.CANCELLED;
import static org.tallyway.protocol.decision.PaymentOutcome.IN_DOUBT;
import static org.tallyway.protocol.decision.PaymentOutcome.NOT_SENT;
import static org.tallyway.protocol.decision.PaymentOutcome.PAID;
import static org.tallyway.protocol.decision.PaymentOutcome.REJECTED;
import static org.tallyway.protocol.decision.PaymentOutcome.RETURNED;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.ReturnChanges;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.doubt.FactFeed;
import org.tallyway.gateway.doubt.ReturnFeed;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.FactPage;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.amendment.ShardMap;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.Role;
import org.tallyway.spend.Fact;
import org.tallyway.spend.OpenClaim;

/** What the ledger tells a watch about sealed leaves. */
class OutcomesTest {
  private final PaymentSide side = new PaymentSide(1);
  private final LedgerApi ledger = side.ledgerAs("reader", Role.GATEWAY);

  private static SlotId slot(Receipt receipt) {
    return SlotId.of(receipt.publicPart());
  }

  private <T> T ask(Consumer<Consumer<T>> call) {
    var reply = new CompletableFuture<T>();
    side.outside.execute(() -> call.accept(reply::complete));
    return side.clock.await(reply);
  }

  private PaymentOutcome outcome(Receipt receipt) {
    var query = new OutcomeQuery(slot(receipt), Optional.of(receipt.publicPart().leaf().hash()));
    int shard = slot(receipt).run().shard(ShardMap.of(PaymentSide.SHARDS));
    return this.<Optional<List<PaymentReport>>>ask(
            done -> ledger.outcomes(shard, List.of(query), done))
        .orElseThrow()
        .getFirst()
        .outcome();
  }

  private PaymentOutcome returned(Receipt receipt, boolean stands) {
    return this.<Optional<PaymentReport>>ask(
            done -> ledger.returned(new Return(slot(receipt), stands), done))
        .orElseThrow()
        .outcome();
  }

  private void notePending(HeldAttempt attempt) {
    int shard = attempt.slot().run().shard(ShardMap.of(PaymentSide.SHARDS));
    assertThat(this.<Boolean>ask(done -> ledger.pending(shard, List.of(attempt), done))).isTrue();
  }

  @Test
  void anOutcomeIsTheSameBeforeAndAfterItsClaimShrinks() {
    Receipt paid = side.issue(Kind.PAY, "bank-0");
    Receipt unsent = side.issue(Kind.PAY, "bank-0");
    Receipt cancelled = side.issue(Kind.PAY, "bank-0");
    Receipt rejected =
        side.stage.issue(List.of(side.stage.decision(Kind.PAY, "bank-0", "CLOSED1"))).getFirst();
    side.pay(0, paid);
    side.cancel(0, cancelled);
    side.pay(0, rejected);
    side.runFor(Duration.ofSeconds(1));
    List<Receipt> all = List.of(paid, unsent, cancelled, rejected);

    assertThat(all).map(this::outcome).containsExactly(PAID, NOT_SENT, CANCELLED, REJECTED);
    side.sealAndAudit();
    assertThat(all).map(this::outcome).containsExactly(PAID, NOT_SENT, CANCELLED, REJECTED);
  }

  @Test
  void aSealedLeafIsNotPaidBecauseItsRivalWas() {
    Receipt sealed = side.issue(Kind.PAY, "bank-0");
    assertThat(side.pay(0, side.stage.rivalOf(sealed))).isEqualTo("executed");
    side.runFor(Duration.ofSeconds(1));

    assertThat(outcome(sealed)).isEqualTo(CANCELLED);
    side.sealAndAudit();
    assertThat(outcome(sealed)).isEqualTo(CANCELLED);
  }

  @Test
  void aPaymentThatItsBankHasIsListedWithItsTrueAge() {
    side.line("bank-0").requestLoss = 1;
    side.line("bank-0").fences = false;
    var _ = side.send(0, List.of(side.issue(Kind.PAY, "bank-0")));
    side.runFor(Duration.ofSeconds(1));
    side.loopOf(0).pause();
    side.runFor(Duration.ofSeconds(3));
    OpenClaim held = side.doubts().getFirst();
    notePending(new HeldAttempt(held.slot(), held.attempt()));
    int shard = held.slot().run().shard(ShardMap.of(PaymentSide.SHARDS));
    // Its gateway is heard from again, which renews its grace and does not make it younger.
    side.loopOf(0).resume();
    side.runFor(Duration.ofMillis(300));

    var everyBank = new DoubtQuery(List.of(), SlotId.FIRST, 10);
    Optional<List<OpenClaim>> listed = ask(done -> ledger.atBank(shard, everyBank, done));
    assertThat(listed.orElseThrow().getFirst().ageMillis()).isBetween(4200L, 4500L);
  }

  @Test
  void aReceiptWhoseSlotWentToAnotherIsNeverInDoubtWhileThatAwaitsItsWitness() {
    Receipt receipt = side.issue(Kind.PAY, "bank-0");
    assertThat(side.pay(0, side.stage.rivalOf(receipt))).isEqualTo("executed");
    side.cutOff.add("watch");
    side.runFor(Duration.ofMillis(200));
    assertThat(outcome(receipt)).isEqualTo(PaymentOutcome.UNKNOWN);

    side.cutOff.clear();
    side.runFor(Duration.ofSeconds(3));
    assertThat(outcome(receipt)).isEqualTo(CANCELLED);
  }

  @Test
  void aHeldPaymentIsAtTheBankAtFirstAndThenOnlyIfTheBankSaidSoOfThatAttempt() {
    Receipt receipt = side.issue(Kind.PAY, "bank-0");
    side.line("bank-0").requestLoss = 1;
    var _ = side.send(0, List.of(receipt));
    side.runFor(Duration.ofSeconds(1));
    assertThat(outcome(receipt)).isEqualTo(AT_BANK);
    side.loopOf(0).pause();
    side.runFor(Duration.ofSeconds(2));
    assertThat(outcome(receipt)).isEqualTo(IN_DOUBT);

    OpenClaim held = side.doubts().getFirst();
    notePending(new HeldAttempt(held.slot(), held.attempt() + 1));
    assertThat(outcome(receipt)).isEqualTo(IN_DOUBT);
    notePending(new HeldAttempt(held.slot(), held.attempt()));
    assertThat(outcome(receipt)).isEqualTo(AT_BANK);

    side.startGateway(0);
    side.line("bank-0").requestLoss = 0;
    side.runFor(Duration.ofSeconds(90));
    assertThat(outcome(receipt)).isEqualTo(NOT_SENT);
    side.line("bank-0").requestLoss = 1;
    var _ = side.send(0, List.of(receipt));
    side.runFor(Duration.ofMillis(100));
    side.loopOf(0).pause();
    side.runFor(Duration.ofSeconds(5));
    assertThat(outcome(receipt)).isEqualTo(IN_DOUBT);
  }

  @Test
  void onceNoGatewayServesABankOnlyWhatWasNeverSentCanBeCancelledAndTheRestIsListed() {
    Receipt paid = side.issue(Kind.PAY, "bank-0");
    Receipt unsent = side.issue(Kind.PAY, "bank-0");
    side.pay(0, paid);
    side.line("bank-0").says = BankAnswer.PENDING;
    Receipt receipt = side.issue(Kind.PAY, "bank-0");
    side.pay(0, receipt);
    side.runFor(Duration.ofMinutes(11));
    assertThat(outcome(receipt)).isEqualTo(AT_BANK);

    side.lines.remove("bank-0");
    IntStream.range(0, PaymentSide.GATEWAYS).forEach(side::startGateway);
    side.runFor(Duration.ofMinutes(11));
    assertThat(outcome(receipt)).isEqualTo(IN_DOUBT);
    assertThat(side.doubts()).hasSize(1);
    assertThat(side.cancel(0, receipt)).isEqualTo("in_doubt");
    assertThat(side.cancel(0, paid)).isEqualTo("already_spent");
    assertThat(side.cancel(0, unsent)).isEqualTo("cancelled");
  }

  @Test
  void onlyAnExecutedPaymentCanComeBackAndItsReceiptStaysSpent() {
    Receipt receipt = side.issue(Kind.PAY, "bank-0");
    Receipt neighbour = side.issue(Kind.PAY, "bank-0");
    assertThat(returned(neighbour, true)).isEqualTo(NOT_SENT);
    side.pay(0, receipt);
    side.pay(0, neighbour);
    side.sealAndAudit();

    assertThat(returned(receipt, true)).isEqualTo(RETURNED);
    assertThat(List.of(receipt, neighbour)).map(this::outcome).containsExactly(RETURNED, PAID);
    assertThat(side.pay(1, receipt)).isEqualTo("already_spent");
    assertThat(returned(receipt, false)).isEqualTo(PAID);
  }

  @Test
  void anEndThatThisLeaderCannotYetTellIsUnknownAndNotInDoubt() {
    Receipt receipt = side.issue(Kind.PAY, "bank-0");
    side.cutOff.add("watch");
    side.cancel(0, receipt);
    assertThat(outcome(receipt)).isEqualTo(PaymentOutcome.UNKNOWN);

    side.cutOff.clear();
    side.runFor(Duration.ofSeconds(3));
    assertThat(outcome(receipt)).isEqualTo(PaymentOutcome.CANCELLED);
  }

  private List<Receipt> returnedInSeveralShards() {
    var receipts = new ArrayList<Receipt>();
    for (int window = 0; window < PaymentSide.SHARDS; window++) {
      receipts.add(side.issue(Kind.PAY, "bank-0"));
      side.pay(0, receipts.getLast());
      side.sealAndAudit();
    }
    assertThat(receipts.stream().map(each -> ledger.shardOf(slot(each))).distinct())
        .hasSizeGreaterThan(1);
    receipts.forEach(each -> returned(each, true));
    return receipts;
  }

  @Test
  void oneCursorFollowsTheFactsOfAllShardsAndKeepsItsPlaceInOthers() {
    List<Receipt> receipts = returnedInSeveralShards();

    FactPage first = factsAfter("");
    assertThat(first.facts().stream().filter(Fact::tellsOfMoneyBack)).hasSameSizeAs(receipts);
    returned(receipts.getLast(), false);

    FactPage next = factsAfter(first.next() + "-3.7");
    assertThat(next.facts()).map(Fact::kind).containsExactly(Fact.Kind.PART_RETURNED);
    assertThat(next.next()).endsWith("-3.7");
    for (String invented : List.of("x", "1-", "1.2.3", "9999999999999999", "0-".repeat(5000) + 0)) {
      assertThatThrownBy(
              () -> FactFeed.read(side.clock.newLoop(), ledger, 0, invented, true, _ -> {}))
          .isInstanceOf(InvalidException.class);
    }
  }

  @Test
  void aCursorGoesOnFromWhereItStoppedInEveryShard() {
    List<Receipt> receipts = returnedInSeveralShards();

    ReturnChanges first = changesAfter(ReturnChanges.START);
    assertThat(first.changes()).hasSameSizeAs(receipts);
    assertThat(changesAfter(first.next()).changes()).isEmpty();

    returned(receipts.getLast(), false);
    returned(receipts.getLast(), true);
    assertThat(changesAfter(first.next()).changes())
        .map(change -> change.after().outcome())
        .containsExactly(PAID, RETURNED);
    assertThatThrownBy(() -> ReturnFeed.read(ledger, 0, "x", _ -> {}, () -> {}))
        .isInstanceOf(InvalidException.class);
  }

  private FactPage factsAfter(String cursor) {
    side.clock.runFor(Duration.ofSeconds(1));
    return this.<Optional<FactPage>>ask(
            done -> FactFeed.read(side.clock.newLoop(), ledger, 0, cursor, true, done))
        .orElseThrow();
  }

  private ReturnChanges changesAfter(String cursor) {
    return this.<Optional<ReturnChanges>>ask(
            done -> ReturnFeed.read(ledger, 0, cursor, done, Assertions::fail))
        .orElseThrow();
  }
}
