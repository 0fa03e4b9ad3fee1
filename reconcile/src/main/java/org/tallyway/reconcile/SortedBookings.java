package org.tallyway.reconcile;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/** A statement's bookings in slot order, kept in a store so that there may be any number. */
final class SortedBookings {
  private static final int BOOKINGS_IN_WRITE = 4096;
  static final int SLOT_KEY_BYTES = 1 + Long.BYTES;

  private final KeyValue store;
  private final byte part;
  private Batch unwritten = new Batch();
  private long count;

  /**
   * @param part tells it from others in the same store
   */
  SortedBookings(KeyValue store, int part) {
    this.store = store;
    this.part = (byte) part;
  }

  void add(SlotId slot, Booking booking) {
    byte[] key =
        ByteBuffer.allocate(1 + SLOT_KEY_BYTES + 2 * Long.BYTES)
            .put(start(slot))
            .putLong(booking.line())
            .putLong(count)
            .array();
    unwritten.put(key, booking.toBytes());
    if (++count % BOOKINGS_IN_WRITE == 0) {
      write();
    }
  }

  /** Visits those of one slot in the statement's order. */
  void forEach(BiConsumer<SlotId, Booking> visitor) {
    write();
    store.scan(
        new byte[] {part},
        new byte[] {part, Byte.MAX_VALUE},
        (key, value) -> {
          visitor.accept(
              slot(Arrays.copyOfRange(key, 1, key.length)), Decoder.parse(value, Booking::decode));
          return true;
        });
  }

  boolean has(SlotId slot) {
    if (!unwritten.changes().isEmpty()) {
      write();
    }
    var found = new AtomicBoolean();
    store.scan(start(slot), start(slot.next()), (_, _) -> found.getAndSet(true));
    return found.get();
  }

  private void write() {
    store.write(unwritten);
    unwritten = new Batch();
  }

  private byte[] start(SlotId slot) {
    return ByteBuffer.allocate(1 + SLOT_KEY_BYTES).put(part).put(key(slot)).array();
  }

  static SlotId slot(byte[] key) {
    return new SlotId(key[0], ByteBuffer.wrap(key).getLong(1));
  }

  /** Sorts as the slots do. */
  static byte[] key(SlotId slot) {
    return ByteBuffer.allocate(SLOT_KEY_BYTES).put((byte) slot.lane()).putLong(slot.slot()).array();
  }
}
