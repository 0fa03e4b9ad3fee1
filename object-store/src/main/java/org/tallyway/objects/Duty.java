package org.tallyway.objects;

import java.util.concurrent.CompletableFuture;
import org.tallyway.runtime.store.ObjectId;

/** What a {@link Keeper} does for each object. It is called on a worker, and always answers. */
interface Duty {
  enum Result {
    /** Nothing had to be done. */
    SOUND,
    /** A copy was made, or dropped. */
    CHANGED,
    /** This object cannot be seen to now, though others may. */
    FAILED,
    /** No object of this catalog can be seen to now. */
    BLOCKED
  }

  /**
   * Sees that the object is where it belongs, without reading it if it seems to be. {@code
   * isRecent} if it is not among the {@link OlderObjects}.
   */
  CompletableFuture<Result> place(ObjectId id, boolean isRecent);

  /** The same, for an object that has been placed before. */
  default CompletableFuture<Result> revisit(ObjectId id, boolean isRecent) {
    return place(id, isRecent);
  }

  /** The part of a catalog that this duty is for. */
  default Catalog partOf(Catalog whole) {
    return whole;
  }

  /** Reads the whole copy, and replaces it unless it has the hash. */
  CompletableFuture<Result> verify(ObjectId id);

  /** Whether {@link #verify} would read anything. */
  default boolean hasCopyToVerify(ObjectId id) {
    return true;
  }
}
