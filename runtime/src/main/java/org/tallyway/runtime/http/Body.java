package org.tallyway.runtime.http;

import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.List;

/** A body as it arrives. It takes memory for what has come, not for what was announced. */
final class Body {
  static final int CHUNK_BYTES = 64 << 10;

  private final List<Buffer> chunks = new ArrayList<>(1);
  private int size;

  void add(Buffer chunk) {
    chunks.add(chunk);
    size += chunk.length();
  }

  int size() {
    return size;
  }

  /** Hands over the bytes, and keeps none. */
  byte[] take() {
    byte[] whole = new byte[size];
    int filled = 0;
    for (Buffer chunk : chunks) {
      chunk.getBytes(whole, filled);
      filled += chunk.length();
    }
    discard();
    return whole;
  }

  void discard() {
    chunks.clear();
    size = 0;
  }
}
