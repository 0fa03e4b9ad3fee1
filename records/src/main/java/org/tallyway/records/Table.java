package org.tallyway.records;

import java.util.concurrent.atomic.AtomicBoolean;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/** The kinds of record in the store. Every key begins with its lane, so a lane can be dropped. */
enum Table {
  /** Empty, and present for each lane that the index has heard of. It sorts before the others. */
  KNOWN('A'),
  PROGRESS('P'),
  BATCHES('B'),
  BATCH_STARTS('C'),
  FAILED_SLOTS('F'),
  FOLLOWERS('G'),
  SPANS('I'),
  LINKED('J'),
  LINKED_ROWS('K'),
  DECISIONS('D'),
  LOST_SLOTS('L'),
  MISSING_ROWS('M'),
  MISSING_DECISIONS('N'),
  OUTCOMES('O'),
  ROWS('R'),
  SUMS('S'),
  TERMS('T');

  /** In place of a lane, for what {@link OpenItems} makes of all lanes together. */
  static final int JOINED = 201;

  /** The same for release 0.5.0, whose rule differs. Each release joins the lanes' rows anew. */
  static final int JOINED_EARLIER = 200;

  private static final int LONGEST_KEY = 26;

  private final char prefix;

  Table(char prefix) {
    this.prefix = prefix;
  }

  Encoder key(int lane) {
    return new Encoder(LONGEST_KEY).u8(lane).u8(prefix);
  }

  byte[] key(int lane, long number) {
    return key(lane).i64(number).toArray();
  }

  /** That release may have read a lane again, so this one's join from before it goes too. */
  static void dropEarlierJoin(KeyValue store) {
    byte[] first = {(byte) JOINED_EARLIER};
    var isThere = new AtomicBoolean();
    store.scan(first, new byte[] {(byte) JOINED}, (_, _) -> isThere.getAndSet(true));
    if (isThere.get()) {
      store.write(new Batch().deleteRange(first, new byte[] {(byte) (JOINED + 1)}));
    }
  }

  static void dropLane(Batch batch, int lane) {
    batch.deleteRange(new byte[] {(byte) JOINED}, new byte[] {(byte) (JOINED + 1)});
    batch.deleteRange(KNOWN.key(lane, 1), new byte[] {(byte) (lane + 1)});
  }
}
