package org.tallyway.log.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Origin;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.MadeUpDecision;

class OfferTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anOfferIsReadBackAndADamagedOneIsReadOrRefused(long seed) {
    var random = new SplittableRandom(seed);
    for (int trial = 0; trial < 300; trial++) {
      int count = random.nextInt(4);
      var offer =
          new RelayedRounds.Offer(
              Call.Step.values()[random.nextInt(Call.Step.values().length)],
              new Origin("engine", random.nextBoolean() ? "" : "payday"),
              random.nextBoolean() ? Priority.INSTANT : Priority.BULK,
              random.nextBoolean(),
              random.nextInt(60_001),
              random.ints(count, 0, Admission.ROUND).boxed().toList(),
              random.longs(count, 1, 1L << 40).mapToObj(MadeUpDecision::of).toList());
      byte[] bytes = offer.toBytes();
      assertThat(Decoder.parse(bytes, RelayedRounds.Offer::decode)).isEqualTo(offer);

      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        var read = Decoder.parse(bytes, RelayedRounds.Offer::decode);
        assertThat(read.places()).hasSameSizeAs(read.rows());
      } catch (InvalidException refused) {
        assertThat(refused).hasMessageMatching(".+");
      }
    }
  }
}
