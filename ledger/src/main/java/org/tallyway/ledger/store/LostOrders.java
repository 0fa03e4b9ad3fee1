package org.tallyway.ledger.store;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.tallyway.ledgerapi.Keeping.Page;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * What a shard has of the orders that rollbacks took: the links that a watch has given back, until
 * the resumption replays them, and the windows for which some never came back.
 */
public final class LostOrders {
  private List<Long> windows = List.of();
  private Page staged = Page.NONE;
  private boolean changed;

  LostOrders(KeyValue store) {
    byte[] stored = store.get(Keys.LOST_ORDERS.first());
    if (stored != null) {
      var _ = Decoder.parse(stored, this::read);
    }
  }

  /** Whether somebody may have been told that this slot is cancelled or parked, unknown to it. */
  public boolean mayConcern(SlotId slot) {
    return slot.lane() < windows.size() && Windows.windowOf(slot.slot()) < windows.get(slot.lane());
  }

  /** For each lane, how many windows that is so of. */
  public List<Long> windows() {
    return windows;
  }

  void widen(List<Long> more) {
    List<Long> before = windows;
    windows =
        IntStream.range(0, Math.max(before.size(), more.size()))
            .mapToObj(lane -> Math.max(countOf(lane, before), countOf(lane, more)))
            .toList();
    changed = true;
  }

  private static long countOf(int lane, List<Long> counts) {
    return lane < counts.size() ? counts.get(lane) : 0;
  }

  /** A page that does not follow the last is the first of another attempt to resume. */
  public void stage(Page page) {
    if (staged.links().isEmpty() || page.after() != staged.after() + staged.links().size()) {
      staged = new Page(page.after(), new ArrayList<Bytes>());
    }
    staged.links().addAll(page.links());
    changed = true;
  }

  public Page takeStaged() {
    Page all = staged;
    staged = Page.NONE;
    changed = true;
    return all;
  }

  void writeTo(Batch batch) {
    if (changed) {
      Wire both = out -> out.list(windows, Encoder::number).put(staged);
      batch.put(Keys.LOST_ORDERS.first(), both.toBytes());
      changed = false;
    }
  }

  private LostOrders read(Decoder in) {
    windows = in.list(Genesis.MAX_LANES, Decoder::number);
    stage(Page.decode(in));
    changed = false;
    return this;
  }
}
