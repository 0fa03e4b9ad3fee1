package org.tallyway.cli.pay;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.decision.Decision;

/**
 * The ids met so far in a file, in 16 bytes each. Among 9 million ids, 64 bits of hash confuse two
 * once in 400,000 files, and then only in a report: the log compares ids in full.
 */
final class SeenIds {
  /** How a decision relates to those before it. */
  enum Novelty {
    NEW,
    REPEAT,
    CONFLICT
  }

  private static final long FREE = 0;

  private long[] ids = new long[1024];
  private long[] contents = new long[ids.length];
  private int size;

  Novelty add(Decision decision) {
    long id = Decision.hashOfId(decision.id()).w0() | 1;
    long content = Domain.ID.hash(decision.toBytes()).w0();
    int slot = slotOf(id);
    if (ids[slot] == id) {
      return contents[slot] == content ? Novelty.REPEAT : Novelty.CONFLICT;
    }
    ids[slot] = id;
    contents[slot] = content;
    if (++size > ids.length / 4 * 3) {
      grow();
    }
    return Novelty.NEW;
  }

  private int slotOf(long id) {
    int mask = ids.length - 1;
    int slot = (int) (id >>> 1) & mask;
    while (ids[slot] != FREE && ids[slot] != id) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void grow() {
    long[] oldIds = ids;
    long[] oldContents = contents;
    ids = new long[2 * oldIds.length];
    contents = new long[ids.length];
    for (int i = 0; i < oldIds.length; i++) {
      if (oldIds[i] != FREE) {
        int slot = slotOf(oldIds[i]);
        ids[slot] = oldIds[i];
        contents[slot] = oldContents[i];
      }
    }
  }
}
