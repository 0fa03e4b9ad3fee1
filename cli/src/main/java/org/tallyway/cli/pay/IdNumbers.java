package org.tallyway.cli.pay;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.OptionalLong;
import org.tallyway.protocol.decision.Decision;

/**
 * A number for each of a file's ids, in 16 bytes each. Among 9 million ids, 64 bits of hash confuse
 * two once in 400,000 files, so it may lead to a report, a delay or a refusal, and never to a
 * payment. Many ids are kept in a temporary file, so that no number of them fills the heap.
 */
final class IdNumbers {
  private static final long FREE = 0;
  private static final long SLOT_BYTES = 2 * Long.BYTES;
  private static final long MOST_SLOTS_IN_MEMORY = 1 << 17;

  private MemorySegment slots = allocate(1024);
  private long size;

  OptionalLong get(String id) {
    return size == 0 ? OptionalLong.empty() : at(slotOf(keyOf(id)));
  }

  /** Gives the number that the id has already, and then keeps that. */
  OptionalLong putIfAbsent(String id, long number) {
    long key = keyOf(id);
    long slot = slotOf(key);
    OptionalLong earlier = at(slot);
    if (earlier.isEmpty()) {
      slots.setAtIndex(JAVA_LONG, 2 * slot, key);
      slots.setAtIndex(JAVA_LONG, 2 * slot + 1, number);
      if (++size > capacity() / 4 * 3) {
        grow();
      }
    }
    return earlier;
  }

  private OptionalLong at(long slot) {
    return keyAt(slot) == FREE
        ? OptionalLong.empty()
        : OptionalLong.of(slots.getAtIndex(JAVA_LONG, 2 * slot + 1));
  }

  private long keyAt(long slot) {
    return slots.getAtIndex(JAVA_LONG, 2 * slot);
  }

  private long capacity() {
    return slots.byteSize() / SLOT_BYTES;
  }

  private static long keyOf(String id) {
    return Decision.hashOfId(id).w0() | 1;
  }

  private long slotOf(long key) {
    long mask = capacity() - 1;
    long slot = (key >>> 1) & mask;
    while (keyAt(slot) != FREE && keyAt(slot) != key) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void grow() {
    MemorySegment old = slots;
    slots = allocate(2 * capacity());
    for (long offset = 0; offset < old.byteSize(); offset += SLOT_BYTES) {
      long key = old.get(JAVA_LONG, offset);
      if (key != FREE) {
        MemorySegment.copy(old, offset, slots, slotOf(key) * SLOT_BYTES, SLOT_BYTES);
      }
    }
  }

  private static MemorySegment allocate(long capacity) {
    if (capacity <= MOST_SLOTS_IN_MEMORY) {
      return MemorySegment.ofArray(new long[(int) (2 * capacity)]);
    }
    try (FileChannel file =
        FileChannel.open(Files.createTempFile("tallyway", ".ids"), READ, WRITE, DELETE_ON_CLOSE)) {
      return file.map(FileChannel.MapMode.READ_WRITE, 0, capacity * SLOT_BYTES, Arena.ofAuto());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
