package org.tallyway.gateway.bank.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.gateway.bank.keyed.Word;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.EventLoops;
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

  private Provider.Returns returns(String cursor) {
    var page = new CompletableFuture<Provider.Returns>();
    provider.returns(
        cursor, page::complete, word -> page.completeExceptionally(new AssertionError(word)));
    return page.join();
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
    assertThat(send()).isInstanceOf(Word.Unknown.class);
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

  @Test
  void reversalsAreListedInPagesAndThenOnlyTheNewOnes() {
    send();
    IntStream.range(0, 150).forEach(i -> stripe.reversed.add("old-" + i));
    Provider.Returns first = returns("");
    Provider.Returns second = returns(first.next());
    assertThat(List.of(first.more(), second.more())).containsExactly(true, false);
    assertThat(Stream.concat(first.references().stream(), second.references().stream()))
        .containsExactlyInAnyOrderElementsOf(stripe.reversed);

    stripe.reversed.add(ATTEMPT.reference());
    assertThat(returns(second.next()).references()).containsExactly(ATTEMPT.reference(), "old-149");
    assertThat(lookUp()).isEqualTo(new Word.Returned());
  }

  @Test
  void aReversalOfAPartIsListedAsThatAndTheTransferStaysExecuted() {
    send();
    stripe.reversedMinor = 1238;
    stripe.reversed.add(ATTEMPT.reference());
    Provider.Returns page = returns("");
    assertThat(page.references()).isEmpty();
    assertThat(page.parts()).containsExactly(new Provider.Part(ATTEMPT.reference(), 1238, 1250));
    assertThat(lookUp()).isEqualTo(new Word.Executed());
  }

  /** Such as a repeat that someone made by hand, and has now taken back. */
  @Test
  void theReversalOfATransferThatNoGatewayMadeIsNoReturn() {
    stripe.reversed.add(ATTEMPT.reference());
    assertThat(returns("").references()).isEmpty();
    stripe.reversedMinor = 5;
    assertThat(returns("").parts()).isEmpty();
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
