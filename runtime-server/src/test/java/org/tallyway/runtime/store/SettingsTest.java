package org.tallyway.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;

class SettingsTest {
  @Test
  void copiesMergeToTheSameInAnyOrderAndSurviveTheWire() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      List<Settings> changes = new ArrayList<>();
      for (int i = 0; i < 12; i++) {
        changes.add(
            Settings.of(
                    "key-" + random.nextInt(4),
                    random.nextInt(1, 4),
                    Bytes.wrap(new byte[] {(byte) random.nextInt()}))
                .withGroups(random.nextInt(3)));
      }
      Settings merged = changes.stream().reduce(Settings.NONE, Settings::with);
      Collections.shuffle(changes, random);

      assertThat(changes.stream().reduce(Settings.NONE, Settings::with)).isEqualTo(merged);
      assertThat(changes).allMatch(merged::covers);
      assertThat(merged.versionOf("key-0"))
          .isEqualTo(
              changes.stream().mapToLong(each -> each.versionOf("key-0")).max().orElseThrow());
      assertThat(Decoder.parse(merged.toBytes(), Settings::decode)).isEqualTo(merged);
    }
  }
}
