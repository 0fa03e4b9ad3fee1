package org.tallyway.ledger.store;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The slots that a rollback may have made the shard forget: all in the windows that were reserved
 * when it resumed, except those that a person has freed since.
 */
public final class Bar {
  private static final byte[] FREED = {Wire.VERSION};

  private final KeyValue store;
  private final long[] windows = new long[Genesis.MAX_LANES];
  private final Set<SlotId> newlyFreed = new HashSet<>();

  /** While it is set, the store's freed slots are those of an earlier rollback. */
  private boolean newlyRaised;

  Bar(KeyValue store) {
    this.store = store;
    byte[] stored = store.get(Keys.BAR.first());
    if (stored != null) {
      widen(Decoder.parse(stored, in -> in.list(Genesis.MAX_LANES, Decoder::number)));
    }
  }

  public boolean covers(SlotId slot) {
    return predates(slot)
        && !newlyFreed.contains(slot)
        && (newlyRaised || store.get(keyOf(slot)) == null);
  }

  /** Whether the slot's window was reserved before the last resumption. */
  private boolean predates(SlotId slot) {
    return Windows.windowOf(slot.slot()) < windows[slot.lane()];
  }

  /** Over all lanes. */
  long windows() {
    return Arrays.stream(windows).sum();
  }

  /** How many windows of each lane it covers. */
  public List<Long> byLane() {
    return Arrays.stream(windows).boxed().toList();
  }

  public void free(SlotId slot) {
    newlyFreed.add(slot);
  }

  /** A slot that was freed before may have been paid since, so it is barred again. */
  void raise(List<Long> reservedWindows) {
    widen(reservedWindows);
    newlyFreed.clear();
    newlyRaised = true;
  }

  void writeTo(Batch batch) {
    if (newlyRaised) {
      var out = new Encoder().u8(Wire.VERSION);
      out.list(byLane(), Encoder::number);
      batch.put(Keys.BAR.first(), out.toArray());
      batch.deleteRange(Keys.FREED.first(), Keys.FREED.end());
      newlyRaised = false;
    }
    newlyFreed.forEach(slot -> batch.put(keyOf(slot), FREED));
    newlyFreed.clear();
  }

  private void widen(List<Long> reservedWindows) {
    for (int lane = 0; lane < reservedWindows.size(); lane++) {
      windows[lane] = Math.max(windows[lane], reservedWindows.get(lane));
    }
  }

  private static byte[] keyOf(SlotId slot) {
    return Keys.FREED.of(slot.lane(), slot.slot());
  }
}
