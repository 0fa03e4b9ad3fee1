package org.tallyway.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.Run;
import org.tallyway.spend.ClaimState;

/** A page keeps a list of its held claims, and the age of the oldest, beside the claims. */
class HeldClaimsTest {
  private static final Run RUN = new Run(0, 0);
  private static final ClaimState[] STATES = {
    ClaimState.HELD, ClaimState.ORPHAN, ClaimState.RELEASED, ClaimState.EXECUTED
  };

  @Test
  void bothAgreeWithTheClaimsAfterAnyChangesAndAfterStoring() {
    var random = new Random(1);
    var page = new Page(RUN);
    for (long now = 0; now < 20_000; now++) {
      int offset = random.nextInt(8) * 140;
      switch (random.nextInt(10)) {
        case 0 -> page.clear(offset);
        case 1, 2 -> page.shrinkIfDone(offset);
        case 3 -> page = page.copy();
        case 4 -> page = Page.parse(RUN, page.toBytes(), now);
        default ->
            page.put(
                offset, claim(STATES[random.nextInt(STATES.length)], now - random.nextInt(20)));
      }
      Map<Integer, WholeClaim> expected = new TreeMap<>();
      page.forEachWhole(expected::put);
      expected.values().removeIf(claim -> !claim.isHeld());
      Map<Integer, WholeClaim> held = new TreeMap<>();
      page.forEachHeld(held::put);

      assertThat(held).isEqualTo(expected);
      assertThat(page.hasHeld()).isEqualTo(!expected.isEmpty());
      for (WholeClaim claim : expected.values()) {
        assertThat(page.mayHoldAnyFrom(claim.grantedAt())).isTrue();
      }
    }
  }

  @Test
  void aPageOfYoungClaimsIsKnownToHaveNoOldOne() {
    var page = new Page(RUN);
    page.put(0, claim(ClaimState.HELD, 5));
    page.put(0, claim(ClaimState.EXECUTED, 0));
    page.put(1, claim(ClaimState.HELD, 100));
    page.put(2, claim(ClaimState.HELD, 200));

    assertThat(page.mayHoldAnyFrom(99)).isFalse();
  }

  private static WholeClaim claim(ClaimState state, long grantedAt) {
    return new WholeClaim(Hash.ZERO, state, 1, "bank-0", grantedAt, false);
  }
}
