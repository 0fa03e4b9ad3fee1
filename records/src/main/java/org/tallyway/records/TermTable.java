package org.tallyway.records;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * One lane's slots by term and time. Keys are grouped in epochs of 25 days, so that new ones are
 * never merged with old ones, and old ones can be dropped as a range.
 */
record TermTable(KeyValue store, int lane) {
  private static final int EPOCH_BITS = 31;
  private static final byte[] NOTHING = {};

  List<byte[]> keysOf(List<LoggedDecision> decisions) {
    List<byte[]> keys = new ArrayList<>();
    for (LoggedDecision logged : decisions) {
      for (Term term : Term.allOf(logged)) {
        keys.add(key(term.fingerprint(), logged.loggedAtMs(), logged.slot()));
      }
    }
    // In order, each insertion finds most of its path in the processor's cache.
    keys.sort(Arrays::compareUnsigned);
    return keys;
  }

  void add(Batch batch, Term term, LoggedDecision logged) {
    batch.put(key(term.fingerprint(), logged.loggedAtMs(), logged.slot()), NOTHING);
  }

  void add(Batch batch, List<byte[]> keys) {
    keys.forEach(key -> batch.put(key, NOTHING));
  }

  /**
   * Visits the decisions that may have the term, from below a key back to a time, while the visitor
   * returns true.
   */
  void scanBack(Term term, RowKey below, long fromMs, Predicate<RowKey> visitor) {
    long fingerprint = term.fingerprint();
    RowKey end = below.ceilingIn(lane);
    var goOn = new AtomicBoolean(true);
    for (long epoch = lastEpochUpTo(end.atMs() >> EPOCH_BITS);
        goOn.get() && epoch >= fromMs >> EPOCH_BITS;
        epoch = lastEpochUpTo(epoch - 1)) {
      long firstMs = epoch << EPOCH_BITS;
      long lastMs = firstMs + Integer.MAX_VALUE;
      byte[] from = key(fingerprint, Math.max(firstMs, fromMs), 0);
      byte[] to =
          end.atMs() > lastMs
              ? key(fingerprint, lastMs, Long.MAX_VALUE)
              : key(fingerprint, end.atMs(), end.number());
      if (Arrays.compareUnsigned(from, to) < 0) {
        store.scanBackward(
            from,
            to,
            (key, _) -> {
              var tail = ByteBuffer.wrap(key).position(key.length - Integer.BYTES - Long.BYTES);
              goOn.set(
                  visitor.test(new RowKey(firstMs + tail.getInt(), lane, false, tail.getLong())));
              return goOn.get();
            });
      }
    }
  }

  void dropBefore(Batch batch, long utcMs) {
    batch.deleteRange(start(0).toArray(), start(utcMs >> EPOCH_BITS).toArray());
  }

  /** Gives -1 if no such epoch has a key. */
  private long lastEpochUpTo(long epoch) {
    var found = new AtomicLong(-1);
    store.scanBackward(
        start(0).toArray(),
        start(epoch + 1).toArray(),
        (key, _) -> {
          found.set(ByteBuffer.wrap(key).getInt(Table.TERMS.key(lane).size()));
          return false;
        });
    return found.get();
  }

  private byte[] key(long fingerprint, long utcMs, long slot) {
    return start(utcMs >> EPOCH_BITS)
        .i64(fingerprint)
        .i32((int) utcMs & Integer.MAX_VALUE)
        .i64(slot)
        .toArray();
  }

  private Encoder start(long epoch) {
    return Table.TERMS.key(lane).i32((int) epoch);
  }
}
