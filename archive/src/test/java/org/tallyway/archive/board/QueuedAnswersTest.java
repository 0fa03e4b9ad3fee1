package org.tallyway.archive.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.crypto.Hash;

class QueuedAnswersTest {
  private final QueuedAnswers queued = new QueuedAnswers();

  @Test
  void whileTheBoardTakesAnswersOnlyNewDemandsAreAnswered() {
    assertThat(answeredInPassOver(0, 1000)).isEqualTo(1000);
    assertThat(answeredInPassOver(200, 1100)).isEqualTo(100);
    assertThat(answeredInPassOver(400, 1100)).isZero();
  }

  @Test
  void allAreSentAgainOnceTheOldestHasStayedForAPass() {
    assertThat(answeredInPassOver(0, 1000)).isEqualTo(1000);
    assertThat(answeredInPassOver(200, 1000)).isZero();
    assertThat(answeredInPassOver(200, 1000)).isEqualTo(800);
  }

  @Test
  void aBoardThatTakesOnlyTheOldestGetsTheOthersAgain() {
    assertThat(IntStream.range(0, 7).map(pass -> answeredInPassOver(pass, 1000)))
        .containsExactly(1000, 0, 0, 0, 0, 0, 994);
  }

  @Test
  void withFewOpenEachPassAnswersAll() {
    assertThat(answeredInPassOver(0, 50)).isEqualTo(50);
    assertThat(answeredInPassOver(10, 50)).isEqualTo(40);
  }

  private int answeredInPassOver(int first, int end) {
    queued.beginPass(end - first);
    int answered = 0;
    for (int number = first; number < end; number++) {
      var demand = new Hash(number, 0, 0, 0);
      if (!queued.skips(demand)) {
        queued.sent(demand);
        answered++;
      }
    }
    return answered;
  }
}
