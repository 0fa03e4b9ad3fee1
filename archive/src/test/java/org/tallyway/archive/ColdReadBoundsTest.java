package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.testkit.SimulatedClock;

class ColdReadBoundsTest {
  private static final int CROWD = 40_000;

  private final PackedLane packed = new PackedLane(new SimulatedClock(), 1);

  @ParameterizedTest
  @EnumSource(names = {"RECEIPTS", "PUBLIC"})
  void aCrowdBeyondItsBoundIsRefusedAtOnceAndDelaysNoDemand(ColdRead kind) {
    for (int window = 0; window < 5; window++) {
      packed.lane.fill(200, 30);
      packed.lane.seal();
    }
    packed.pack();
    packed.dropLocalCopies();

    var crowd = Stream.generate(() -> read(kind)).limit(CROWD).toList();
    var demand = read(ColdRead.OWN);
    packed.clock.settle();
    assertThat(crowd.getLast()).isCompletedWithValue(Optional.empty());

    packed.clock.runFor(PackedLane.REQUEST.multipliedBy(2));
    assertThat(demand).isCompletedWithValueMatching(Optional::isPresent);
    assertThat(crowd.getFirst()).isCompletedWithValueMatching(Optional::isPresent);
  }

  private CompletableFuture<Optional<SlotProof>> read(ColdRead kind) {
    return kind.run(() -> packed.lane.archive.prove(prover -> prover.slot(0)), packed.loop);
  }
}
