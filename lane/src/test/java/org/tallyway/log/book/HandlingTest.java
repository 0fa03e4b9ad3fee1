package org.tallyway.log.book;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallyway.log.ids.Placement;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;

class HandlingTest {
  private static final List<Origin> ORIGINS =
      List.of(Origin.NONE, Origin.OPERATOR, new Origin("engine", ""), new Origin("engine", "märz"));

  @Test
  void everyFormKeepsEachDecisionsOrigin() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      List<Handling> handlings = new ArrayList<>();
      for (int runs = random.nextInt(1, 6); runs > 0; runs--) {
        Origin origin = ORIGINS.get(random.nextInt(ORIGINS.size()));
        for (int left = random.nextInt(1, 9); left > 0; left--) {
          handlings.add(
              new Handling(
                  "bank-" + random.nextInt(3),
                  Hash.random(random),
                  Handling.Wish.values()[random.nextInt(3)],
                  random.nextBoolean(),
                  origin));
        }
      }
      var span = StoredHandlings.Span.ofBatch(seed, handlings, 1 + random.nextLong(1L << 42));
      assertThat(Decoder.parse(span.toBytes(), StoredHandlings.Span::decode)).isEqualTo(span);
      assertThat(Decoder.parse(Handling.all(handlings).toBytes(), Handling::decodeAll))
          .isEqualTo(handlings);
      assertThat(Decoder.parse(handlings.getLast().toBytes(), Handling::decode))
          .isEqualTo(handlings.getLast());
    }
  }

  @Test
  void aRunStoresItsOriginOnce() {
    assertThat(bytesOf(ORIGINS.getLast()) - bytesOf(Origin.NONE)).isEqualTo(13);
  }

  @Test
  void aReleasedSpanReadsWithNoOriginAndNoTime() {
    var first = new Placement(7, 1, 0);
    Wire released = out -> out.put(first).number(1).text("a").put(Hash.ZERO).u8(1);
    assertThat(Decoder.parse(released.toBytes(), StoredHandlings.Span::decode))
        .isEqualTo(
            StoredHandlings.Span.ofBatch(
                7, List.of(new Handling("a", Hash.ZERO, Handling.Wish.PAYOUT)), 99));
  }

  private static int bytesOf(Origin origin) {
    var handling = new Handling("a", Hash.ZERO, Handling.Wish.PAYOUT, true, origin);
    return Handling.list(Collections.nCopies(256, handling)).toBytes().length;
  }
}
