package org.tallyway.objects;

import java.util.Objects;
import java.util.function.Function;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/** Part of an object, and the reader's check of it. */
record Range<T>(ObjectId id, long offset, int length, Function<byte[], T> check) {
  Range {
    Objects.checkFromIndexSize(offset, length, id.size());
    if (length == 0) {
      throw new IllegalArgumentException("an empty range of " + id);
    }
  }

  ObjectRead<T> checked(ObjectRead<byte[]> read) {
    return switch (read) {
      case ObjectRead.Found<byte[]>(var bytes) -> checked(bytes);
      case ObjectRead.Unavailable<byte[]>(var reason) -> new ObjectRead.Unavailable<>(reason);
      case ObjectRead.Missing<byte[]> _ -> new ObjectRead.Missing<>();
      case ObjectRead.Damaged<byte[]>(var reason) -> damaged(reason);
    };
  }

  private ObjectRead<T> checked(byte[] bytes) {
    try {
      return new ObjectRead.Found<>(check.apply(bytes));
    } catch (RuntimeException refused) {
      // Wrong bytes can make a decoder fail in any way.
      return damaged(refused.toString());
    }
  }

  private ObjectRead<T> damaged(String reason) {
    return new ObjectRead.Damaged<>(id + " at " + offset + ": " + reason);
  }
}
