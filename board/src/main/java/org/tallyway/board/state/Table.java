package org.tallyway.board.state;

import java.nio.ByteBuffer;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Encoder;

/** The key spaces of the store. A constant's position is its keys' first byte, so only append. */
enum Table {
  /** The one {@link Head}, and the index of the command that made it. */
  HEAD,
  /** Height to block. */
  BLOCKS,
  /** List and index to item. */
  LIST_ITEMS,
  /** List, level and index to subtree hash. */
  LIST_HASHES,
  /** Case id to its place among the convictions. */
  CASES,
  /** Demand id to its {@link Docket}. */
  DOCKETS,
  /** The index of a filing notice to its demand, while that is open. */
  OPEN_DEMANDS,
  /** A ledger shard to the id of its first founding. */
  FOUNDINGS,
  /** The newest withdrawal's {@link Cutoff}. */
  CUTOFF,
  /** A lane to its newest tenure. */
  TENURES,
  /** The one list of {@link RetiredKey}s. */
  RETIRED_KEYS,
  /** The number of the last bond that was forfeited, from the third level on. */
  LOST_BOND,
  /** A subject to its group's newest mark. */
  MARKS,
  /** The one {@link Rise}. */
  RISE,
  /** A lane to the first window whose counts it has pledged to keep. */
  PLEDGES,
  /** A lane and an account to the last demand with which it named a seal. */
  SEARCHES,
  /** The board time of the rise to the fifth level. */
  FIFTH_RISE,
  /** A lane to its complaints, once it has pledged to deliver. */
  COMPLAINTS,
  /** The one {@link StretchReview}. */
  STRETCH_REVIEW;

  byte[] key(long number) {
    return start().i64(number).toArray();
  }

  byte[] key(Hash id) {
    return start().put(id).toArray();
  }

  Encoder start() {
    return new Encoder(1 + Hash.BYTES).u8(ordinal());
  }

  /** The number in a key that {@link #key(long)} made. */
  static long numberIn(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }
}
