package org.tallyway.log.book;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.tallyway.log.ids.Placement;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * Each decision's {@link Handling}, with a record for each signed batch until it is packed. Any
 * thread may read.
 */
public final class StoredHandlings {
  /**
   * The handlings of consecutive slots in one batch.
   *
   * @param first where the first of them sits
   * @param loggedAtMs by the calendar of the lane's leader; 0 for the decisions of older releases
   */
  public record Span(Placement first, List<Handling> handlings, long loggedAtMs) implements Wire {
    static Span decode(Decoder in) {
      return new Span(
          Placement.decode(in),
          Handling.decodeList(in, BatchHeader.MAX_COUNT),
          in.remaining() == 0 ? 0 : in.number());
    }

    /** Replicas pack the same bytes, so a command of an older release gets no time here either. */
    static Span ofBatch(long firstSlot, List<Handling> handlings, long utcMs) {
      boolean old = handlings.isEmpty() || handlings.getFirst().origin().equals(Origin.NONE);
      return new Span(new Placement(firstSlot, handlings.size(), 0), handlings, old ? 0 : utcMs);
    }

    @Override
    public void encode(Encoder out) {
      out.put(first).put(Handling.list(handlings)).number(loggedAtMs);
    }

    public boolean holds(long slot) {
      return slot >= first.slot() && slot <= lastSlot();
    }

    public Handling handling(long slot) {
      return handlings.get((int) (slot - first.slot()));
    }

    public Placement placement(long slot) {
      return new Placement(
          first.batchStart(), first.batchSize(), (int) (slot - first.batchStart()));
    }

    long lastSlot() {
      return first.slot() + handlings.size() - 1;
    }
  }

  private final KeyValue store;

  private final PackedHandlings packed;

  public StoredHandlings(KeyValue store, PackedHandlings packed) {
    this.packed = packed;
    this.store = store;
  }

  /**
   * Empty for a decision of release 0.1.0 that nobody has asked the log to pay.
   *
   * @throws BeingFetched if it is in an object that this node's disk lacks
   */
  public Optional<Span> around(long slot) {
    return unpacked(store, slot)
        .or(() -> BlockStub.around(store, slot).map(stub -> packed.around(stub, slot)));
  }

  /**
   * The next batches that end at a slot or after it, with about {@code decisions} in them, or none
   * at the end. It leaves out all that release 0.1.0 logged.
   *
   * @throws BeingFetched as for {@link #around}
   */
  public List<Span> from(long slot, int decisions) {
    List<Span> found = new ArrayList<>();
    var left = new AtomicInteger(decisions);
    Keys.HANDLINGS.scan(
        store,
        slot,
        (_, value) -> {
          found.add(Decoder.parse(value, Span::decode));
          return left.addAndGet(-found.getLast().handlings().size()) > 0;
        });
    // Whatever is packed comes before them, and may have been packed just now.
    return BlockStub.from(store, slot)
        .map(stub -> packed.spans(stub).stream().filter(span -> span.lastSlot() >= slot).toList())
        .orElse(found);
  }

  /** As {@link #around} for the bank alone, which needs no object. */
  static Optional<String> bankOf(KeyValue store, long slot) {
    return unpacked(store, slot)
        .map(span -> span.handling(slot).bank())
        .or(() -> BlockStub.around(store, slot).map(stub -> stub.bankOf(slot)));
  }

  /** Ask this first: a record goes only as its stub comes. */
  static Optional<Span> unpacked(KeyValue store, long slot) {
    return among(Keys.HANDLINGS, store, slot).or(() -> among(Keys.LATE_HANDLINGS, store, slot));
  }

  private static Optional<Span> among(Keys kind, KeyValue store, long slot) {
    var found = new ArrayList<Span>(1);
    kind.scan(
        store,
        slot,
        slot + BatchHeader.MAX_COUNT,
        (_, value) -> !found.add(Decoder.parse(value, Span::decode)));
    return found.stream().filter(span -> span.holds(slot)).findFirst();
  }

  /** It may lie among slots that are being packed, so it is kept apart. */
  static void putLate(Batch write, Span span) {
    write.put(Keys.LATE_HANDLINGS.of(span.lastSlot()), span.toBytes());
  }

  static void put(Batch write, Span span) {
    write.put(Keys.HANDLINGS.of(span.lastSlot()), span.toBytes());
  }
}
