package org.tallyway.records;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The last event of each of one lane's slots. It names nobody and is never dropped, since a return
 * may come after its payout has been. Each piece of work makes its own, which keeps what it has
 * read.
 */
final class OutcomeTable {
  private static final int SLOTS = 64;

  private final KeyValue store;
  private final int lane;
  private final Map<Long, DatedOutcome[]> blocks = new HashMap<>();

  OutcomeTable(KeyValue store, int lane) {
    this.store = store;
    this.lane = lane;
  }

  /** {@link DatedOutcome#NONE} if it has had no event. */
  DatedOutcome get(long slot) {
    return blockOf(slot)[(int) (slot % SLOTS)];
  }

  PaymentOutcome outcomeOf(long slot) {
    DatedOutcome last = get(slot);
    return last.equals(DatedOutcome.NONE) ? PaymentOutcome.NOT_SENT : last.outcome();
  }

  void set(long slot, DatedOutcome outcome) {
    blockOf(slot)[(int) (slot % SLOTS)] = outcome;
  }

  /** Each outcome in a block is written once, where it first occurs. */
  void writeTo(Batch batch) {
    blocks.forEach(
        (number, block) -> {
          var out = new Encoder();
          List<DatedOutcome> seen = new ArrayList<>();
          for (DatedOutcome outcome : block) {
            int known = seen.indexOf(outcome);
            if (known >= 0) {
              out.u8(known);
            } else {
              out.u8(seen.size()).put(outcome);
              seen.add(outcome);
            }
          }
          batch.put(Table.OUTCOMES.key(lane, number), out.toArray());
        });
  }

  private DatedOutcome[] blockOf(long slot) {
    return blocks.computeIfAbsent(slot / SLOTS, this::read);
  }

  private DatedOutcome[] read(long number) {
    var block = new DatedOutcome[SLOTS];
    byte[] stored = store.get(Table.OUTCOMES.key(lane, number));
    if (stored == null) {
      Arrays.fill(block, DatedOutcome.NONE);
      return block;
    }
    var in = new Decoder(stored);
    List<DatedOutcome> seen = new ArrayList<>();
    for (int at = 0; at < SLOTS; at++) {
      int known = in.u8();
      if (known == seen.size()) {
        seen.add(DatedOutcome.decode(in));
      }
      block[at] = seen.get(known);
    }
    return block;
  }
}
