package org.tallyway.runtime.store;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A bucket. Nothing is ever deleted from it, since a backup may still name any object. */
public interface ObjectStore extends ObjectSource, AutoCloseable {
  /**
   * Stores a file as the object, over whatever has its key. It may be repeated, also by several
   * nodes at once. The future is as for {@link #get}.
   *
   * @return why it failed, in which case the object may have been stored all the same
   */
  CompletableFuture<Optional<String>> put(ObjectId id, Path file);

  @Override
  default void close() {}
}
