package org.tallyway.protocol.window;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.Model;
import org.tallyway.protocol.ModelLane;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;

class WindowProofTest {
  @Test
  void freeVoidsGiveTheSameRootAsAMillionRealOnes() {
    Frontier used = Frontier.EMPTY;
    for (int i = 0; i < 11; i++) {
      used = used.with(Merkle.leaf(new byte[] {1, (byte) i}));
    }
    Frontier whole = used;
    Hash voidLeaf = Merkle.leaf(Windows.VOID_LEAF.array());
    while (whole.size() < Windows.SIZE) {
      whole = whole.with(voidLeaf);
    }
    assertThat(Windows.root(used)).isEqualTo(whole.root());
    assertThat(Windows.root(whole)).isEqualTo(whole.root());
    assertThat(Windows.root(Frontier.EMPTY)).isEqualTo(Windows.voidSubtree(Windows.BITS));
  }

  @Property(tries = 200, seed = "1")
  void anySetOfSlotsProvesTogetherAndApart(@ForAll long seed) {
    Model model = new Model(seed);
    ModelLane lane = model.lane(0);
    int used = model.random.nextInt(70);
    IntStream.range(0, used)
        .forEach(i -> lane.openLeaves.add(Bytes.wrap(new byte[] {1, (byte) i})));
    WindowRecord sealed = lane.seal();
    long[] slots =
        LongStream.concat(
                model.random.longs(1 + model.random.nextInt(8), 0, used + 5),
                model.random.longs(model.random.nextInt(2), 0, Windows.SIZE))
            .distinct()
            .sorted()
            .toArray();

    WindowProof proof = Decoder.parse(lane.prove(slots).toBytes(), WindowProof::decode);
    proof.check(sealed);
    assertThat(proof.split(used))
        .isEqualTo(Arrays.stream(slots).mapToObj(slot -> lane.prove(slot)).toList());
    assertThat(WindowProof.merge(proof.split(used).reversed(), used)).isEqualTo(proof);
    for (WindowProof.Placed placed : proof.leaves()) {
      assertThat(
              Merkle.rootFromPath(
                  Merkle.leaf(placed.leaf().array()),
                  placed.index(),
                  Windows.SIZE,
                  proof.fullPath(placed.index(), used)))
          .isEqualTo(sealed.root());
    }
  }

  @Test
  void noLeafCanBeShownInTheVoidTail() {
    ModelLane lane = new Model(1).lane(0);
    Bytes leaf = lane.issue("A").leafBytes();
    WindowRecord sealed = lane.seal();
    WindowProof smuggled =
        new WindowProof(List.of(new WindowProof.Placed(5, leaf)), lane.prove(5).hashes());
    assertThatThrownBy(() -> smuggled.check(sealed)).hasMessageContaining("unused slot");
  }
}
