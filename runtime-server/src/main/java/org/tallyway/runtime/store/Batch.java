package org.tallyway.runtime.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Changes that a {@link KeyValue} applies together, in order. For one thread at a time. */
public final class Batch {
  /** One change. */
  public sealed interface Change {
    default boolean touches(byte[] wanted) {
      return switch (this) {
        case Put put -> Arrays.equals(put.key(), wanted);
        case PutLater put -> Arrays.equals(put.key(), wanted);
        case Delete delete -> Arrays.equals(delete.key(), wanted);
        case DeleteRange range ->
            Arrays.compareUnsigned(range.from(), wanted) <= 0
                && Arrays.compareUnsigned(wanted, range.to()) < 0;
      };
    }

    /** The value of a key that it touches, afterwards. */
    default byte @Nullable [] result() {
      return switch (this) {
        case Put put -> put.value();
        case PutLater put -> put.value().get();
        case Delete _, DeleteRange _ -> null;
      };
    }
  }

  public record Put(byte[] key, byte[] value) implements Change {}

  /** A value that is made when it is needed, perhaps more than once and on any thread. */
  public record PutLater(byte[] key, Supplier<byte[]> value) implements Change {}

  public record Delete(byte[] key) implements Change {}

  /** Deletes keys from {@code from} up to but not {@code to}. */
  public record DeleteRange(byte[] from, byte[] to) implements Change {}

  private final List<Change> changes = new ArrayList<>();

  public Batch put(byte[] key, byte[] value) {
    changes.add(new Put(key, value));
    return this;
  }

  /** Leaves the making of a value to the thread that writes the batch. */
  public Batch putLater(byte[] key, Supplier<byte[]> value) {
    changes.add(new PutLater(key, value));
    return this;
  }

  public Batch delete(byte[] key) {
    changes.add(new Delete(key));
    return this;
  }

  public Batch deleteRange(byte[] from, byte[] to) {
    changes.add(new DeleteRange(from, to));
    return this;
  }

  public List<Change> changes() {
    return changes;
  }
}
