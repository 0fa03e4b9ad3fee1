package org.tallyway.gateway.bank.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.Fault;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.bank.keyed.KeyedBank;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.gateway.bank.keyed.Standing;
import org.tallyway.gateway.bank.keyed.Word;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;

class StripeProviderTest {
  private static final Attempt ATTEMPT = new Attempt("TW000000-0-7", 2);

  private final StripeStandIn stripe = new StripeStandIn();
  private final EventLoops loops = new EventLoops();
  private final HttpClient http =
      HttpClient.open(loops.newLoop("stripe"), HttpClient.Settings.DEFAULT);
  private volatile String secret = StripeStandIn.SECRET;
  private Provider provider =
      new StripeProvider(
          http,
          stripe.url(),
          () -> "stripe",
          Optional::empty,
          () -> secret,
          "revoked"::equals,
          new StripeProvider.Options(false, false));

  @AfterEach
  void stop() {
    http.close();
    loops.close();
    stripe.close();
  }

  private static Decision decision(String account) {
    return new Decision(
        "d-1", "worker", Kind.PAY, 1250, "EUR", "stripe", account, null, null, null);
  }

  private Word send(String account, boolean mayLeave) {
    var word = new CompletableFuture<Word>();
    provider.send(new Transfer(ATTEMPT, decision(account)), () -> mayLeave, word::complete);
    return word.join();
  }

  private Word send() {
    return send("acct_1Nv0", true);
  }

  private Word lookUp() {
    var word = new CompletableFuture<Word>();
    provider.lookUp(ATTEMPT, word::complete);
    return word.join();
  }

  private interface Listing {
    void page(String cursor, Consumer<Provider.Returns> done, Consumer<Word> failed);
  }

  /** One whole pass. */
  private static Provider.Returns pass(Listing listing, String from) {
    var references = new ArrayList<String>();
    var parts = new ArrayList<Provider.Part>();
    var last = new Provider.Returns(List.of(), from, true);
    while (last.more()) {
      var page = new CompletableFuture<Provider.Returns>();
      listing.page(
          last.next(),
          page::complete,
          word -> page.completeExceptionally(new AssertionError(word)));
      last = page.join();
      references.addAll(last.references());
      parts.addAll(last.parts());
    }
    return new Provider.Returns(references, parts, last.next(), false);
  }

  private Provider.Returns returns(String cursor) {
    return pass(provider::returns, cursor);
  }

  @Test
  void anAttemptIsPaidOnceAndFoundByItsReference() {
    assertThat(lookUp()).isEqualTo(new Word.NotFound());
    assertThat(List.of(send(), send(), lookUp())).containsOnly(new Word.Executed());
    assertThat(stripe.transfers)
        .containsExactly(
            Map.of(
                "amount",
                "1250",
                "currency",
                "eur",
                "destination",
                "acct_1Nv0",
                "description",
                ATTEMPT.reference(),
                "transfer_group",
                ATTEMPT.reference(),
                "metadata[attempt]",
                ATTEMPT.numberInHex()));
  }

  @Test
  void nothingIsRetriedAfterALostReplyAServerErrorOrARateLimit() {
    stripe.failsAfterPaying = true;
    stripe.dropsReplies = true;
    assertThat(send()).isInstanceOf(Word.Unknown.class);
    stripe.dropsReplies = false;
    assertThat(send()).isEqualTo(new Word.KeptFailure());
    stripe.limited = true;
    assertThat(send()).isEqualTo(new Word.Limited(Duration.ofSeconds(1)));
    assertThat(stripe.requests).hasValue(3);

    stripe.limited = false;
    assertThat(lookUp()).isEqualTo(new Word.Executed());
  }

  @Test
  void aKeyThatMayNotLeaveDoesNot() {
    assertThat(send("acct_1Nv0", false)).isInstanceOf(Word.NotTaken.class);
    assertThat(stripe.requests).hasValue(0);
  }

  @Test
  void aRefusalCountsAsKeptOnlyOnceItIsReplayed() {
    stripe.funded = false;
    assertThat(send())
        .isEqualTo(new Word.Refused("balance_insufficient", "It cannot be done.", false));
    stripe.funded = true;
    assertThat(send())
        .isEqualTo(new Word.Refused("balance_insufficient", "It cannot be done.", true));
    assertThat(List.of(send("acct_missing", true), send("acct_missing", true)))
        .containsOnly(new Word.Refused("resource_missing", "It cannot be done.", false));
  }

  @Test
  void neitherAWrongSecretNorAClashOfKeysIsARejection() {
    send();
    assertThat(send("acct_other", true)).isInstanceOf(Word.Unknown.class);
    secret = "expired";
    assertThat(send()).isInstanceOf(Word.Denied.class);
  }

  @Test
  void aTransferInTestModeCountsOnlyIfThatWasAskedFor() {
    stripe.live = false;
    assertThat(List.of(send(), send())).hasOnlyElementsOfType(Word.Denied.class);
    assertThat(stripe.requests).hasValue(1);
    assertThat(lookUp()).isInstanceOf(Word.Denied.class);

    provider =
        new StripeProvider(
            http,
            stripe.url(),
            () -> "stripe",
            Optional::empty,
            () -> secret,
            _ -> false,
            new StripeProvider.Options(true, false));
    assertThat(List.of(send(), lookUp())).containsOnly(new Word.Executed());
  }

  @Test
  void aLiveKeyIsNotUsedInTestMode() {
    provider =
        new StripeProvider(
            http,
            stripe.url(),
            () -> "stripe",
            Optional::empty,
            () -> "rk_live_madeup",
            _ -> false,
            new StripeProvider.Options(true, false));
    assertThat(send()).isInstanceOf(Word.Denied.class);
    assertThat(stripe.requests).hasValue(0);
  }

  @ParameterizedTest
  @CsvSource({"402, invalid_request_error, balance_insufficient", "402, card_error, ''"})
  void aValidRequestThatFailedIsARefusalWithItsWords(int status, String type, String code) {
    stripe.refuse(status, type, code);
    assertThat(send()).isEqualTo(new Word.Refused(code, "It cannot be done.", false));
  }

  @Test
  void aLockIsNoRateLimit() {
    stripe.refuse(429, "invalid_request_error", "lock_timeout");
    assertThat(send()).isEqualTo(new Word.Locked());
  }

  @Test
  void reversalsAreListedInPagesAndThenOnlyTheNewOnes() {
    send();
    List<String> old = IntStream.range(0, 110).mapToObj(i -> "old-" + i).toList();
    old.forEach(group -> stripe.reverse(stripe.add(group, "1"), 1250));
    Provider.Returns first = returns("");
    assertThat(first.references()).containsExactlyInAnyOrderElementsOf(old);

    stripe.reverse(stripe.made.getFirst(), 1250);
    Provider.Returns second = returns(first.next());
    assertThat(second.references()).containsExactly(ATTEMPT.reference());
    assertThat(lookUp()).isEqualTo(new Word.Returned());

    stripe.requests.set(0);
    assertThat(returns(second.next()).references()).isEmpty();
    assertThat(stripe.requests).hasValue(1);
  }

  @Test
  void aReversalCountsOnceTheListOfTransfersHasCaughtUpWithItsEvent() {
    send();
    stripe.reverse(stripe.made.getFirst(), 1250);
    stripe.listedAs =
        json ->
            json.replace("_reversed': 1250", "_reversed': 0")
                .replace("'reversed': true", "'reversed': false");
    Provider.Returns early = returns("");
    assertThat(early.references()).isEmpty();

    stripe.listedAs = json -> json;
    assertThat(returns(early.next()).references()).containsExactly(ATTEMPT.reference());
  }

  @Test
  void aRateLimitOnAClawBacksLookUpAsksForAPause() {
    send();
    stripe.limited = true;
    assertThat(clawBack(0, 250)).isEqualTo(new Word.Limited(Duration.ofSeconds(1), true));
  }

  @Test
  void aClawBackWhoseLookUpIsDeniedBlamesNoPayment() {
    send();
    stripe.forbidden = true;
    assertThat(clawBack(0, 250)).isEqualTo(new Word.LookUpDenied());
  }

  @Test
  void anEventThatCannotBeReadHidesNoOther() {
    stripe.reverse(stripe.add("odd", "1"), 1250);
    stripe.reverse(stripe.add("sound", "1"), 1250);
    stripe.announcedAs = json -> json.replace("'odd', 'amount': 1250", "'odd', 'amount': []");

    assertThat(returns("").references()).containsExactly("sound");
  }

  @Test
  void aReversalOfAPartIsListedAsThatAndTheTransferStaysExecuted() {
    send();
    stripe.reverse(stripe.made.getFirst(), 1238);
    Provider.Returns page = returns("");
    assertThat(page.references()).isEmpty();
    assertThat(page.parts()).containsExactly(new Provider.Part(ATTEMPT.reference(), 1238, 1250));
    assertThat(lookUp()).isEqualTo(new Word.Executed());
  }

  /** Such as a repeat that someone made by hand, and has now taken back. */
  @ParameterizedTest
  @CsvSource({"'', 1250", "'', 5", "0000000000000002, 1250", "0000000000000002, 5", "x, 1250"})
  void theReversalOfATransferThatNoGatewayMadeIsNoReturn(String attempt, long minor) {
    send();
    stripe.reverse(stripe.add(ATTEMPT.reference(), attempt), minor);
    for (Provider.Returns found : List.of(returns(""), pass(provider::allReturns, ""))) {
      assertThat(found.references()).isEmpty();
      assertThat(found.parts()).isEmpty();
    }
    assertThat(lookUp()).isEqualTo(new Word.Executed());
  }

  @Test
  void aCopyHidesNoReversalOfThePaymentsOwnTransfer() {
    send();
    stripe.add(ATTEMPT.reference(), ATTEMPT.numberInHex());
    stripe.reverse(stripe.made.getFirst(), 1250);
    assertThat(returns("").references()).containsExactly(ATTEMPT.reference());
  }

  @Test
  void aReversalWhoseEventHasExpiredIsFoundAmongAllTransfers() {
    send();
    IntStream.range(0, 250).forEach(i -> stripe.add("later-" + i, "1"));
    stripe.reverse(stripe.made.getFirst(), 1250);
    stripe.reverse(stripe.made.getLast(), 7);
    stripe.events.clear();
    assertThat(returns("").references()).isEmpty();

    Provider.Returns found = pass(provider::allReturns, "");

    assertThat(found.references()).containsExactly(ATTEMPT.reference());
    assertThat(found.parts()).containsExactly(new Provider.Part("later-249", 7, 1250));
  }

  private Word clawBack(int number, long minor) {
    return clawBack(number, minor, () -> true);
  }

  private Word clawBack(int number, long minor, BooleanSupplier mayLeave) {
    var decision =
        new Decision(
            "c", "worker", Kind.CLAWBACK, minor, "EUR", "stripe", "acct_1Nv0", null, null, "d-1");
    var word = new CompletableFuture<Word>();
    provider.send(
        new Transfer(
            new Attempt("TW000000-1-" + number, 4),
            decision,
            Priority.INSTANT,
            ATTEMPT.reference()),
        mayLeave,
        word::complete);
    return word.join();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 25})
  void aPaymentThatIsWhollyClawedBackHasNotComeBack(int parts) {
    send();
    for (int i = 0; i < parts; i++) {
      assertThat(clawBack(i, 1250 / parts)).isEqualTo(new Word.Executed());
    }

    assertThat(lookUp()).isEqualTo(new Word.Executed());
    Provider.Returns found = pass(provider::returns, "");
    assertThat(found.references()).isEmpty();
    assertThat(found.parts()).isEmpty();
  }

  @Test
  void aClawBackLeavesThoughEachLookUpOutlastsItsClaim() {
    send();
    var words = new ArrayList<Word>();
    for (int tries = 0; tries < 2; tries++) {
      int before = stripe.requests.get();
      words.add(clawBack(0, 250, () -> stripe.requests.get() == before));
    }

    assertThat(words.getFirst()).isInstanceOf(Word.NotTaken.class);
    assertThat(words.getLast()).isEqualTo(new Word.Executed());
    assertThat(stripe.made.getFirst().reversedMinor).isEqualTo(250);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void aLookUpFindsAClawBackThatWasMade(int made) {
    send();
    for (int number = 0; number < made; number++) {
      assertThat(clawBack(number, 10)).isEqualTo(new Word.Executed());
    }

    assertThat(enquireAboutClawBack(0)).isEqualTo(BankAnswer.EXECUTED);
    assertThat(enquireAboutClawBack(made)).isEqualTo(BankAnswer.NOT_SEEN);
  }

  @Test
  void aClawBackIsNotDeniedWhileTheLogIsSilent() {
    send();
    assertThat(clawBack(0, 10)).isEqualTo(new Word.Executed());

    BankAnswer answer =
        enquireAboutClawBack(0, CompletableFuture.failedFuture(new IllegalStateException()));

    assertThat(answer).isEqualTo(BankAnswer.UNKNOWN);
  }

  private BankAnswer enquireAboutClawBack(int number) {
    return enquireAboutClawBack(
        number, CompletableFuture.completedFuture(Optional.of(ATTEMPT.reference())));
  }

  private BankAnswer enquireAboutClawBack(
      int number, CompletableFuture<Optional<String>> reversed) {
    Loop loop = http.loop();
    var answers = new CompletableFuture<List<BankAnswer>>();
    loop.execute(
        () ->
            new KeyedBank(
                    loop,
                    provider,
                    new Standing(
                        "stripe",
                        BankNews.UNHEARD,
                        () -> Double.POSITIVE_INFINITY,
                        OptionalLong::empty,
                        loop.nanoTime()),
                    1,
                    _ -> reversed)
                .enquire(
                    List.of(new Attempt("TW000000-1-" + number, 4)), false, answers::complete));
    return answers.join().getFirst();
  }

  @Test
  void theEventOfAClawBackCostsNoRead() {
    send();
    clawBack(0, 250);
    int before = stripe.requests.get();

    assertThat(returns("").parts()).isEmpty();
    assertThat(pass(provider::allReturns, "").parts()).isEmpty();

    assertThat(stripe.requests.get() - before).isEqualTo(2);
  }

  @Test
  void onlyWhatSomeoneElseReversedHasComeBack() {
    send();
    clawBack(0, 250);
    stripe.reverse(stripe.made.getFirst(), 1250);

    assertThat(pass(provider::returns, "").parts())
        .containsExactly(new Provider.Part(ATTEMPT.reference(), 1000, 1250));
  }

  @Test
  void aReversalWhoseAnswerWasAFailureIsFoundByItsResend() {
    send();
    stripe.failsAfterPaying = true;

    assertThat(clawBack(0, 250)).isInstanceOf(Word.Unknown.class);
    assertThat(clawBack(0, 250)).isEqualTo(new Word.Executed());
    assertThat(stripe.made.getFirst().reversedMinor).isEqualTo(250);
  }

  @Test
  void aWorkerWhoseBalanceIsShortIsNoFaultOfThePayers() {
    send();
    stripe.funded = false;

    assertThat(
            Fault.ofOwn(((Word.Rejected) clawBack(0, 250)).code(), provider.terms().payeeCodes()))
        .isEqualTo(Fault.PAYEE);
  }

  @Test
  void aShortBalanceIsKnownWithoutItsCodeAndNoOtherRefusalIsTakenForOne() {
    send();
    stripe.refuseInWords("This account does not have sufficient funds.");
    assertThat(clawBack(0, 250)).isInstanceOf(Word.Rejected.class);
    assertThat(send()).isInstanceOf(Word.Refused.class);

    stripe.refuseInWords("Your platform is under review.");
    assertThat(clawBack(1, 250)).isInstanceOf(Word.Refused.class);
  }

  @Test
  void onlyAStripeAccountIsCarried() {
    assertThat(provider.obstacleTo(decision("acct_1Nv0"))).isEmpty();
    assertThat(provider.obstacleTo(decision("A1"))).isPresent();
  }

  @Test
  void onlyAKeyThatWasKnownToBeInvalidShowsThatNoCopyWasPaid() {
    secret = "revoked";
    assertThat(send()).isEqualTo(new Word.Denied("does not know the key", true));
    assertThat(stripe.requests).hasValue(0);
    secret = "expired";
    assertThat(send()).isEqualTo(new Word.Denied("answered HTTP 401", false));
    assertThat(provider.isNeverResent()).isFalse();
  }
}
