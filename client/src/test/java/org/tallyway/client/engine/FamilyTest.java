package org.tallyway.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FamilyTest {
  private final Family family = new Family(List.of(3, 5, 9));

  @Test
  void aRepeatWaitsForAnEarlierItemAndThenLeavesWithIt() {
    family.ready(9);
    family.ready(5);
    assertThat(family.take(10)).isEmpty();

    family.ready(3);
    assertThat(family.take(10)).containsExactly(3, 5, 9);
  }

  @Test
  void orLeavesOnceThatHasEnded() {
    family.ready(9);
    family.ended(5);
    assertThat(family.take(10)).isEmpty();

    family.ended(3);
    assertThat(family.take(10)).containsExactly(9);
  }
}
