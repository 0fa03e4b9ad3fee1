package org.tallyway.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KernelTimesTest {
  @Test
  void idleTimeAndWaitsForTheDiskAreNeitherWorkedNorWithheld() {
    assertThat(KernelTimes.parse("cpu  1 20 300 4000 50000 600000 7000000 80000000 9 9"))
        .isEqualTo(new Loop.MachineTime(7_600_321, 80_000_000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "cpu 1 2 3 4", "cpu 1 2 3 4 5 6 7 many"})
  void aKernelThatDoesNotSayShowsNoStarvation(String line) {
    assertThat(KernelTimes.parse(line)).isEqualTo(new Loop.MachineTime(0, 0));
  }
}
