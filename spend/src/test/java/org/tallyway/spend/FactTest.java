package org.tallyway.spend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;

class FactTest {
  @Test
  void anySetOfSlotsIsReadBackAndTakesLittleMoreThanABitmap() {
    var dice = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      var offsets = new BitSet();
      for (int stretches = dice.nextInt(1 << dice.nextInt(10)); stretches > 0; stretches--) {
        int at = dice.nextInt(Run.SLOTS);
        offsets.flip(at, Math.min(Run.SLOTS, at + 1 + dice.nextInt(1 << dice.nextInt(11))));
      }
      var fact =
          new Fact(
              round,
              1_800_000_000_000L,
              new Run(3, round),
              offsets,
              Fact.Kind.EXECUTED,
              Fact.Detail.NONE);

      assertThat(Decoder.parse(fact.toBytes(), Fact::decode)).isEqualTo(fact);
      assertThat(fact.toBytes().length).isLessThan(155);
    }
  }

  @Test
  void aStretchBeyondItsRunIsRefused() {
    byte[] bytes = new Encoder().number(2).number(1000).number(25).toArray();

    assertThatThrownBy(() -> Offsets.decode(new Decoder(bytes)))
        .isInstanceOf(InvalidException.class);
  }
}
