package org.tallyway.runtime.http;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A body as it arrives. It takes memory for what has come, not for what was announced. */
final class Body {
  static final int CHUNK_BYTES = 64 << 10;
  private static final int MIN_CHUNK_BYTES = 256;

  private final List<byte[]> chunks = new ArrayList<>(1);
  private int size;

  void add(byte[] chunk) {
    chunks.add(chunk);
    size += chunk.length;
    // Millions of tiny chunks would take many times the memory that their bytes are charged for.
    int last = chunks.size() - 1;
    if (last > 0 && chunks.get(last - 1).length + chunk.length < MIN_CHUNK_BYTES) {
      chunks.add(joined(List.of(chunks.remove(last - 1), chunks.removeLast())));
    }
  }

  int size() {
    return size;
  }

  /** Hands over the bytes, and keeps none. */
  byte[] take() {
    byte[] whole = chunks.size() == 1 ? chunks.getFirst() : joined(chunks);
    discard();
    return whole;
  }

  void discard() {
    chunks.clear();
    size = 0;
  }

  private static byte[] joined(List<byte[]> parts) {
    var whole = ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(whole::put);
    return whole.array();
  }
}
