package org.tallyway.log.store;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Leaf;

/**
 * A batch's leaves in one array. They live for seconds, and a collector pays for each object that
 * does (journal/what-outlives-a-collection.md).
 */
final class PackedLeaves extends AbstractList<Leaf> implements RandomAccess {
  private static final int SLOT = 0;
  private static final int ORDINAL = 1;
  private static final int TAG = 2;
  private static final int COMMITMENT = 6;
  private static final int WORDS = 10;

  private final long[] words;
  private int size;

  PackedLeaves(int most) {
    words = new long[most * WORDS];
  }

  @Override
  public boolean add(Leaf leaf) {
    int at = size * WORDS;
    words[at + SLOT] = leaf.slot();
    words[at + ORDINAL] = leaf.ordinal();
    leaf.tag().write(words, at + TAG);
    leaf.commitment().write(words, at + COMMITMENT);
    size++;
    return true;
  }

  @Override
  public Leaf get(int position) {
    int at = Objects.checkIndex(position, size) * WORDS;
    return new Leaf(
        words[at + SLOT],
        Hash.read(words, at + TAG),
        words[at + ORDINAL],
        Hash.read(words, at + COMMITMENT));
  }

  @Override
  public int size() {
    return size;
  }
}
