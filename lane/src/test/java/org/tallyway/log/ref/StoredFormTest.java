package org.tallyway.log.ref;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.Bytes;

/** The stored form of {@link Reservations}. */
class StoredFormTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void theyAreReadWithoutTheEntry(int seed) {
    var random = new Random(seed);
    var whole =
        new Decision("wage", "worker", Kind.PAY, 100, "EUR", "bank", "ACCOUNT", "why", "Ann", null);
    var kept =
        new Reservations(
            parts(random),
            Optional.of(Reservations.outlineOf(whole)).filter(_ -> random.nextBoolean()),
            random.nextBoolean());
    Hash slotsKey = Hash.random(random);

    Bytes stored = kept.encrypt(slotsKey);

    assertThat(Reservations.decrypt(stored, slotsKey, Optional.empty()))
        .isEqualTo(new Reservations.Stored(kept, true));
    assertThat(new String(kept.toBytes(), StandardCharsets.ISO_8859_1))
        .doesNotContain("worker", "ACCOUNT", "Ann");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void thoseOfAnEarlierReleaseNeedTheEntryOrCountAsUnknown(int seed) {
    var random = new Random(seed);
    List<ReservedPart> parts = parts(random);
    Hash bodysKey = Hash.random(random);
    Hash slotsKey = Hash.random(random);
    Bytes stored =
        new RefCipher(bodysKey)
            .encrypt(
                out -> {
                  out.list(parts, (to, part) -> part.encodeBare(to)).bool(true);
                  parts.forEach(part -> out.number(part.heldMinor()));
                });

    assertThat(Reservations.decrypt(stored, slotsKey, Optional.of(bodysKey)).reservations())
        .isEqualTo(new Reservations(parts, Optional.empty(), false));
    assertThat(Reservations.decrypt(stored, slotsKey, Optional.empty()).reservations())
        .isEqualTo(Reservations.UNKNOWN);
  }

  private static List<ReservedPart> parts(Random random) {
    return IntStream.range(0, random.nextInt(20))
        .mapToObj(
            i ->
                new ReservedPart(
                    "id-" + i, random.nextInt(1000), random.nextInt(1 << 30), random.nextInt(3)))
        .toList();
  }
}
