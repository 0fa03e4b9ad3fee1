package org.tallyway.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.time.Instant;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.gateway.bank.HttpBank;
import org.tallyway.runtime.config.BankSettings;
import org.tallyway.runtime.config.ConfigException;

class DeclarationsTest {
  @ParameterizedTest
  @CsvSource({
    "http, fences=true, never_resent",
    "http, never_resent=false idempotency_key=false, never_resent",
    "http, never_resent=true, ''",
    "http, idempotency_key=true, ''",
    "http_keys, kinds=pay, ''",
    "sandbox, kinds=pay, ''",
    "iso20022, debtor_bic=DEUTDEFF, ''",
    "iso20022, debtor_bic=CHASUS33, time_zone",
    "iso20022, debtor_bic=BSCHESMM, time_zone",
    "iso20022, debtor_bic=BANKZZ22, time_zone",
    "iso20022, debtor_bic=CHASUS33 time_zone=America/Chicago, ''"
  })
  void aBankIsSentNothingWhileAGatewayWouldHaveToGuess(String adapter, String options, String key) {
    String lacking =
        Declarations.lackingIn(bank(adapter, options), Instant.parse("2027-01-05T09:00:00Z"))
            .orElse("");
    assertThat(lacking).contains(key);
    assertThat(lacking.isEmpty()).isEqualTo(key.isEmpty());
  }

  @Test
  void noCodeOfADuplicateCanBeDeclaredThePayees() {
    assertThat(Declarations.payeeCodes(bank("http", "payee_codes=R02,closed")))
        .containsOnly("R02", "closed");
    assertThatThrownBy(() -> Declarations.payeeCodes(bank("http", "payee_codes=R02,am05")))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("am05");
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, false, kinds=pay, 1",
    "false, true, false, kinds=pay, 1",
    "false, false, true, kinds=pay, 1",
    "false, true, true, kinds=pay, 1000",
    "true, false, false, kinds=pay, 1000",
    "false, true, false, requests_at_once=4, 1000",
    "false, true, false, requests_at_once=2048, 1",
    "false, true, false, requests_per_second=5, 1000"
  })
  void aBankGetsListsOnlyIfOneRowCannotPutThemInDoubt(
      boolean fences, boolean neverResent, boolean notTaken, String options, int longest) {
    var terms =
        new HttpBank.Terms(
            "east",
            "",
            URI.create(""),
            () -> "",
            Set.of(),
            fences,
            false,
            neverResent,
            Set.of(),
            notTaken);

    assertThat(BankAdapters.usualList(bank("http", options), terms)).isEqualTo(longest);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stripe", "iso20022"})
  void everyAdapterTakesPayeeCodes(String adapter) {
    assertThat(BankOptions.unreadIn(bank(adapter, "payee_codes=MS03"))).isEmpty();
  }

  private static BankSettings bank(String adapter, String options) {
    return new BankSettings(
        "east",
        adapter,
        false,
        Arrays.stream(options.split(" "))
            .map(option -> option.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])));
  }
}
