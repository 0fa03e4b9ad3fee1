package org.tallyway.log.book;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.log.book.BatchCounts.Unsent;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * What the book keeps of each named batch: its counts, which pages have its unsent payouts, and its
 * record once it has ended. So nothing about a batch takes a pass over its rows. Any thread may
 * read.
 */
public final class BatchIndex {
  private static final int ENDED = 0;
  private static final int COUNTS = 1;

  /** Empty, and present while any of the batch is not sent. */
  private static final int UNFINISHED = 2;

  /** The same by page, with one kind for each {@link Unsent}. */
  private static final int PAGES = 3;

  private static final byte[] NOTHING = {};

  private final KeyValue store;

  BatchIndex(KeyValue store) {
    this.store = store;
  }

  /** Empty unless it was approved or cancelled. */
  public Optional<BatchRecord> ended(String name) {
    return Optional.ofNullable(store.get(key(ENDED, name).toArray()))
        .map(stored -> Decoder.parse(stored, BatchRecord::decode));
  }

  public boolean is(String name, BatchStanding.Phase ending) {
    return ended(name).filter(batch -> batch.standing().phase() == ending).isPresent();
  }

  public BatchCounts counts(String name) {
    byte[] stored = store.get(key(COUNTS, name).toArray());
    return stored == null ? new BatchCounts() : Decoder.parse(stored, BatchCounts::decode);
  }

  /** Those that have ended, and have payouts that are not sent. */
  public List<BatchRecord> unfinished() {
    List<String> names = new ArrayList<>();
    byte[] first = key(UNFINISHED).toArray();
    store.scan(
        first,
        key(UNFINISHED + 1).toArray(),
        (key, _) -> names.add(new Decoder(key).at(first.length).text(key.length)));
    return names.stream().flatMap(name -> ended(name).stream()).toList();
  }

  List<Long> pages(String name, Unsent part, long from, int limit) {
    List<Long> pages = new ArrayList<>();
    store.scan(
        key(name, part, from),
        key(name, part, Long.MAX_VALUE),
        (key, _) ->
            pages.add(new Decoder(key).at(key.length - Long.BYTES).i64()) && pages.size() < limit);
    return pages;
  }

  void end(Batch write, BatchRecord batch) {
    write.put(
        key(ENDED, batch.name()).toArray(),
        ended(batch.name()).orElse(batch).orLater(batch).toBytes());
  }

  /**
   * Adds to a write what a change to one page means.
   *
   * @param inWrite the counts that this write has so far, which the store lacks
   */
  void update(
      Batch write,
      Map<String, BatchCounts> inWrite,
      long page,
      Map<String, BatchCounts> before,
      Map<String, BatchCounts> after) {
    after.forEach(
        (name, now) -> {
          BatchCounts then = before.getOrDefault(name, new BatchCounts());
          for (Unsent part : Unsent.values()) {
            mark(write, key(name, part, page), then.of(part), now.of(part));
          }
          BatchCounts all = inWrite.computeIfAbsent(name, this::counts);
          long unsent = all.of(PaymentOutcome.NOT_SENT);
          all.add(then, -1);
          all.add(now, 1);
          write.put(key(COUNTS, name).toArray(), all.toBytes());
          mark(write, key(UNFINISHED, name).toArray(), unsent, all.of(PaymentOutcome.NOT_SENT));
        });
  }

  private static void mark(Batch write, byte[] key, long before, long after) {
    if (before == 0 && after > 0) {
      write.put(key, NOTHING);
    } else if (before > 0 && after == 0) {
      write.delete(key);
    }
  }

  private static byte[] key(String name, Unsent part, long page) {
    return key(PAGES + part.ordinal(), name).i64(page).toArray();
  }

  private static Encoder key(int kind, String name) {
    return key(kind).text(name);
  }

  private static Encoder key(int kind) {
    return Keys.BATCHES.begin(new Encoder(64)).u8(kind);
  }
}
