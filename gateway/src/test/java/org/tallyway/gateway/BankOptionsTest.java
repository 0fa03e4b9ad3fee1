package org.tallyway.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.BankSettings;

class BankOptionsTest {
  private static BankSettings bank(String adapter, String option, String value) {
    return new BankSettings("north", adapter, false, Map.of(option, value));
  }

  @Test
  void kindsThatAnAdapterCannotObeyAreRefused() {
    assertThatThrownBy(() -> BankOptions.checked(bank("stripe", "kinds", "pay")))
        .hasMessageContaining("north: options.kinds");
    assertThatThrownBy(() -> BankOptions.checked(bank("iso20022", "kinds", "pay,clawback")))
        .hasMessageContaining("north: options.kinds");
    BankSettings files = bank("iso20022", "kinds", "pay");
    assertThat(BankOptions.checked(files)).isEqualTo(files);
  }

  @Test
  void anOptionThatIsMisspeltOrIsAnotherAdaptersIsNamed() {
    assertThat(BankOptions.unreadIn(bank("http", "rails", "a"))).containsExactly("rails");
    assertThat(BankOptions.unreadIn(bank("http_keys", "fences", "true"))).containsExactly("fences");
    assertThat(BankOptions.unreadIn(bank("http", "fences", "true"))).isEmpty();
    assertThat(BankOptions.unreadIn(bank("own", "anything", "a"))).isEmpty();
  }

  @Test
  void aBankWithAMisspeltOptionIsSentNothing() {
    assertThat(
            Declarations.lackingIn(bank("http_keys", "request_per_second", "5"), Instant.EPOCH)
                .orElseThrow())
        .contains("north's payments wait", "request_per_second");
    assertThat(Declarations.lackingIn(bank("http_keys", "requests_per_second", "5"), Instant.EPOCH))
        .isEmpty();
  }
}
