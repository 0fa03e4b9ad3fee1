package org.tallyway.gateway.bank.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.testkit.ScriptedHttp;
import org.tallyway.testkit.SimulatedClock;

class StripeAccountTest {
  private final SimulatedClock clock = new SimulatedClock();
  private String key = "one";
  private int status = 200;
  private String id = "acct_Old";
  private final StripeAccount account =
      new StripeAccount(
          new ScriptedHttp(
              clock.newLoop(),
              _ ->
                  Optional.of(
                      new HttpResult.Answered(
                          Response.json(
                              status, Json.object(out -> out.writeStringField("id", id)))))),
          URI.create("http://stripe"),
          "bank",
          "stripe",
          () -> key);

  @Test
  void theRailChangesWithTheAccountAndNotWithTheKey() {
    assertThat(account.rail()).isEmpty();
    String old = railWith("one");
    assertThat(railWith("two")).isEqualTo(old);
    assertThat(account.key()).isEqualTo("two");

    id = "acct_New";
    assertThat(railWith("three")).isNotEmpty().isNotEqualTo(old);
  }

  @ParameterizedTest
  @ValueSource(ints = {408, 429, 503})
  void aNewKeyIsNotUsedUntilStripeHasAnsweredAboutIt(int passing) {
    String old = railWith("one");
    status = passing;

    assertThat(railWith("two")).isEqualTo(old);
    assertThat(account.key()).isEqualTo("one");
  }

  @Test
  void eachKeyThatMayNotReadItsAccountIsARailOfItsOwn() {
    status = 403;
    String first = railWith("one");

    assertThat(railWith("two")).isNotEmpty().isNotEqualTo(first);
    assertThat(railWith("one")).isEqualTo(first);
  }

  @Test
  void aKeyThatStripeDoesNotKnowIsInvalidOnlyWhileItSaysSo() {
    String old = railWith("one");
    status = 401;
    var _ = railWith("two");
    assertThat(account.isInvalid("two")).isTrue();
    status = 200;
    assertThat(railWith("two")).isEqualTo(old);
    assertThat(account.isInvalid("two")).isFalse();
  }

  @Test
  void anAccountsTestModeIsAnotherRail() {
    String live = railWith("sk_live_one");
    String test = railWith("sk_test_one");
    assertThat(test).isNotEqualTo(live);
    assertThat(List.of(railWith("rk_test_two"), railWith("rk_live_two")))
        .containsExactly(test, live);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 403, 404})
  void aPassingErrorLeavesARailThatTheSameKeyStillOwns(int passing) {
    status = passing;
    String standIn = railWith("one");
    status = 200;
    clock.runFor(Duration.ofMinutes(1));

    assertThat(account.rail()).contains(id);
    assertThat(account.railOfKey()).contains(standIn);
    var _ = railWith("two");
    assertThat(account.railOfKey()).get().isNotEqualTo(standIn);
  }

  private String railWith(String newKey) {
    key = newKey;
    clock.runFor(Duration.ofSeconds(2));
    return account.rail();
  }
}
