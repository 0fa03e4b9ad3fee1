package org.tallyway.log.book;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.log.ids.Placement;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.testkit.MemoryKeyValue;

class BlockStubTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 20, 300})
  void aStubKnowsTheBankOfEachOfItsSlotsAndHoldsNoOther(int banks) {
    var random = new SplittableRandom(banks);
    List<StoredHandlings.Span> spans = new ArrayList<>();
    for (long slot = 5;
        spans.size() < 100;
        slot = spans.getLast().lastSlot() + random.nextInt(1, 3)) {
      List<Handling> handlings =
          random
              .ints(random.nextInt(1, 20), 0, banks)
              .mapToObj(bank -> new Handling("bank-" + bank, Hash.ZERO, Handling.Wish.PAYOUT))
              .toList();
      spans.add(new StoredHandlings.Span(new Placement(slot, handlings.size(), 0), handlings, 0));
    }
    BlockStub stub = BlockStub.of(spans, 0, 1).apply(ObjectId.of("any", new byte[1]));
    var index = new MemoryKeyValue();
    index.write(new Batch().put(Keys.PACKED_HANDLINGS.of(stub.lastSlot()), stub.toBytes()));

    for (long slot : LongStream.range(0, stub.lastSlot() + 5).toArray()) {
      assertThat(StoredHandlings.bankOf(index, slot))
          .isEqualTo(
              spans.stream()
                  .filter(span -> span.holds(slot))
                  .findAny()
                  .map(span -> span.handling(slot).bank()));
    }
  }
}
