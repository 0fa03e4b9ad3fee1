package org.tallyway.replication.restart;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.tallyway.replication.model.Position;

/**
 * Keeps a {@link Mark} in memory that outlives the process. There are two slots, and the first byte
 * says which is in force, so a process that is killed in mid-write leaves the mark before.
 */
public final class MarkPage {
  private static final int SLOT_BYTES = 32;

  /** The size of the memory, which is all zeros while it holds no mark. */
  public static final int BYTES = 3 * SLOT_BYTES;

  private static final byte NONE = 0;
  private static final byte FIRST = 1;
  private static final byte SECOND = 2;

  /** Aligned, so that it is written whole, and before the first slot. */
  private static final int NOTE_AT = Long.BYTES;

  private final ByteBuffer memory;

  public MarkPage(ByteBuffer memory) {
    this.memory = memory.duplicate();
  }

  /** A word that the node's role keeps here. It is no part of the mark. */
  public long note() {
    return memory.getLong(NOTE_AT);
  }

  public void keepNote(long note) {
    memory.putLong(NOTE_AT, note);
  }

  Optional<Mark> read() {
    byte slot = memory.get(0);
    if (slot != FIRST && slot != SECOND) {
      return Optional.empty();
    }
    memory.position(slot * SLOT_BYTES);
    var lineage = new Lineage(memory.getInt());
    int term = memory.getInt();
    int lastTerm = memory.getInt();
    long lastIndex = memory.getLong();
    long admittedAt = memory.getLong();
    var last = new Position(lastTerm, lastIndex, memory.getInt());
    return Optional.of(new Mark(lineage, term, last, admittedAt));
  }

  void write(Mark mark) {
    byte slot = memory.get(0) == FIRST ? SECOND : FIRST;
    memory
        .position(slot * SLOT_BYTES)
        .putInt(mark.lineage().id())
        .putInt(mark.term())
        .putInt(mark.last().term())
        .putLong(mark.last().index())
        .putLong(mark.admittedAt())
        .putInt(mark.last().era());
    select(slot);
  }

  void erase() {
    select(NONE);
  }

  private void select(byte slot) {
    VarHandle.storeStoreFence();
    memory.put(0, slot);
    VarHandle.storeStoreFence();
  }
}
