package org.tallyway.protocol.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.InvalidException;

class DecisionVersionsTest {
  private final SplittableRandom random = new SplittableRandom(47);
  private final Passbook passbook = new Passbook(new Hash(1, 2, 3, 4));

  @Test
  void aLongAccountAloneCanMakeADecisionTooLong() {
    String name = "a".repeat(128);

    assertThatThrownBy(
            () ->
                Decision.of(
                    name,
                    name,
                    Kind.PAY,
                    1,
                    "EUR",
                    "bank-3",
                    name,
                    "r".repeat(512),
                    "n".repeat(140),
                    name))
        .hasMessageContaining("too long together");
  }

  @Test
  void onlyADecisionThatUsesSomethingNewTakesTheSecondVersion() {
    for (int i = 0; i < 2000; i++) {
      Decision decision = anyDecision();
      KeyedBody body = passbook.encrypt(decision);
      assertThat(body.decrypt()).isEqualTo(decision);
      boolean usesNew =
          decision.kind() == Kind.RELEASE
              || decision.account().contains("@")
              || !decision.details().equals(Details.NONE);
      assertThat((int) decision.toBytes()[0]).isEqualTo(usesNew ? 2 : 1);
    }
  }

  @Test
  void aDecisionIsRefusedExactlyWhenItsBodyWouldBeTooLong() {
    Decision longest =
        Decision.of(
            "i".repeat(128),
            "w".repeat(128),
            Kind.PAY,
            1,
            "EUR",
            "b",
            "A",
            "r".repeat(512),
            "n".repeat(140),
            "f".repeat(128));
    int fits = 1184 - longest.with(new Details(null, null, null, "d")).toBytes().length + 1;
    KeyedBody body =
        passbook.encrypt(longest.with(new Details(null, null, null, "d".repeat(fits))));
    assertThat(body.ciphertext().length()).isEqualTo(Body.MAX_CIPHERTEXT_BYTES);
    assertThatThrownBy(() -> longest.with(new Details(null, null, null, "d".repeat(fits + 1))))
        .hasMessageContaining("too long together");
  }

  @Test
  void changedBytesAreRefusedOrAreTheOneEncodingOfAnotherDecision() {
    int read = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = anyDecision().toBytes();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 5 : 256);
      try {
        assertThat(Decision.parse(bytes).toBytes()).isEqualTo(bytes);
        read++;
      } catch (InvalidException _) {
        // Any other exception fails the test.
      }
    }
    assertThat(read).isBetween(1000, 19_000);
  }

  private Decision anyDecision() {
    var address =
        new PostalAddress(
            seldom("Ōmote 1"), seldom("7"), seldom("150"), "東京", seldom("Tokyo"), "JP");
    return new Decision(
        "id",
        "w",
        Kind.values()[random.nextInt(Kind.values().length)],
        1 + random.nextLong(1L << 52),
        "EUR",
        "bank-0",
        random.nextInt(5) == 0 ? "a@" + "x".repeat(random.nextInt(127)) : "ACCT1",
        seldom("why"),
        seldom("Ana"),
        seldom("ref"),
        new Details(seldom("old"), seldom(address), seldom("021000021"), seldom("week 1")));
  }

  private <T> @Nullable T seldom(T value) {
    return random.nextInt(5) == 0 ? value : null;
  }
}
