package org.tallyway.cli.amend;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CopyEstimateTest {
  @Test
  void itGrowsFromAMinuteToAMonth() {
    assertThat(CopyEstimate.of(0)).contains("Allow a minute, or a minute if");
    assertThat(CopyEstimate.of(1_000_000_000)).contains("Allow 30 minutes, or 5 hours if");
    assertThat(CopyEstimate.of(150_000_000_000L)).contains("Allow 3 days, or 32 days if");
  }
}
