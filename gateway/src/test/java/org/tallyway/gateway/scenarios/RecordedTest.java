package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.PaymentState;
import org.tallyway.client.gateway.Presented;
import org.tallyway.client.log.LockedKeys;
import org.tallyway.gateway.bank.HttpBank;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.doubt.FactFeed;
import org.tallyway.gateway.doubt.LogKeys;
import org.tallyway.gateway.doubt.SealedDecisions;
import org.tallyway.ledgerapi.FactPage;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.LedgerMethods;
import org.tallyway.ledgerapi.LedgerOutcomes;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.Fact;
import org.tallyway.spend.Settlement;
import org.tallyway.testkit.ScriptedHttp;

/** Holds, releases and claw-backs at a bank that carries only payments. */
class RecordedTest {
  private static final String BANK = "bank-0";
  private final PaymentSide side = new PaymentSide(1);
  private final LedgerApi ledger = side.ledgerAs("reader", Role.GATEWAY);

  RecordedTest() {
    side.line(BANK).kinds = Set.of(Kind.PAY);
  }

  @ParameterizedTest
  @EnumSource(names = {"HOLD", "CLAWBACK"})
  void itIsSpentOnceAfterItsAuditAndTheBankHearsNothingEvenWhileDown(Kind kind) {
    side.line(BANK).down = true;
    Receipt receipt = issue(kind, null);
    assertThat(side.pay(0, receipt)).isEqualTo("retry awaiting_audit");
    side.sealAndAudit();

    var replies =
        IntStream.range(0, PaymentSide.GATEWAYS)
            .mapToObj(gateway -> side.send(gateway, List.of(receipt)))
            .toList();

    assertThat(replies.stream().map(reply -> side.clock.await(reply).getFirst()))
        .filteredOn(
            result -> !(result instanceof PaymentResult.AlreadySpent spent && spent.recorded()))
        .singleElement()
        .matches(result -> result instanceof PaymentResult.Executed done && done.recorded());
    assertThat(side.cancel(1, receipt)).isEqualTo("already_spent");
    assertThat(outcomeOf(receipt)).isEqualTo(PaymentOutcome.RECORDED);
    assertThat(side.executed()).isEmpty();
    assertThat(side.doubts()).isEmpty();
  }

  /** A caller keeps the attempt of an earlier try, from when its bank still carried that kind. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCallerThatNamesAnAttemptIsToldTooThatNoMoneyMoved(boolean bankDown) {
    Receipt receipt = issue(Kind.CLAWBACK, null);
    side.sealAndAudit();
    assertThat(side.pay(0, receipt)).isEqualTo("executed");
    side.line(BANK).down = bankDown;

    var again = new Presented(receipt.format(), OptionalLong.of(7));

    assertThat(side.clock.await(side.present(1, List.of(again))).getFirst().result())
        .matches(result -> result instanceof PaymentResult.AlreadySpent spent && spent.recorded());
  }

  @Test
  void itHasOneFactAndNoMoneyCanComeBack() {
    Receipt receipt = issue(Kind.HOLD, null);
    side.sealAndAudit();
    side.pay(0, receipt);

    this.<Optional<PaymentReport>>ask(
        done -> ledger.returned(new Return(SlotId.of(receipt.publicPart()), true), done));
    side.runFor(Duration.ofSeconds(1));

    assertThat(outcomeOf(receipt)).isEqualTo(PaymentOutcome.RECORDED);
    Optional<FactPage> page =
        ask(done -> FactFeed.read(side.clock.newLoop(), ledger, 0, "", true, done));
    assertThat(page.orElseThrow().facts()).map(Fact::kind).containsExactly(Fact.Kind.RECORDED);
  }

  @Test
  void aWatchHearsOfItByEitherCall() {
    Receipt receipt = issue(Kind.HOLD, null);
    side.sealAndAudit();
    side.pay(0, receipt);
    SlotId slot = SlotId.of(receipt.publicPart());
    String leader = PaymentSide.replica(ledger.shardOf(slot), 0);
    List<OutcomeQuery> queries = List.of(new OutcomeQuery(slot, Optional.empty()));

    RpcResult ofRelease040 =
        ask(
            done ->
                side.watch
                    .connect(leader, side.outside)
                    .call(
                        LedgerMethods.REPORTS,
                        LedgerWire.OUTCOME_QUERIES.encode(queries),
                        Duration.ofSeconds(1),
                        done));
    assertThat(LedgerWire.REPORTS.decode(((RpcResult.Reply) ofRelease040).body()))
        .containsExactly(PaymentReport.of(PaymentOutcome.RECORDED));
    var ofThisRelease = new LedgerClient(side.watch, side.outside, List.of(List.of(leader)));
    Optional<List<PaymentReport>> reports = ask(done -> ofThisRelease.outcomes(0, queries, done));
    assertThat(reports).contains(List.of(PaymentReport.of(PaymentOutcome.RECORDED)));
  }

  @Test
  void aCancelledHoldIsNotRecorded() {
    Receipt receipt = issue(Kind.HOLD, null);
    assertThat(side.cancel(0, receipt)).isEqualTo("cancelled");
    side.sealAndAudit();

    assertThat(side.pay(1, receipt)).isEqualTo("refused cancelled, never spendable");
  }

  @Test
  void aHoldOfMoneyThatWasSentIsRefused() {
    Receipt receipt = issue(Kind.HOLD, "wage");
    side.sealAndAudit();

    assertThat(side.pay(0, receipt)).isEqualTo("refused wrong_bank");
  }

  @Test
  void aReleaseIsATransferThatWaitsForNoAudit() {
    Receipt receipt = issue(Kind.RELEASE, "hold");

    assertThat(side.pay(0, receipt)).isEqualTo("executed");
    assertThat(side.line(BANK).sent).map(each -> each.decision().kind()).containsExactly(Kind.PAY);
  }

  @Test
  void itsStateSaysThatNoMoneyMoved() {
    Receipt receipt = issue(Kind.CLAWBACK, null);
    side.sealAndAudit();
    side.pay(0, receipt);

    CompletableFuture<Optional<PaymentState>> asked =
        side.on(0, (core, done) -> core.inquiries().state(SlotId.of(receipt.publicPart()), done));

    byte[] answer = Json.object(side.clock.await(asked).orElseThrow()::writeFields);
    assertThat(PaymentState.read(Json.parse(answer)))
        .matches(state -> state.recorded() && !state.atBank());
  }

  @ParameterizedTest
  @EnumSource(names = {"PAY", "CLAWBACK"})
  void aRulingOnAForgottenSlotGoesByItsSealedDecision(Kind kind) {
    Receipt receipt = issue(kind, null);
    Hash locked =
        side.stage.bankKey.lock(receipt.body().key(), receipt.body().published().commitment());
    var log =
        new ScriptedHttp(
            side.loopOf(0),
            _ ->
                Optional.of(
                    new HttpResult.Answered(
                        Response.json(new LockedKeys(List.of(locked))::writeFields))));
    var sealed =
        new SealedDecisions(
            side.gateway(0).world(),
            new LogKeys(log, _ -> List.of(URI.create("http://log")), () -> ""));
    var ruling =
        new Settlement(
            SlotId.of(receipt.publicPart()),
            AttemptNumber.FORGOTTEN.bits(),
            Settlement.Ending.EXECUTED);
    List<Settlement> ruled = new ArrayList<>();
    List<String> declined = new ArrayList<>();
    Runnable rule = () -> sealed.asRuled(ruling, false, ruled::add, declined::add);

    side.loopOf(0).execute(rule);
    side.runFor(Duration.ofSeconds(6));
    assertThat(declined).as("before the seal").hasSize(1);

    side.sealAndAudit();
    side.loopOf(0).execute(rule);
    side.runFor(Duration.ofSeconds(1));
    assertThat(ruled)
        .containsExactly(kind == Kind.PAY ? ruling : Settlement.ofForgottenRecord(ruling.slot()));
  }

  @ParameterizedTest
  @CsvSource({
    "cancelled, RELEASED, false, CANCELLED",
    "cancelled, REJECTED, false, REJECTED",
    "rejected, RELEASED, true, REJECTED",
    "not_sent, RELEASED, false, RELEASED",
    "paid, RELEASED, false, declined",
    "recorded, REJECTED, false, declined",
    "paid, RELEASED, true, RELEASED",
    "garbled, RELEASED, false, declined",
    "garbled, RELEASED, true, RELEASED",
    "garbled, REJECTED, false, REJECTED"
  })
  void aRulingOfUnpaidOnAForgottenSlotGoesByTheLoggedOutcome(
      String logged, Settlement.Ending ending, boolean insists, String expected) {
    Response answer = Response.json(out -> out.writeStringField("outcome", logged));
    var log = new ScriptedHttp(side.loopOf(0), _ -> Optional.of(new HttpResult.Answered(answer)));
    var sealed =
        new SealedDecisions(
            side.gateway(0).world(),
            new LogKeys(log, _ -> List.of(URI.create("http://log")), () -> ""));
    SlotId slot = SlotId.of(issue(Kind.PAY, null).publicPart());
    var ruling = new Settlement(slot, AttemptNumber.FORGOTTEN.bits(), ending);
    List<String> results = new ArrayList<>();

    side.loopOf(0)
        .execute(
            () ->
                sealed.asRuled(
                    ruling,
                    insists,
                    ruled ->
                        results.add(
                            ruled.isOfForgottenCancellation()
                                ? "CANCELLED"
                                : ruled.ending().name()),
                    _ -> results.add("declined")));
    side.runFor(Duration.ofSeconds(1));

    assertThat(results).containsExactly(expected);
  }

  @Test
  void nothingIsRecordedWhileAnotherGatewayMaySendIt() {
    for (int gateway = 0; gateway < 2; gateway++) {
      var terms =
          new HttpBank.Terms(
              BANK,
              "rail",
              URI.create("http://bank"),
              () -> "",
              gateway == 0 ? Set.of(Kind.PAY) : Kind.ALL,
              true,
              false,
              false,
              Set.of());
      side.line(BANK).setup =
          new HttpBank(new ScriptedHttp(side.outside, _ -> Optional.empty()), terms).setup();
      side.startGateway(gateway);
    }
    side.runFor(Duration.ofSeconds(15));
    Receipt receipt = issue(Kind.HOLD, null);
    side.sealAndAudit();

    assertThat(side.pay(0, receipt)).isEqualTo("retry bank_down");
  }

  /** As a payment, it would come on top of money that the bank has frozen. */
  @Test
  void aBankThatTakesHoldsAndNoReleasesIsSentNone() {
    side.line(BANK).kinds = Set.of(Kind.PAY, Kind.HOLD);

    assertThat(side.pay(0, issue(Kind.RELEASE, "hold"))).isEqualTo("refused wrong_bank");
  }

  @ParameterizedTest
  @EnumSource(names = {"PAY", "HOLD"})
  void whereTheBankReversesPaymentsOnlyTheClawBackOfAPaymentIsSent(Kind named) {
    side.line(BANK).reverses = true;
    Receipt first = issue(named, null);
    Receipt clawBack = issue(Kind.CLAWBACK, named.code());
    side.sealAndAudit();

    side.stage.statementsShiftedBy = 1;
    assertThat(side.pay(0, clawBack)).isEqualTo("retry awaiting_audit");
    side.stage.statementsShiftedBy = 0;
    assertThat(side.pay(0, clawBack)).isEqualTo("executed");

    assertThat(side.line(BANK).sent)
        .map(Transfer::reverses)
        .isEqualTo(
            named == Kind.PAY
                ? List.of(SlotId.of(first.publicPart()).reference(side.stage.genesis))
                : List.of());
  }

  private Receipt issue(Kind kind, @Nullable String ref) {
    return side.stage
        .issue(
            List.of(new Decision(kind.code(), "w", kind, 60, "EUR", BANK, "A1", null, null, ref)))
        .getFirst();
  }

  private PaymentOutcome outcomeOf(Receipt receipt) {
    List<PaymentReport> reports =
        ask(done -> LedgerOutcomes.read(ledger, List.of(SlotId.of(receipt.publicPart())), done));
    return reports.getFirst().outcome();
  }

  private <T> T ask(Consumer<Consumer<T>> call) {
    var answer = new CompletableFuture<T>();
    side.outside.execute(() -> call.accept(answer::complete));
    return side.clock.await(answer);
  }
}
