package org.tallyway.cli.pay;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.decision.Decision;

/**
 * The ids met so far in a file, in 16 bytes each. Among 9 million ids, 64 bits of hash confuse two
 * once in 400,000 files, and then only in a report or a delay: the log compares ids in full.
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

  boolean has(String id) {
    return size > 0 && ids[slotOf(keyOf(id))] != FREE;
  }

  /** Whether its id was first met with other content. */
  boolean conflictsWith(Decision decision) {
    return has(decision.id()) && contents[slotOf(keyOf(decision.id()))] != contentOf(decision);
  }

  Novelty add(Decision decision) {
    return put(keyOf(decision.id()), contentOf(decision));
  }

  private Novelty put(long id, long content) {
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

  private static long keyOf(String id) {
    return Decision.hashOfId(id).w0() | 1;
  }

  private static long contentOf(Decision decision) {
    return Domain.ID.hash(decision.toBytes()).w0();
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
