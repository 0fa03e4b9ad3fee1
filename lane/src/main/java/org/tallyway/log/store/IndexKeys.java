package org.tallyway.log.store;

import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;

/** The records that a lane's store keeps for itself in the id index. */
public final class IndexKeys {
  /** Holds the next slot as of the index's last flush. */
  static final byte[] FLUSHED = {'f'};

  private static final int WINDOW_PREFIX = 'w';

  private IndexKeys() {}

  static byte[] window(long window) {
    return new Encoder().u8(WINDOW_PREFIX).i64(window).toArray();
  }

  /** Adds to a write that the index has everything below a slot. */
  public static Batch flushed(Batch write, long nextSlot) {
    return write.put(FLUSHED, new Encoder().i64(nextSlot).toArray());
  }

  public static Batch reservation(ReservedWindow window) {
    return new Batch().put(window(window.window()), window.toBytes());
  }
}
