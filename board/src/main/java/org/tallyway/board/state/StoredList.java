package org.tallyway.board.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;

/** An append-only list on disk, which proves any item under any of its past heads. */
public final class StoredList<T extends Wire> {
  private static final int MAX_REMEMBERED_HASHES = 4096;

  private static final int MAX_PAGE_BYTES = 4 << 20;

  private final Draft draft;
  private final int id;
  private final Function<Decoder, T> read;

  /** Neighbouring items share most of their path. */
  private final Map<Long, Hash> remembered = new HashMap<>();

  private TreeHead head;
  private long size;

  StoredList(Draft draft, int id, TreeHead head, Function<Decoder, T> read) {
    this.draft = draft;
    this.id = id;
    this.read = read;
    this.head = head;
    this.size = head.size();
  }

  public long size() {
    return size;
  }

  public TreeHead head() {
    if (head.size() != size) {
      head = new TreeHead(size, Merkle.root(size, this::subtree));
    }
    return head;
  }

  /** The item at an index below {@link #size}. */
  public T get(long index) {
    return draft.find(itemKey(index), read).orElseThrow(MissingRecordException::new);
  }

  public Proven<T> prove(long index) {
    return new Proven<>(get(index), index, Merkle.inclusionPath(index, size, this::subtree));
  }

  /**
   * Up to {@code max} items from {@code from} on, fewer if they are large; none if that is past the
   * end.
   */
  public List<Proven<T>> page(long from, int max) {
    List<Proven<T>> page = new ArrayList<>();
    for (long bytes = 0; page.size() < Math.min(max, size - from) && bytes < MAX_PAGE_BYTES; ) {
      page.add(prove(from + page.size()));
      bytes += page.getLast().item().toBytes().length;
    }
    return page;
  }

  /** Returns the item's index. */
  public long append(T item) {
    byte[] bytes = item.toBytes();
    draft.put(itemKey(size), bytes);
    Hash hash = Merkle.leaf(bytes);
    for (int level = 0; ; level++) {
      long index = size >> level;
      draft.put(hashKey(level, index), hash.raw());
      if (index % 2 == 0) {
        return size++;
      }
      hash = Merkle.node(subtree(level, index - 1), hash);
    }
  }

  /** Drops the oldest kept item, and each hash that no later item's path can need. */
  public void drop(long oldest) {
    draft.delete(itemKey(oldest));
    for (int level = 0; (oldest >> level) % 2 == 1; level++) {
      draft.delete(hashKey(level, oldest >> level));
      draft.delete(hashKey(level, (oldest >> level) - 1));
    }
  }

  private Hash subtree(int level, long index) {
    if (remembered.size() == MAX_REMEMBERED_HASHES) {
      remembered.clear();
    }
    return remembered.computeIfAbsent(
        index << 6 | level,
        _ -> Hash.of(draft.find(hashKey(level, index)).orElseThrow(MissingRecordException::new)));
  }

  private byte[] itemKey(long index) {
    return Table.LIST_ITEMS.start().u8(id).i64(index).toArray();
  }

  private byte[] hashKey(int level, long index) {
    return Table.LIST_HASHES.start().u8(id).u8(level).i64(index).toArray();
  }
}
