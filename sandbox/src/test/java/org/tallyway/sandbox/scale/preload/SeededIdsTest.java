package org.tallyway.sandbox.scale.preload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;

class SeededIdsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 32})
  void eachLanesIdsBelongToItAndHaveOneLength(int lanes) {
    ToIntFunction<Hash> laneOf = hash -> Math.floorMod(hash.w3(), lanes);
    for (int lane = 0; lane < lanes; lane++) {
      List<String> ids =
          LongStream.range(0, 200).mapToObj(new SeededIds(lane, lanes, laneOf)::id).toList();

      assertThat(ids).doesNotHaveDuplicates();
      assertThat(ids.stream().map(String::length).distinct()).hasSize(1);
      assertThat(ids.stream().map(Decision::hashOfId).map(laneOf::applyAsInt)).containsOnly(lane);
    }
  }
}
