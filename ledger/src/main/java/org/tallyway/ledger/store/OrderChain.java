package org.tallyway.ledger.store;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import org.tallyway.ledger.store.OrderLink.Head;
import org.tallyway.ledger.store.OrderResult.Change;
import org.tallyway.ledgerapi.Keeping;
import org.tallyway.ledgerapi.Keeping.Page;
import org.tallyway.ledgerapi.Keeping.Place;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/**
 * The results of a shard's orders, for ever, in links that each name the one before. The watches
 * keep a copy, and the board keeps its head (journal/witnesses-keep-the-orders.md).
 */
public final class OrderChain {
  /** {@code index} is as in {@link OrderLink#made}. */
  private record Stored(long index, Bytes link) implements Wire {
    static Stored decode(Decoder in) {
      return new Stored(in.number(), in.bytes(in.remaining()));
    }

    @Override
    public void encode(Encoder out) {
      out.number(index).bytes(link);
    }
  }

  private final KeyValue store;
  private final History history;
  private final Map<Long, Stored> unwritten = new TreeMap<>();
  private final List<OrderResult> results = new ArrayList<>();
  private final Map<Change, SortedSet<SlotId>> changes = new EnumMap<>(Change.class);
  private Head head = Head.NONE;
  private long copied;

  OrderChain(KeyValue store, History history) {
    this.store = store;
    this.history = history;
    byte[] stored = store.get(Keys.ORDERS_HEAD.first());
    if (stored != null) {
      head = Decoder.parse(stored, Head::decode);
    }
    byte[] count = store.get(Keys.ORDERS_COPIED.first());
    copied = count == null ? 0 : LedgerWire.NUMBER.decode(count);
  }

  public Head head() {
    return head;
  }

  public long count() {
    return head.last().number();
  }

  /** How many links a leader has seen a watch hold, so that its successor need not see that too. */
  public long copied() {
    return copied;
  }

  public void noteCopied(long links) {
    copied = Math.clamp(links, copied, count());
  }

  /** It takes a command of its own, so that an older release's entries add no link anywhere. */
  public void begin() {
    if (count() == 0) {
      results.add(new OrderResult.Begun());
    }
  }

  /** Notes a result of the command that is being applied. */
  void add(OrderResult result) {
    if (count() > 0) {
      results.add(result);
    }
  }

  void add(Change change, SlotId slot) {
    if (count() > 0) {
      changes.computeIfAbsent(change, _ -> new TreeSet<>()).add(slot);
    }
  }

  /** Notes that slots join a set, or leave it. A command's last word on a slot counts. */
  BiConsumer<SlotId, Boolean> noting(Change joined, Change left) {
    return (slot, joins) -> {
      changes.computeIfPresent(
          joins ? left : joined,
          (_, slots) -> slots.remove(slot) && slots.isEmpty() ? null : slots);
      add(joins ? joined : left, slot);
    };
  }

  /** Makes a link of the results since the last, if there are any. */
  public void link(OrderLink.Cipher cipher) {
    if (results.isEmpty() && changes.isEmpty()) {
      return;
    }
    changes.forEach(
        (change, slots) -> results.add(new OrderResult.SlotsChanged(change, List.copyOf(slots))));
    long index = history.nextIndex();
    OrderLink link = cipher.make(head, history.markAt(index), List.copyOf(results));
    head = link.head();
    unwritten.put(count(), new Stored(index, link.encrypted()));
    results.clear();
    changes.clear();
  }

  public boolean has(Place place) {
    if (place.number() == 0 || place.number() >= count()) {
      return place.equals(Place.START) || place.equals(head.last());
    }
    return place.equals(Place.of(place.number(), stored(place.number()).link()));
  }

  /**
   * Shows each slot that a link cancels which no watch is known to have, with that link's index.
   */
  public void forEachUncopiedCancellation(
      OrderLink.Cipher cipher, ObjLongConsumer<SlotId> visitor) {
    // None is known to be copied until the upgrade is finished, and all count as if they were.
    for (long number = copied + 1; copied > 0 && number <= count(); number++) {
      Stored stored = stored(number);
      for (OrderResult result : cipher.open(number, stored.link()).results()) {
        if (result instanceof OrderResult.SlotsChanged(var change, var slots)
            && change == Change.CANCELLED) {
          slots.forEach(slot -> visitor.accept(slot, stored.index()));
        }
      }
    }
  }

  /** The first index at which a mark lies past the link with this number. */
  public long indexOf(long number) {
    return stored(number).index();
  }

  /** The next links, of those that a mark with this index lies past. */
  public Page after(long number, long index) {
    var links = new ArrayList<Bytes>();
    for (long next = number + 1, bytes = 0; next <= count() && bytes < Keeping.PAGE_BYTES; next++) {
      Stored stored = stored(next);
      if (stored.index() > index) {
        break;
      }
      links.add(stored.link());
      bytes += stored.link().length();
    }
    return new Page(number, links);
  }

  private Stored stored(long number) {
    Stored fresh = unwritten.get(number);
    if (fresh != null) {
      return fresh;
    }
    byte[] bytes = store.get(Keys.ORDER_LINK.of(0, number));
    if (bytes == null) {
      throw new DamagedException("a link of the chain of orders is missing");
    }
    return Decoder.parse(bytes, Stored::decode);
  }

  void writeTo(Batch batch) {
    if (copied > 0) {
      batch.put(Keys.ORDERS_COPIED.first(), LedgerWire.NUMBER.encode(copied));
    }
    if (!unwritten.isEmpty()) {
      unwritten.forEach((number, link) -> batch.put(Keys.ORDER_LINK.of(0, number), link.toBytes()));
      batch.put(Keys.ORDERS_HEAD.first(), head.toBytes());
      unwritten.clear();
    }
  }
}
