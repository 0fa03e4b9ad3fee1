package org.tallyway.log.book;

import java.nio.ByteBuffer;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.KeyValue;

/** The keys of the book's records, which share a store with the id index. */
enum Keys {
  /** By the last slot of the batch. */
  HANDLINGS('k'),
  /** The same, for a decision from before the book that the log was later asked to pay. */
  LATE_HANDLINGS('l'),
  /** By the last slot in a block of {@link PackedHandlings}: its {@link BlockStub}. */
  PACKED_HANDLINGS('K'),
  /** By number: the objects that hold those blocks. */
  HANDLING_OBJECTS('O'),
  /** By page number, like the next two. */
  PAGE('p'),
  /** Empty, and present while any of the page is open: unfinished, or waiting for a person. */
  UNFINISHED('u'),
  /** Only format version 2 has these. */
  TO_CARRY('c'),
  /** By group and page number: the page's share of the group. */
  GROUPS('q'),
  /** By the number of the event after the last in the record. */
  CHANGES('e'),
  /** By page number, and the number in the key of a record of changes to that page. Empty. */
  CHANGES_OF_PAGE('t'),
  /** By the book's time. Empty, and present if news then came of a decision of release 0.1.0. */
  UNOPENED_NEWS('U'),
  /** By slot. Empty, and present if news of its return came after format version 2. */
  FOLLOWED_RETURN('r'),
  /** By their own key: {@link StoredReservations}. */
  RESERVATIONS('Z'),
  /** One empty record, by the first slot that is known to be logged by a release that reserves. */
  RESERVING_FROM('Y'),
  /** By slot. Present from a change that may bear on a listing until the leader has reviewed it. */
  OVERTURNED('X'),
  /** By slot. Empty, and present beside that mark if a final outcome has changed. */
  CHANGED_OUTCOME('!'),
  /** The same for a follower that has reached its bank. */
  FOLLOWER_AT_BANK('?'),
  /** One record, the slot from which older releases' returns may lack that mark. */
  UNREVIEWED_FROM('V'),
  /** By slot: the {@link Listing.Grounds} of an executed decision that has been listed. */
  GROUNDS('W'),
  /**
   * By slot. Empty, and present once a follower that was over a limit has had its whole receipt.
   */
  GIVEN('G'),
  /** By the place of their command: lines of the record of write-offs. */
  LOSSES('j'),
  /** See {@link BatchIndex}. */
  BATCHES('B'),
  /** The {@code ActList}. */
  ACTS('A'),
  /** By shard: the copy of its {@code ActList}. */
  SHARDS_ACTS('D'),
  /** By bank: its last {@link Turn}s. */
  TURNS('Q'),
  /** One record, the {@link Position}. */
  POSITION('b');

  private final char prefix;

  Keys(char prefix) {
    this.prefix = prefix;
  }

  static long numberIn(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  byte[] of(long number) {
    return begin(new Encoder(1 + Long.BYTES)).i64(number).toArray();
  }

  byte[] of(long number, long second) {
    return begin(new Encoder(1 + 2 * Long.BYTES)).i64(number).i64(second).toArray();
  }

  byte prefix() {
    return (byte) prefix;
  }

  Encoder begin(Encoder key) {
    return key.u8(prefix);
  }

  /** Visits those from one number up to but not another. */
  void scan(KeyValue store, long from, long to, KeyValue.Visitor visitor) {
    store.scan(of(from), of(to), visitor);
  }

  /** Visits the records of this kind, from a number on. */
  void scan(KeyValue store, long from, KeyValue.Visitor visitor) {
    store.scan(of(from), new byte[] {(byte) (prefix + 1)}, visitor);
  }
}
