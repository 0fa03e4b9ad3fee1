package org.tallyway.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.control.Freeze;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.Settings;

class FreezesTest {
  @Test
  void timeUnderSeveralFreezesCountsOnce() {
    Freezes all =
        Freezes.of(freeze("a", "east", 100).liftedAt(200))
            .with(Freezes.of(freeze("b", "", 150).liftedAt(300)))
            .with(Freezes.of(freeze("c", "west", 900)));

    assertThat(all.frozenMs("east", 0, 1000, Freeze::liftedAtMs)).isEqualTo(200);
    assertThat(all.frozenMs("east", 250, 1000, Freeze::liftedAtMs)).isEqualTo(50);
    assertThat(all.frozenMs("west", 0, 1000, Freeze::liftedAtMs)).isEqualTo(250);
    assertThat(all.stop("east")).isFalse();
    assertThat(all.stop("west")).isTrue();
  }

  @Test
  void anOldCopyDoesNotBringALiftedFreezeBack() {
    Freeze freeze = freeze("a", "", 100);
    assertThat(Freezes.of(freeze.liftedAt(0)).with(Freezes.of(freeze)).standing()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void copiesOfAnyAgeMergeInAnyOrderToTheFreezesThatWereNeverLifted(long seed) {
    var random = new Random(seed);
    Freezes[] nodes = {Freezes.NONE, Freezes.NONE};
    var copies = new ArrayList<Freezes>();
    var neverLifted = new ArrayList<Freeze>();
    for (int round = 0; round < 8; round++) {
      int node = random.nextInt(nodes.length);
      Freeze one = freeze("standing-" + round, "", round * 10_000L);
      nodes[node] = nodes[node].with(nodes[node].newsOf(one));
      copies.add(nodes[node]);
      if (random.nextInt(4) == 0) {
        neverLifted.add(one);
      } else {
        nodes[node] = nodes[node].with(nodes[node].newsOf(one.liftedAt(0)));
      }
      nodes[node] = nodes[node].with(lifted(one.atMs() + 2, 2 * Settings.ENDED_KEPT));
      copies.add(nodes[node]);
      if (random.nextBoolean()) {
        nodes[1 - node] = nodes[1 - node].with(nodes[node]);
      }
    }
    Collections.shuffle(copies, random);

    Freezes all =
        copies.stream()
            .map(copy -> Decoder.parse(copy.toBytes(), Freezes::decode))
            .reduce(Freezes.NONE, Freezes::with);

    assertThat(all.standing()).isEqualTo(neverLifted);
    assertThat(copies).allMatch(all::covers);
    assertThat(all.find("lifted-2")).as("one that is struck off").isEmpty();
    assertThat(all.isLifted("lifted-2")).isTrue();
  }

  private static Freezes lifted(long fromMs, int count) {
    return count == 1
        ? Freezes.of(freeze("lifted-" + fromMs, "", fromMs).liftedAt(0))
        : lifted(fromMs, count / 2).with(lifted(fromMs + count / 2, count - count / 2));
  }

  private static Freeze freeze(String id, String bank, long atMs) {
    return new Freeze(id, bank, "why", "ann", atMs, 0);
  }
}
