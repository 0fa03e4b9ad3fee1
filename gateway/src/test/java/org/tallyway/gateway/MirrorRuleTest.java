package org.tallyway.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.config.BankSettings;
import org.tallyway.runtime.config.KnownBank;

class MirrorRuleTest {
  private static final KnownBank MIRROR = KnownBank.added("mirror-old", "abcd");

  /** As a release before mirrors listed it. */
  private static final KnownBank REAL_OF_THAT_NAME = new KnownBank("mirror-old", "abcd");

  @ParameterizedTest
  @ValueSource(strings = {"http", "http_keys", "stripe", "iso20022", "sandbox", "from-a-jar"})
  void noSettingMakesAMirrorBankReal(String adapter) {
    assertThatThrownBy(() -> check("mirror-old", adapter, Optional.of(MIRROR)))
        .hasMessageContaining("must never move money");
  }

  @Test
  void aBankThatHadSuchANameBeforeStaysReal() {
    assertThat(REAL_OF_THAT_NAME.isMirror()).isFalse();
    assertThatCode(() -> check("mirror-old", "http", Optional.of(REAL_OF_THAT_NAME)))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> check("mirror-old", "mirror", Optional.of(REAL_OF_THAT_NAME)))
        .hasMessageContaining("real bank");
  }

  @Test
  void theMirrorAdapterServesOnlyAMirror() {
    assertThatCode(() -> check("mirror-old", "mirror", Optional.of(MIRROR)))
        .doesNotThrowAnyException();
    assertThatCode(() -> check("mirror-old", "mirror", Optional.empty()))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> check("north", "mirror", Optional.empty()))
        .hasMessageContaining("real bank");
    assertThatThrownBy(() -> check("north", "mirror", Optional.of(KnownBank.added("north", "ab"))))
        .hasMessageContaining("real bank");
  }

  private static void check(String name, String adapter, Optional<KnownBank> listed) {
    MirrorRule.check(new BankSettings(name, adapter, false, Map.of()), listed);
  }
}
