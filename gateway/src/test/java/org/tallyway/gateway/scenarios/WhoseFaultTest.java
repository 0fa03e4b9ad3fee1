package org.tallyway.gateway.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.HttpBank;
import org.tallyway.gateway.bank.NewsToLedger;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.bank.keyed.HttpProvider;
import org.tallyway.gateway.bank.keyed.KeyedBank;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.gateway.bank.keyed.Standing;
import org.tallyway.gateway.bank.keyed.Word;
import org.tallyway.ledgerapi.LedgerOutcomes;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.testkit.ScriptedHttp;

/** What follows from a bank's refusal, by each protocol that answers at once. */
class WhoseFaultTest {
  private static final String BANK = "bank-0";
  private static final String EXECUTED = "{'status': 'executed'}";
  private static final String WAITS = "retry bank_down";
  private static final String REJECTED = "refused bank_rejected, never spendable";
  private static final URI URL = URI.create("http://bank");
  private static final Duration KEY_LIFE = Duration.ofDays(1);

  enum Adapter {
    HTTP,
    HTTP_KEYS,
    /** As at Stripe, only its code can say whose fault a refusal is. */
    BARE_REFUSALS
  }

  private final PaymentSide side = new PaymentSide(1);
  private final BankNews news =
      new NewsToLedger(
          BANK,
          side.outside,
          side.ledgerAs("news", Role.GATEWAY),
          side.stage.genesis,
          side.rejections);
  private final List<Request> requests = new ArrayList<>();
  private final List<String> executed = new ArrayList<>();

  /** The status that is given, in place of any result, for a method and the end of a path. */
  private final Map<String, Integer> failures = new HashMap<>();

  private Function<JsonValue, String> rule = _ -> EXECUTED;
  private final List<Provider.Part> parts = new ArrayList<>();
  private Set<String> payeeCodes = Set.of("R02");
  private int issued;
  private String rail = "keys";
  private Duration pendingFor = Duration.ZERO;
  private final Map<String, Long> takenAt = new HashMap<>();
  private boolean answersLater;
  private boolean neverResent = true;
  private boolean fences = true;
  private boolean notTakenOn4xx;

  /** Whether an {@code http} bank has {@code never_resent} by itself. */
  private boolean trustsTheWay;

  /** If set, the status that any request with the eighth payee gets. */
  private int spoiler;

  /** Whether the bank has acted on a transfer's request before a failure answers a copy of it. */
  private boolean failsCopies;

  private final Map<String, String> fates = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"HTTP, AC06", "HTTP, TM01", "HTTP_KEYS, AC06", "HTTP_KEYS, TM01"})
  void aFaultOfThePayerThatFollowsPendingRejectsNothingAndIsNamed(Adapter adapter, String code) {
    start(adapter);
    answersLater = true;
    rule = _ -> rejection(code);
    List<Receipt> payday = issue(12);

    assertThat(keepPresenting(payday, 40)).doesNotContain(REJECTED);
    assertThat(payerFaults()).isNotEmpty();

    rule = _ -> EXECUTED;
    keepPresenting(payday, 60);
    assertThat(executed).hasSize(12).doesNotHaveDuplicates();
  }

  /** The seconds are those for which each transfer is pending first. */
  @ParameterizedTest
  @CsvSource({
    "HTTP, 0, 1, AC06",
    "HTTP, 0, 25, AC06",
    "HTTP, 1, 4, AC06",
    "HTTP, 100, 4, AC06",
    "HTTP, 1, 4, resource_missing",
    "HTTP_KEYS, 0, 6, MS03",
    "HTTP_KEYS, 1, 1, resource_missing",
    "HTTP_KEYS, 1, 4, AC06",
    "BARE_REFUSALS, 0, 1, resource_missing",
    "BARE_REFUSALS, 0, 6, account_invalid"
  })
  void aCodeThatFitsEitherSideRejectsOnlyOnceItIsDeclared(
      Adapter adapter, int seconds, int payees, String code) {
    start(adapter);
    answersLater = seconds > 0;
    pendingFor = Duration.ofSeconds(seconds);
    rule = transfer -> transfer.number("amount_minor") == 1000 ? rejection(code) : EXECUTED;
    List<Receipt> blocked = issue(payees);

    presentAmongOthers(blocked, "EUR", 120 + 3 * seconds);
    assertThat(outcomes(blocked)).doesNotContain(PaymentOutcome.REJECTED);

    payeeCodes = Set.of(code);
    start(adapter);
    presentAmongOthers(blocked, "EUR", 70 + 4 * seconds);
    assertThat(outcomes(blocked)).containsOnly(PaymentOutcome.REJECTED);
    assertThat(payerFaults()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void itsCodeIsNamedAndGoesToTheLogOnceAnotherIsPaidInItsCurrency(Adapter adapter) {
    start(adapter);
    rule = transfer -> transfer.number("amount_minor") == 1000 ? rejection("AC06") : EXECUTED;
    List<Receipt> blocked = issue(1);
    present(blocked);
    assertThat(present(List.of(issue(5, "USD")))).containsExactly("executed");
    assertThat(codeForTheLog(blocked)).isEmpty();
    assertThat(payerFaults()).singleElement().asString().contains("AC06", "payee_codes");

    assertThat(present(List.of(issue(5, "EUR")))).containsExactly("executed");

    assertThat(codeForTheLog(blocked)).contains("AC06");
  }

  private Optional<String> codeForTheLog(List<Receipt> one) {
    var retry = (PaymentResult.Retry) side.clock.await(side.send(0, one)).getFirst();
    assertThat(OwnWait.in(retry)).contains(OwnWait.REFUSED);
    return OwnWait.unclearCodeIn(retry);
  }

  @Test
  void payeesThatAreRefusedWhileOthersArePaidAreTriedEverMoreRarely() {
    start(Adapter.HTTP);
    rule = transfer -> transfer.number("amount_minor") == 1000 ? rejection("AC06") : EXECUTED;

    presentAmongOthers(issue(5), "EUR", 600);

    assertThat(fates.size() - executed.size()).isBetween(5 * 4, 5 * 12);
  }

  @ParameterizedTest
  @CsvSource({"true, 400", "true, 403", "true, 500", "false, 403", "false, 422"})
  void aRowThatSpoilsEveryListEndsAloneAndIsNamedWhileTheOthersArePaid(boolean fenced, int status) {
    fences = fenced;
    notTakenOn4xx = !fenced;
    start(Adapter.HTTP);
    spoiler = status;
    List<Receipt> payday = issue(250);

    keepPresenting(payday, 60);

    assertThat(executed).hasSize(249).doesNotHaveDuplicates();
    assertThat(requests).filteredOn(WhoseFaultTest::hasSpoiler).hasSizeLessThan(12);
    assertThat(payerFaults()).singleElement().asString().startsWith(BANK);
  }

  @ParameterizedTest
  @CsvSource({"true, false, 400", "false, false, 400", "false, false, 403", "false, true, 409"})
  void aListThatIsPaidAndThenRefusedIsNotPaidAgain(boolean fenced, boolean promised, int status) {
    fences = fenced;
    notTakenOn4xx = promised;
    trustsTheWay = true;
    start(Adapter.HTTP);
    failsCopies = true;
    failures.putAll(Map.of("POST /transfers", status, "POST /enquiries", 503));
    List<Receipt> payday = issue(20);
    present(payday);
    failures.remove("POST /transfers");

    keepPresenting(payday, 40);

    assertThat(executed).hasSize(20).doesNotHaveDuplicates();
  }

  @Test
  void aRefusalThatNothingCanProveIsNamed() {
    fences = false;
    start(Adapter.HTTP);
    failures.put("POST /transfers", 400);

    assertThat(keepPresenting(issue(1), 60)).containsOnly("in_doubt");
    assertThat(payerFaults()).singleElement().asString().contains(BANK, "not_taken_on_4xx");
  }

  private static boolean hasSpoiler(Request request) {
    return new String(request.body(), UTF_8).contains("\"A8\"");
  }

  @ParameterizedTest
  @CsvSource({"HTTP, 1", "HTTP, 4", "HTTP_KEYS, 1"})
  void norDoesOneRejectBecauseAnotherCurrencyIsPaid(Adapter adapter, int payees) {
    start(adapter);
    answersLater = true;
    pendingFor = Duration.ofSeconds(1);
    rule = transfer -> transfer.text("currency").equals("EUR") ? rejection("AC06") : EXECUTED;
    List<Receipt> waiting = issue(payees);

    presentAmongOthers(waiting, "USD", 120);

    assertThat(outcomes(waiting)).doesNotContain(PaymentOutcome.REJECTED);
  }

  /** As the log does, it does not present again what a bank has, so sweeps find the outcomes. */
  private void presentAmongOthers(List<Receipt> receipts, String currency, int seconds) {
    long end = side.clock.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    while (side.clock.nanoTime() < end) {
      List<PaymentOutcome> outcomes = outcomes(receipts);
      var due = new ArrayList<>(List.of(issue(5, currency)));
      IntStream.range(0, receipts.size())
          .filter(i -> outcomes.get(i) == PaymentOutcome.NOT_SENT)
          .forEach(i -> due.add(receipts.get(i)));
      present(due);
      side.runFor(Duration.ofMillis(2300));
    }
  }

  @Test
  void aShortageThatFollowsPendingPausesNoGatewaysWholeBank() {
    start(Adapter.HTTP);
    answersLater = true;
    rule = _ -> rejection("AM04");
    keepPresenting(List.of(issue(1000, "USD")), 10);

    for (int gateway = 0; gateway < PaymentSide.GATEWAYS; gateway++) {
      assertThat(
              Objects.requireNonNull(side.gateway(gateway).world().banks().get(BANK))
                  .desk()
                  .payerFaults())
          .allMatch(fault -> fault.contains("short"));
    }
    assertThat(payerFaults()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP, AC02",
    "HTTP, AM04",
    "HTTP, AC06",
    "HTTP, TM01",
    "HTTP, DS0A",
    "HTTP, FF01",
    "HTTP, AG05",
    "HTTP, FF10",
    "HTTP_KEYS, CH21",
    "HTTP_KEYS, AC02",
    "HTTP_KEYS, AM04",
    "HTTP_KEYS, AC06",
    "HTTP_KEYS, resource_missing",
    "BARE_REFUSALS, ''",
    "BARE_REFUSALS, resource_missing",
    "BARE_REFUSALS, balance_insufficient"
  })
  void aFaultOfThePayerRejectsNothingIsNamedAndIsPaidOnceMended(Adapter adapter, String code) {
    start(adapter);
    rule = _ -> rejection(code);
    List<Receipt> payday = issue(60);

    assertThat(keepPresenting(payday, 40)).containsOnly(WAITS);
    assertThat(payerFaults()).singleElement().asString().startsWith(BANK);

    rule = _ -> EXECUTED;
    keepPresenting(payday, 35);
    assertThat(executed).hasSize(60).doesNotHaveDuplicates();
    assertThat(payerFaults()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"HTTP, AC04", "HTTP, r02", "HTTP_KEYS, AC04", "HTTP_KEYS, R02"})
  void aKnownOrDeclaredFaultOfThePayeeIsFinalHoweverManyHaveIt(Adapter adapter, String code) {
    start(adapter);
    rule = _ -> rejection(code);
    assertThat(present(issue(30))).containsOnly(REJECTED);
    assertThat(payerFaults()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"HTTP, E_SEEN", "HTTP, ''", "HTTP_KEYS, E_SEEN", "HTTP_KEYS, ''"})
  void aRejectionWithNoKnownCodeStaysInDoubtIsNamedAndIsNotSentAgain(Adapter adapter, String code) {
    start(adapter);
    rule = _ -> rejection(code);
    List<Receipt> receipts = issue(1);
    assertThat(present(receipts)).containsExactly("in_doubt");
    assertThat(payerFaults()).singleElement().asString().contains("payee_codes");

    rule = _ -> EXECUTED;
    keepPresenting(receipts, 40);
    assertThat(outcomes(receipts)).containsExactly(PaymentOutcome.IN_DOUBT);
    assertThat(executed).isEmpty();
  }

  @Test
  void aBankWhoseSettingsLackADeclarationIsSentNothingAndDelaysNoOther() {
    pendingFor = Duration.ofSeconds(30);
    answersLater = true;
    start(Adapter.HTTP);
    List<Receipt> sentBefore = issue(1);
    present(sentBefore);
    side.lacking.put(BANK, "Say more.");
    start(Adapter.HTTP);
    List<Receipt> waiting = issue(3);

    assertThat(keepPresenting(waiting, 90)).containsOnly(WAITS);
    assertThat(payerFaults()).containsExactly("Say more.");
    assertThat(outcomes(sentBefore)).containsExactly(PaymentOutcome.PAID);
    assertThat(present(side.stage.issue(List.of(side.stage.decision(Kind.PAY, "bank-1", "A1")))))
        .containsExactly("executed");

    side.lacking.clear();
    answersLater = false;
    start(Adapter.HTTP);
    assertThat(present(waiting)).containsOnly("executed");
    assertThat(executed).hasSize(4).doesNotHaveDuplicates();
  }

  @Test
  void theLedgerTellsAGatewayHowFarARailsReturnsWereRead() {
    var told = new ArrayList<Long>();
    for (long until : new long[] {0, 5000, 0}) {
      news.returnsRead("rail", until, told::add);
      side.runFor(Duration.ofSeconds(1));
    }
    assertThat(told).containsExactly(0L, 5000L, 5000L);
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP", "HTTP_KEYS"})
  void declaringACodeEndsTheDoubtsThatItLeft(Adapter adapter) {
    start(adapter);
    rule = _ -> rejection("E_CLOSED");
    List<Receipt> receipts = issue(1);
    assertThat(keepPresenting(receipts, 10)).containsExactly("in_doubt");

    payeeCodes = Set.of("E_CLOSED");
    start(adapter);
    side.runFor(Duration.ofSeconds(70));

    assertThat(outcomes(receipts)).containsExactly(PaymentOutcome.REJECTED);
  }

  @Test
  void theTenthUnknownCodeInARowPausesTheBank() {
    start(Adapter.HTTP);
    rule = _ -> rejection("E_SEEN");
    assertThat(present(issue(10))).containsOnly("in_doubt");
    assertThat(present(issue(1))).containsExactly(WAITS);
  }

  @Test
  void aRefusalWithNoCodeIsTriedEverMoreRarely() {
    start(Adapter.BARE_REFUSALS);
    rule = _ -> rejection("");
    keepPresenting(issue(1), 600);
    assertThat(fates).hasSizeBetween(5, 9);
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP, am05, in_doubt",
    "HTTP_KEYS, ' Dupl', in_doubt",
    "HTTP, am04, retry bank_down",
    "HTTP_KEYS, BALANCE_INSUFFICIENT, retry bank_down"
  })
  void aCodeMeansTheSameInAnyLetterCase(Adapter adapter, String code, String result) {
    start(adapter);
    rule = _ -> rejection(code);
    assertThat(present(issue(1))).containsExactly(result);
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP, true, 503",
    "HTTP, false, 503",
    "HTTP, false, 429",
    "HTTP_KEYS, false, 503",
    "HTTP_KEYS, false, 401",
    "HTTP_KEYS, false, 403"
  })
  void whatTurnsAwayAProxysCopyOfAPaidRequestFreesNothing(
      Adapter adapter, boolean fenced, int status) {
    neverResent = false;
    fences = fenced;
    start(adapter);
    failsCopies = true;
    failures.putAll(Map.of("POST /orders", status, "POST /transfers", status));
    List<Receipt> receipts = issue(1);
    present(receipts);
    failures.clear();
    keepPresenting(receipts, 20);
    assertThat(executed).hasSize(1);
    assertThat(outcomes(receipts)).containsExactly(PaymentOutcome.PAID);
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP, 429",
    "HTTP, 503",
    "HTTP_KEYS, 429",
    "HTTP_KEYS, 503",
    "HTTP_KEYS, 401",
    "HTTP_KEYS, 403"
  })
  void whatABankWithFencesOrKeysTurnsAwayIsPaidUnaided(Adapter adapter, int status) {
    neverResent = false;
    start(adapter);
    failures.putAll(Map.of("POST /orders", status, "POST /transfers", status));
    List<Receipt> receipts = issue(20);
    keepPresenting(receipts, 10);
    failures.clear();
    keepPresenting(receipts, 30);
    assertThat(executed).hasSize(20).doesNotHaveDuplicates();
    assertThat(outcomes(receipts)).containsOnly(PaymentOutcome.PAID);
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 404})
  void aWrongKeyOrAddressLeavesOnlyTheFirstTransferInDoubt(int status) {
    neverResent = false;
    start(Adapter.HTTP_KEYS);
    failures.putAll(Map.of("POST /orders", status, "GET /orders", status, "GET /returns", status));
    List<Receipt> first = issue(1);
    assertThat(present(first)).containsExactly("in_doubt");
    List<Receipt> rest = issue(5);
    assertThat(keepPresenting(rest, 120)).containsOnly(WAITS);
    failures.clear();
    keepPresenting(Stream.concat(first.stream(), rest.stream()).toList(), 20);
    assertThat(executed).hasSize(6).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"400, 503", "404, 503", "404, 404"})
  void aBankThatCallsAnUnknownTransferABadRequestComesBackUp(int ofUnknown, int outage) {
    start(Adapter.HTTP_KEYS);
    failures.putAll(Map.of("POST /orders", outage, "GET /orders", outage, "GET /returns", outage));
    present(issue(1));
    List<Receipt> receipts = issue(3);
    assertThat(keepPresenting(receipts, 3)).containsOnly(WAITS);
    failures.clear();
    failures.put("GET /orders", ofUnknown);
    keepPresenting(receipts, 15);
    assertThat(outcomes(receipts)).containsOnly(PaymentOutcome.PAID);
  }

  @ParameterizedTest
  @EnumSource
  void aBlockedPayerHasNoneOfATrickleRejected(Adapter adapter) {
    start(adapter);
    assertThat(present(issue(1))).containsExactly("executed");

    assertThat(trickleThatIsRefusedWith("AC06")).containsOnly(WAITS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norHasAKeyOfAnotherStripeAccount(boolean swapped) {
    start(Adapter.BARE_REFUSALS);
    if (swapped) {
      assertThat(present(issue(1))).containsExactly("executed");
      rail = "another account";
      side.runFor(Duration.ofSeconds(60));
    }

    assertThat(trickleThatIsRefusedWith("resource_missing")).containsOnly(WAITS);
  }

  @ParameterizedTest
  @CsvSource({"HTTP", "HTTP_KEYS"})
  void aBlockOfThePayerThatComesBackDoesNotRejectTheBacklog(Adapter adapter) {
    assertThat(unpaidAfterBlocks(adapter, 2)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aThirdBlockOfThePayerRejectsNoWage(int blocks) {
    assertThat(unpaidAfterBlocks(Adapter.HTTP, blocks)).isZero();
  }

  private int unpaidAfterBlocks(Adapter adapter, int blocks) {
    start(adapter);
    List<Receipt> payday = issue(60);
    for (int block = 0; block < blocks; block++) {
      int taken = 5 * block;
      rule = _ -> executed.size() < taken ? EXECUTED : rejection("AC06");
      keepPresenting(payday, 65);
      assertThat(executed).hasSize(taken);
    }

    rule = _ -> EXECUTED;
    keepPresenting(payday, 35);
    return payday.size() - executed.size();
  }

  private List<String> trickleThatIsRefusedWith(String code) {
    rule = _ -> rejection(code);
    var results = new ArrayList<String>();
    for (int i = 0; i < 6; i++) {
      results.addAll(keepPresenting(issue(1), 5));
    }
    assertThat(payerFaults()).hasSize(1);
    return results;
  }

  @ParameterizedTest
  @EnumSource
  void aRejectedCopyFreesNothing(Adapter adapter) {
    start(adapter);
    rule = _ -> rejection("AM05");
    assertThat(present(issue(1))).containsExactly("in_doubt");
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP, AM04",
    "HTTP, TM01",
    "HTTP_KEYS, AM04",
    "HTTP_KEYS, TM01",
    "BARE_REFUSALS, ''"
  })
  void onePaymentThatIsAlwaysRefusedDelaysNoOther(Adapter adapter, String code) {
    start(adapter);
    rule = transfer -> transfer.number("amount_minor") > 5000 ? rejection(code) : EXECUTED;
    List<Receipt> stuck = List.of(issue(9000, "EUR"));
    for (int i = 0; i < 40; i++) {
      assertThat(present(stuck)).containsExactly(WAITS);
      assertThat(present(List.of(issue(1000, "EUR")))).containsExactly("executed");
      side.runFor(Duration.ofMillis(700));
    }
    assertThat(payerFaults()).hasSize(1);

    side.runFor(Duration.ofSeconds(36));
    assertThat(payerFaults()).as("once nothing waits").isEmpty();
  }

  @Test
  void aShortageOfOneCurrencyDelaysNoOtherAndIsNamedOnlyWhileItRefuses() {
    start(Adapter.HTTP_KEYS);
    rule =
        transfer -> transfer.text("currency").equals("EUR") ? "{'status': 'no_funds'}" : EXECUTED;
    assertThat(present(List.of(issue(10, "EUR")))).containsExactly(WAITS);
    assertThat(present(List.of(issue(9000, "USD")))).containsExactly("executed");
    assertThat(payerFaults()).singleElement().asString().contains("short of EUR");

    side.runFor(Duration.ofSeconds(15));
    assertThat(payerFaults()).isEmpty();
  }

  @Test
  void aKeyThatMayNotPayPausesTheBankAndNothingReadsAsAtIt() {
    failures.put("POST /orders", 403);
    start(Adapter.HTTP_KEYS);
    List<Receipt> receipts = issue(5);
    for (int i = 0; i < 120; i++) {
      assertThat(present(receipts)).containsOnly(WAITS);
      assertThat(outcomes(receipts)).containsOnly(PaymentOutcome.NOT_SENT);
      assertThat(payerFaults()).singleElement().asString().contains("key");
      side.runFor(Duration.ofMillis(250));
    }
    assertThat(requests).filteredOn(sent -> sent.method().equals("POST")).hasSizeLessThan(20);
  }

  @ParameterizedTest
  @CsvSource({"GET /orders, look transfers up", "GET /returns, came back"})
  void aKeyThatLacksAnotherRightIsNamedAndStillPays(String request, String right) {
    failures.put(request, 403);
    start(Adapter.HTTP_KEYS);
    assertThat(present(issue(5))).containsOnly("executed");
    assertThat(payerFaults()).singleElement().asString().contains(right);

    failures.clear();
    side.runFor(Duration.ofSeconds(61));
    assertThat(payerFaults()).isEmpty();
  }

  @Test
  void aFailureThatIsKeptUnderItsKeyStaysInDoubtAndDrawsFewRequests() {
    failures.put("POST /orders", 500);
    start(Adapter.HTTP_KEYS);
    List<Receipt> receipts = issue(10);
    keepPresenting(receipts, 70);

    int before = requests.size();
    for (int i = 0; i < 60; i++) {
      present(receipts);
      assertThat(outcomes(receipts)).containsOnly(PaymentOutcome.IN_DOUBT);
      side.runFor(Duration.ofSeconds(1));
    }
    assertThat(requests.size() - before).isBetween(20, 100);
  }

  @Test
  void theLargestPartThatCameBackShowsAndThePaymentStaysPaid() {
    start(Adapter.BARE_REFUSALS);
    List<Receipt> paid = issue(1);
    present(paid);
    parts.add(new Provider.Part(executed.getFirst(), 990, 1000));
    parts.add(new Provider.Part(executed.getFirst(), 500, 1000));
    side.runFor(Duration.ofSeconds(25));
    assertThat(reports(paid)).containsExactly(new PaymentReport(PaymentOutcome.PAID, 990, ""));
  }

  private record BareRefusals(Provider real, List<Part> parts, Supplier<String> rail)
      implements Provider {
    @Override
    public Terms terms() {
      return new Terms(
          rail.get(), real.terms().kinds(), real.terms().keyLife(), real.terms().payeeCodes());
    }

    @Override
    public boolean isNeverResent() {
      return real.isNeverResent();
    }

    @Override
    public void send(Transfer transfer, BooleanSupplier mayLeave, Consumer<Word> done) {
      real.send(
          transfer,
          mayLeave,
          word ->
              done.accept(
                  word instanceof Word.Rejected(String code, String words, var _)
                      ? new Word.Refused(code, words, false)
                      : word));
    }

    @Override
    public void lookUp(Attempt attempt, Consumer<Word> done) {
      real.lookUp(attempt, done);
    }

    @Override
    public void returns(String cursor, Consumer<Returns> done, Consumer<Word> failed) {
      real.returns(cursor, _ -> done.accept(new Returns(List.of(), parts, "", false)), failed);
    }
  }

  private void start(Adapter adapter) {
    side.line(BANK).substitute = loop -> open(adapter, loop);
    IntStream.range(0, PaymentSide.GATEWAYS).forEach(side::startGateway);
    side.runFor(Duration.ofSeconds(1));
  }

  private Bank open(Adapter adapter, Loop loop) {
    var http = new ScriptedHttp(loop, request -> Optional.of(answer(request)));
    var kinds = Kind.ALL;
    if (adapter == Adapter.HTTP) {
      return new HttpBank(
          http,
          new HttpBank.Terms(
              BANK,
              "rail",
              URL,
              () -> "",
              kinds,
              fences,
              false,
              trustsTheWay || notTakenOn4xx,
              payeeCodes,
              notTakenOn4xx));
    }
    var provider =
        new HttpProvider(
            http,
            URL,
            BANK,
            () -> "",
            new Provider.Terms("keys", kinds, KEY_LIFE, payeeCodes),
            neverResent);
    var bank =
        new KeyedBank(
            loop,
            adapter == Adapter.BARE_REFUSALS
                ? new BareRefusals(provider, parts, () -> rail)
                : provider,
            new Standing(
                BANK, news, () -> 100, () -> OptionalLong.of(loop.utcMillis()), loop.nanoTime()),
            256);
    loop.execute(bank::followReturns);
    loop.execute(bank::checkRights);
    return bank;
  }

  private HttpResult answer(Request request) {
    requests.add(request);
    if (spoiler > 0 && hasSpoiler(request)) {
      return new HttpResult.Answered(Response.of(spoiler, "text/html", "No.".getBytes(UTF_8)));
    }
    String route =
        request.method() + " " + request.path().replaceAll("/v1/banks/" + BANK + "|\\?.*", "");
    String body =
        failures.containsKey(route) && !failsCopies
            ? "{}"
            : switch (route) {
              case "POST /orders" -> take(Json.parse(request.body()));
              case "POST /transfers" ->
                  Json.parse(request.body()).list("transfers", this::take).stream()
                      .collect(Collectors.joining(",", "{'results': [", "]}"));
              case "POST /enquiries" ->
                  Json.parse(request.body())
                      .list(
                          "attempts",
                          each ->
                              fence(each.text("attempt"), Json.parse(request.body()).bool("fence")))
                      .stream()
                      .collect(Collectors.joining(",", "{'results': [", "]}"));
              case "GET /orders" -> fateOf(request.path().replaceAll(".*attempt=", ""));
              case "GET /returns" -> "{'references': [], 'next': '0'}";
              default -> "{'status': 'not_seen'}";
            };
    int status = failures.getOrDefault(route, 200);
    String said =
        status == 200 ? body : status == 503 ? "{'reason': 'not_taken', 'detail': 'down'}" : "{}";
    return new HttpResult.Answered(Response.json(status, said.replace('\'', '"').getBytes(UTF_8)));
  }

  private String fence(String attempt, boolean wanted) {
    if (wanted) {
      fates.putIfAbsent(attempt, "{'status': 'fenced'}");
    }
    return fateOf(attempt);
  }

  private String take(JsonValue transfer) {
    String result = rule.apply(transfer);
    if (result.equals(EXECUTED)) {
      executed.add(transfer.text("reference"));
    }
    fates.put(transfer.text("attempt"), result);
    takenAt.put(transfer.text("attempt"), side.clock.nanoTime());
    return answersLater ? "{'status': 'pending'}" : result;
  }

  private String fateOf(String attempt) {
    Long taken = takenAt.get(attempt);
    if (taken != null && side.clock.nanoTime() - taken < pendingFor.toNanos()) {
      return "{'status': 'pending'}";
    }
    return fates.getOrDefault(attempt, "{'status': 'not_seen'}");
  }

  private static String rejection(String code) {
    return "{'status': 'rejected', 'code': '%s', 'detail': 'The account is closed.'}"
        .formatted(code);
  }

  private List<Receipt> issue(int count) {
    return side.stage.issue(
        IntStream.range(0, count).mapToObj(_ -> decision(1000, "EUR")).toList());
  }

  private Receipt issue(long amount, String currency) {
    return side.stage.issue(List.of(decision(amount, currency))).getFirst();
  }

  private Decision decision(long amount, String currency) {
    issued++;
    return Decision.of(
        "d" + issued, "w", Kind.PAY, amount, currency, BANK, "A" + issued, null, null, null);
  }

  private List<String> present(List<Receipt> receipts) {
    return side.clock.await(side.send(0, receipts)).stream().map(PaymentSide::describe).toList();
  }

  /** As the log does. Gives the last results. */
  private List<String> keepPresenting(List<Receipt> receipts, int seconds) {
    long end = side.clock.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    while (side.clock.nanoTime() < end) {
      present(receipts);
      side.runFor(Duration.ofMillis(500));
    }
    return present(receipts);
  }

  private List<String> payerFaults() {
    return Objects.requireNonNull(side.gateway(0).world().banks().get(BANK)).desk().payerFaults();
  }

  private List<PaymentOutcome> outcomes(List<Receipt> receipts) {
    return reports(receipts).stream().map(PaymentReport::outcome).toList();
  }

  private List<PaymentReport> reports(List<Receipt> receipts) {
    List<SlotId> slots = receipts.stream().map(receipt -> SlotId.of(receipt.publicPart())).toList();
    CompletableFuture<List<PaymentReport>> outcomes =
        side.on(0, (core, done) -> LedgerOutcomes.read(core.world().ledger(), slots, done));
    return side.clock.await(outcomes);
  }
}
