package org.tallyway.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;

class BankKeysTest {
  private static final BankKey WRONG = new BankKey(Hash.ZERO);
  private static final BankKey RIGHT = new BankKey(Hash.random(new SplittableRandom(1)));

  private BankKey onDisk = WRONG;
  private boolean listed;
  private final BankKeys keys = new BankKeys(_ -> onDisk, _ -> listed);

  @Test
  void aKeyThatCameAheadOfItsAmendmentIsReadAgainAndUsedOnlyOnceThatHasCome() {
    assertThat(keys.read("new")).isEmpty();
    assertThat(keys.of(List.of("new"))).containsExactly(WRONG);

    onDisk = RIGHT;
    assertThat(keys.read("new")).isEmpty();
    assertThat(keys.of(List.of("new"))).containsExactly(RIGHT);

    listed = true;
    assertThat(keys.confirmed("new")).isEmpty();
    assertThat(keys.read("new")).contains(RIGHT);
  }
}
