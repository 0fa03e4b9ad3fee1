package org.tallyway.records;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * Those of one lane's rows that can open or settle an item, a record for each page, for {@link
 * OpenItems} to join. A payment that names nothing and never fails has none. It is never dropped.
 */
record LinkedRowTable(KeyValue store, int lane) {
  record LinkedRow(Brief decision, DatedOutcome after) implements Wire {
    static LinkedRow decode(Decoder in) {
      return new LinkedRow(Brief.decode(in), DatedOutcome.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.put(decision).put(after);
    }
  }

  record Page(long number, List<LinkedRow> rows) {}

  /** Picks them from the rows of one page. */
  final class Picker {
    private final List<LinkedRow> picked = new ArrayList<>();
    private final Set<Long> failedHere = new HashSet<>();

    void offer(LoggedDecision logged, DatedOutcome after, boolean hadEvent) {
      Decision decision = logged.decision();
      boolean always = decision.kind() == Kind.HOLD || decision.follows();
      if (!always && decision.kind().paysWorker() && Standing.hasLostAny(after)) {
        failedHere.add(logged.slot());
      } else if (!always && !(hadEvent && hasEverFailed(logged.slot()))) {
        return;
      }
      picked.add(new LinkedRow(Brief.of(lane, logged), after));
    }

    private boolean hasEverFailed(long slot) {
      return failedHere.contains(slot) || store.get(Table.FAILED_SLOTS.key(lane, slot)) != null;
    }

    /** The numbers must rise from page to page, from 1. */
    void writeTo(Batch batch, long number) {
      failedHere.forEach(slot -> batch.put(Table.FAILED_SLOTS.key(lane, slot), new byte[0]));
      if (!picked.isEmpty()) {
        batch.put(
            Table.LINKED_ROWS.key(lane, number),
            new Encoder().number(number).list(picked).toArray());
      }
    }
  }

  Optional<Page> after(long number) {
    List<Page> found = new ArrayList<>();
    store.scan(
        Table.LINKED_ROWS.key(lane, number + 1),
        Table.LINKED_ROWS.key(lane, Long.MAX_VALUE),
        (_, value) -> {
          var in = new Decoder(value);
          found.add(new Page(in.number(), in.list(value.length, LinkedRow::decode)));
          return false;
        });
    return found.stream().findFirst();
  }

  /** The number of the last page, or 0. */
  long last() {
    var found = new AtomicLong();
    store.scanBackward(
        Table.LINKED_ROWS.key(lane, 0),
        Table.LINKED_ROWS.key(lane, Long.MAX_VALUE),
        (_, value) -> {
          found.set(new Decoder(value).number());
          return false;
        });
    return found.get();
  }
}
